// Command peers times the sealing and opening of bids against drand/kyber's identity-based
// encryption, which tlock uses, and one node's curve work for a round against drand's, on one core.
//
// The contenders run alternately, on new keys and ciphertexts in every repetition, and every result is
// checked outside the timed part. The last line of the output is a JSON summary.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
)

// contender prepares count operations, and returns the time that it took to run them.
type contender struct {
	name    string
	count   int
	measure func(count int) (time.Duration, error)
}

// comparisons lists the contenders of each mode. The speedup is that of the first over the second.
var comparisons = map[string][]contender{
	"open": {
		{"tuvalo", 256, measureOpen},
		{"kyber", 24, kyberOnG2.measureDecrypt},
		{"kyber_on_g1", 24, kyberOnG1.measureDecrypt},
	},
	"release": {
		{"tuvalo", 4, measureCombinerRound},
		{"drand", 1, measureDrandRound},
	},
	"seal": {
		{"tuvalo", 128, measureFreshSeal},
		{"kyber", 24, kyberOnG2.measureEncrypt},
		{"kyber_on_g1", 24, kyberOnG1.measureEncrypt},
		{"tuvalo_prepared", 256, measurePreparedSeal},
		{"tuvalo_first_of_round", 24, measureFirstSeal},
	},
}

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }

// addSummary adds the median and the range of samples to summary.
func addSummary(summary map[string]any, name string, samples []float64) {
	slices.Sort(samples)
	summary[name] = roundToHundredths((samples[(len(samples)-1)/2] + samples[len(samples)/2]) / 2)
	summary[name+"_min"], summary[name+"_max"] = roundToHundredths(samples[0]), roundToHundredths(samples[len(samples)-1])
}

func compare(contenders []contender, repetitionCount int) (map[string]any, error) {
	samples := make([][]float64, len(contenders))
	var speedups []float64
	for repetition := range repetitionCount {
		for i, c := range contenders {
			elapsed, err := c.measure(c.count)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", c.name, err)
			}
			samples[i] = append(samples[i], elapsed.Seconds()*1e6/float64(c.count))
			fmt.Printf("%s %7.1f µs   ", c.name, samples[i][repetition])
		}
		speedups = append(speedups, samples[1][repetition]/samples[0][repetition])
		fmt.Printf("speedup %.1f\n", speedups[repetition])
	}
	summary := map[string]any{"implementation": pairing.GetImplementation(), "repetition_count": repetitionCount}
	addSummary(summary, "speedup", speedups)
	for i, c := range contenders {
		addSummary(summary, c.name+"_us", samples[i])
	}
	return summary, nil
}

func main() {
	log.SetFlags(0)
	repetitionCount := flag.Int("repetitions", 21, "number of times that each contender runs, at least 1")
	flag.Parse()
	contenders := comparisons[flag.Arg(0)]
	if contenders == nil || flag.NArg() != 1 || *repetitionCount < 1 {
		log.Fatal("usage: peers [-repetitions N] open|seal|release")
	}
	runtime.GOMAXPROCS(1) // Garbage collection counts too.
	summary, err := compare(contenders, *repetitionCount)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(summary)
	}
	if err != nil {
		log.Fatal(err)
	}
}
