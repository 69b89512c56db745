//go:build goexperiment.simd && amd64 && !go1.27

package shortgcm

func multiplyLow(x, y halves) halves  { return x.CarrylessMultiply(0, 0, y) }
func multiplyHigh(x, y halves) halves { return x.CarrylessMultiply(1, 1, y) }
