package replication

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// A user of a Group needs no other import: these are the parts of the subpackages that its API mentions.
type (
	Member        = membership.Member
	RemovedMember = membership.RemovedMember
	Generation    = membership.Generation

	Status       = core.Status
	CommitPath   = core.CommitPath
	MemberReport = core.MemberReport

	Checkpoint       = recovery.Checkpoint
	MembershipID     = recovery.MembershipID
	TermStart        = recovery.TermStart
	ReplicaID        = recovery.ReplicaID
	ReplicaSetStatus = recovery.ReplicaSetStatus

	StateMachine    = store.StateMachine
	FormatActivator = store.FormatActivator
	History         = store.History

	KeyLister        = transfer.KeyLister
	LaterWriteLister = transfer.LaterWriteLister
	KeyRange         = transfer.KeyRange
	KeySpan          = transfer.KeySpan
	KeyLoss          = transfer.KeyLoss
	StateSalvage     = transfer.StateSalvage
)

// CurrentFormat is membership.CurrentFormat.
const CurrentFormat = membership.CurrentFormat

// MaxTermStartCount is recovery.MaxTermStartCount.
const MaxTermStartCount = recovery.MaxTermStartCount

// Errors of the subpackages that a Group returns.
var (
	ErrUnavailable    = store.ErrUnavailable
	ErrSalvageStarted = transfer.ErrSalvageStarted
)

// NewKeySpan is transfer.NewKeySpan.
func NewKeySpan(key []byte) KeySpan { return transfer.NewKeySpan(key) }

// ViewStopped is store.ViewStopped.
func ViewStopped(directory *datadir.Directory, read func(state pebble.Reader) error) error {
	return store.ViewStopped(directory, read)
}

// Verify is store.Verify.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) { return store.Verify(directory) }
