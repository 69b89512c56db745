package devnettest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// WaitForSettlement waits until the archive file of gateway has the settlement record of round, which must have a bid.
func WaitForSettlement(t testing.TB, gateway *devnet.Node, round network.Round) {
	t.Helper()
	const settlementRecordType = 1
	// The record's label is followed by its bid count, whose four high bytes are zero.
	prefix := append(binary.BigEndian.AppendUint64(nil, uint64(round)), settlementRecordType, 0, 0, 0, 0)
	path := filepath.Join(gateway.Config.DataDirectory, segment.GetArchiveID(round).String())
	wait.Until(t, func() error {
		data, err := os.ReadFile(path)
		if err == nil && !bytes.Contains(data, prefix) {
			return fmt.Errorf("%s has no settlement of round %d", path, round)
		}
		return err
	})
}
