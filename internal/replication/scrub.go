package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Pebble verifies a block only when it reads it. Without a scrub, damage to old
// tables accumulates on all replicas, and the next snapshot finds it on one leader
// after another until no majority is left.

const (
	scrubBytesPerSecond = 8 << 20
	// scrubBurstBytes is also the unit in which reads are charged.
	scrubBurstBytes = 1 << 20
	firstScrubDelay = time.Minute
	scrubPassDelay  = time.Hour
)

func (r *replica) runScrubber() error {
	for delay := firstScrubDelay; wakeup.Sleep(r.ctx, delay); delay = scrubPassDelay {
		if err := r.scrubTables(); err != nil {
			r.log.Error("the scrub found damage; the replica is replaced once all other voters are up", "error", err)
			return r.waitForRedundancy(err)
		}
	}
	return nil
}

// scrubTables returns the damage that one pass finds. The order is random, so that
// a node which restarts more often than it finishes a pass still covers all tables.
func (r *replica) scrubTables() error {
	paths := r.listTables()
	rand.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	limiter := rate.NewLimiter(scrubBytesPerSecond, scrubBurstBytes)
	missing := map[string]error{}
	for _, path := range paths {
		switch err := r.scrubTable(path, limiter); {
		case r.ctx.Err() != nil:
			return nil
		case errors.Is(err, fs.ErrNotExist):
			missing[path] = err // A compaction may have deleted it.
		case isDamage(markDamage(err)) && slices.Contains(r.listTables(), path):
			return fmt.Errorf("scrub %s: %w", path, markDamage(err))
		case err != nil:
			r.log.Warn("scrub table", "path", path, "error", err)
		}
	}
	for _, path := range r.listTables() {
		if err := missing[path]; err != nil {
			return fmt.Errorf("scrub %s: %w", path, markDamage(err))
		}
	}
	return nil
}

// listTables returns the paths of the current state's live tables.
func (r *replica) listTables() (paths []string) {
	err := r.group.useState(func(state *stateDatabase) error {
		levels, err := state.db.SSTables()
		for _, table := range slices.Concat(levels...) {
			paths = append(paths, r.group.getPath(currentName, getStateName(state.generation), table.BackingSSTNum.String()+".sst"))
		}
		return err
	})
	if err != nil {
		r.log.Warn("list tables", "error", err)
	}
	return paths
}

// scrubTable reads the file directly, past Pebble's block cache.
func (r *replica) scrubTable(path string, limiter *rate.Limiter) error {
	file, err := r.group.config.Directory.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(&scrubbedFile{ReadableFile: pebbleReadFile{file}, replica: r, limiter: limiter})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	table, err := sstable.NewReader(r.ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

type scrubbedFile struct {
	sstable.ReadableFile
	replica        *replica
	limiter        *rate.Limiter
	unchargedBytes int
}

func (f *scrubbedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.replica.group.metrics.scrubbedBytes.Add(float64(len(buffer)))
	for f.unchargedBytes += len(buffer); f.unchargedBytes > 0; f.unchargedBytes -= scrubBurstBytes {
		if err := f.limiter.WaitN(f.replica.ctx, scrubBurstBytes); err != nil {
			return 0, err
		}
	}
	return f.ReadableFile.ReadAt(buffer, offset)
}

// waitForRedundancy returns damage, which replaces the replica, once the group can
// spare it. Until then a mostly intact replica is better than none.
func (r *replica) waitForRedundancy(damage error) error {
	for isRedundant := make(chan bool, 1); wakeup.Sleep(r.ctx, statusInterval); {
		err := r.runInLoop(r.ctx, func() {
			voters := listVoters(r.membership)
			isInactive := func(voter *peerpb.ReplicationMember) bool { return !r.isActive(voter) }
			isRedundant <- !isVoter(r.membership, r.id) || len(voters) >= 3 && !slices.ContainsFunc(voters, isInactive)
		})
		if err == nil && <-isRedundant {
			return damage
		}
	}
	return nil
}
