package operationstest_test

import (
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// releaseDeadline is the promised limit on a release's lateness.
const releaseDeadline = 3 * time.Second

type roundLine struct {
	Round uint64
	Bids  []struct {
		ID      string `json:"bid_id"`
		Payload string
	}
	BidID       string    `json:"bid_id"`
	TriggerTime time.Time `json:"trigger_time"`
	OpenedAt    time.Time `json:"opened_at"`
	Epoch       uint64
}

// startLoad submits bids, each from a new process, and streams the opened rounds
// from one process that starts now. All of them hold only the genesis file. The
// result ends the load and checks every bid and the lateness of every round.
func (d *deployment) startLoad() (finishLoad func()) {
	firstRound := decodeLines[roundLine](d, d.runCommand("round get +1 --json %s", networkFlags))[0].Round
	streamFile, err := os.Create(d.join("stream.json"))
	require.NoError(d, err)
	defer streamFile.Close()
	stream := d.newCommand(fmt.Sprintf("round stream --from %d --cursor cursor.json --key exchange.key --json --network network.json", firstRound))
	stream.Stdout, stream.Stderr = streamFile, d.Output()
	require.NoError(d, stream.Start())

	var stopping atomic.Bool
	var trader sync.WaitGroup
	receipts := map[string][]byte{} // By payload.
	trader.Go(func() {
		for index := 0; !stopping.Load(); index++ {
			payload := fmt.Sprint("price ", index)
			receipt, err := d.tryCommand(payload, "bid submit --round +6 --key trader.key --json "+networkFlags)
			if err == nil {
				receipts[payload] = receipt
			} else if !strings.Contains(err.Error(), "too late") && d.ctx.Err() == nil {
				d.Error(err)
			}
			time.Sleep(50 * time.Millisecond) // Sets the rate.
		}
	})
	stopTrader := func() { stopping.Store(true); trader.Wait() }
	d.Cleanup(func() { stopTrader(); _ = stream.Wait() }) // The end of the test kills the stream.

	return func() {
		stopTrader()
		acknowledged, opened, lastRound := map[string]string{}, map[string]string{}, firstRound
		for payload, output := range receipts {
			receipt := decodeLines[roundLine](d, output)[0]
			acknowledged[receipt.BidID], lastRound = hex.EncodeToString([]byte(payload)), max(lastRound, receipt.Round)
		}
		var lines []string
		wait.Until(d, func() error {
			// The last element is an incomplete line or empty.
			if lines = strings.SplitAfter(string(d.readFile(streamFile.Name())), "\n"); uint64(len(lines)-1) <= lastRound-firstRound {
				return fmt.Errorf("the stream has %d rounds from %d, expected round %d", len(lines)-1, firstRound, lastRound)
			}
			return nil
		})
		for index, line := range decodeLines[roundLine](d, []byte(strings.Join(lines[:len(lines)-1], ""))) {
			if line.Round != firstRound+uint64(index) {
				d.Fatalf("line %d of the stream from round %d is round %d", index, firstRound, line.Round)
			}
			for _, bid := range line.Bids {
				opened[bid.ID] = bid.Payload
			}
		}
		if len(acknowledged) == 0 || !maps.Equal(acknowledged, opened) {
			d.Errorf("%d bids were acknowledged, but %d opened or their payloads differ", len(acknowledged), len(opened))
		}
		d.runCommand("proof export %d %d --output proofs.json %s", firstRound, lastRound, networkFlags)
		for _, opening := range decodeLines[roundLine](d, d.runCommand("proof verify proofs.json --json --network network.json")) {
			if lateness := opening.OpenedAt.Sub(opening.TriggerTime); lateness > releaseDeadline {
				d.Errorf("round %d opened %s after its trigger time", opening.Round, lateness)
			}
		}
	}
}
