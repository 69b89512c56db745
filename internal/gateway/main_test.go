package gateway_test

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// coresPerNetwork leaves room for the other packages of a run. A test's network needs over half a core
// for its ten rounds a second, and never catches up if it gets less. See journal/bugs/tests-starved-by-parallel-packages.md.
const coresPerNetwork = 4

// TestMain lowers the default of -parallel. The command line is parsed later, and overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/coresPerNetwork))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
