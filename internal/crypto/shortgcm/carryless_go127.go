//go:build goexperiment.simd && amd64 && go1.27 && !go1.28

package shortgcm

func multiplyLow(x, y halves) halves  { return x.CarrylessMultiplyEven(y) }
func multiplyHigh(x, y halves) halves { return x.CarrylessMultiplyOdd(y) }
