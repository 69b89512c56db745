// Command tombstones fills and empties a map whose keys are pointers, as http.Transport does with its requests.
package main

import (
	"math/rand/v2"
	"syscall"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simruntime"
)

func main() { simruntime.Run(1, fillAndEmptyMap) }

func fillAndEmptyMap() {
	values, isPresent := make([]int, 100), map[*int]bool{}
	for range 5000 {
		rand.Uint64() // Only a draw changes the seed that the empty map takes.
		for index := range values {
			isPresent[&values[index]] = true
		}
		// The compiler would replace a loop over the map with clear, which leaves no tombstone.
		for index := range values {
			delete(isPresent, &values[index])
		}
		if len(isPresent) > 0 {
			panic("a deleted key remains")
		}
	}
	syscall.Exit(0)
}
