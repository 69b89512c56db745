// Package evidence saves round exports and proof files, and never replaces one with a file that shows less or something else.
//
// A saved file may be the only copy of a bid: gateways delete bids after their retention, and can lose them in a recovery.
package evidence

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"io/fs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/outputfile"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// ExportPermissions is the mode for a round export. It holds the round key, so whoever can read it can read every bid.
const ExportPermissions fs.FileMode = 0o600

// ErrConflict means that a path holds something that the new file would lose. The path is unchanged.
var ErrConflict = outputfile.ErrConflict

// SaveFile saves the round export or proof file that write produces for the market that chain selects, atomically and durably.
// It replaces an existing file only if the new one shows all of that and more; see proof.CompareFiles.
func SaveFile(ctx context.Context, chain *network.Chain, path string, permissions fs.FileMode, write func(io.Writer) error) error {
	return outputfile.Save(ctx, path, permissions, write, func(saved, fresh io.Reader) (bool, error) {
		savedHash, freshHash := sha256.New(), sha256.New()
		replaces, err := proof.CompareFiles(ctx, chain, io.TeeReader(saved, savedHash), io.TeeReader(fresh, freshHash))
		if err == nil || ctx.Err() != nil {
			return replaces, err
		}
		// Identical bytes lose nothing, also in a kind of file that CompareFiles does not know, such as an auction's history.
		_, savedErr := io.Copy(savedHash, saved)
		_, freshErr := io.Copy(freshHash, fresh)
		if savedErr == nil && freshErr == nil && bytes.Equal(savedHash.Sum(nil), freshHash.Sum(nil)) {
			return false, nil
		}
		return false, err
	})
}
