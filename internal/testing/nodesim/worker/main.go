// Command worker runs one seed of the node simulation in its working directory. Package runner builds and starts it.
// Its exit status is 1 after a violation.
package main

import (
	"flag"
	"io"
	"log"
	"os"
	"runtime/pprof"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simruntime"
)

// errorLog still writes to standard error after the simulation has redirected the default logger.
var errorLog = log.New(os.Stderr, "", 0)

func createFile(path string) *os.File {
	file, err := os.Create(path)
	if err != nil {
		errorLog.Fatal(err)
	}
	return file
}

func main() {
	seed := flag.Uint64("seed", 1, "the seed")
	plan := flag.String("plan", "", "the failover or fixed plan to run instead of the seed's plan")
	logPath := flag.String("log", "", "the file for the logs of all nodes")
	profilePath := flag.String("cpu-profile", "", "the file for a CPU profile")
	flag.Parse()
	options := nodesim.Options{Seed: *seed, Plan: *plan, Output: os.Stdout, Log: io.Discard}
	if *logPath != "" {
		options.Log = createFile(*logPath)
	}
	if *profilePath != "" {
		if err := pprof.StartCPUProfile(createFile(*profilePath)); err != nil {
			errorLog.Fatal(err)
		}
	}
	exitStatus := make(chan int)
	go simruntime.Run(*seed, func() {
		violationCount, err := nodesim.Run(options)
		if err != nil {
			errorLog.Fatal(err)
		}
		exitStatus <- min(violationCount, 1)
		select {}
	})
	status := <-exitStatus
	pprof.StopCPUProfile()
	os.Exit(status)
}
