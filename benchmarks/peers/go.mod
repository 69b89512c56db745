module github.com/tuvalo-exchange/tuvalo/benchmarks/peers

go 1.26.8

require (
	github.com/consensys/gnark-crypto v0.22.0
	github.com/drand/drand/v2 v2.1.8
	github.com/drand/kyber v1.3.3
	github.com/drand/kyber-bls12381 v0.3.5
	github.com/tuvalo-exchange/tuvalo v0.0.0
)

require (
	filippo.io/edwards25519 v1.2.0 // indirect
	github.com/bits-and-blooms/bitset v1.26.0 // indirect
	github.com/kilic/bls12-381 v0.1.0 // indirect
	github.com/klauspost/cpuid/v2 v2.4.0 // indirect
	go.dedis.ch/fixbuf v1.0.3 // indirect
	golang.org/x/crypto v0.62.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace github.com/tuvalo-exchange/tuvalo => ../..
