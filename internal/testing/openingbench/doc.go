// Package openingbench times the exchange's client against mock gateways and openers, so that one machine
// can stand for 45 workers or for distant gateways on lossy links. It holds only benchmarks.
//
// The client is the real "tuvalo round stream" in a process of its own. The mocks prepare the true pairing
// values in advance, and a worker returns them after the time that 8 cores would take.
//
//	go test ./internal/testing/openingbench -bench . -benchtime 1x
package openingbench
