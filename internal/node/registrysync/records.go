package registrysync

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FetchScheduleRecords returns what an offline verifier needs beside a response about the rounds first to last. Only JSON
// is saved as evidence, so the result is nil for a request in another encoding, such as an SDK's.
//
// It omits the entries that this node cannot read within lookupTimeout, because the response must not fail for them.
func (f *Follower) FetchScheduleRecords(ctx context.Context, request connect.AnyRequest, first, last network.Round) *tuvalov1.ScheduleRecords {
	if !strings.Contains(request.Header().Get("Content-Type"), "json") && request.Peer().Query.Get("encoding") != "json" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	records := &tuvalov1.ScheduleRecords{}
	for round := first; round <= last; {
		entry, err := f.GetConfirmedSchedule().FetchEntry(ctx, round)
		if err != nil {
			break
		}
		message := encodeEntry(entry)
		records.Entries = append(records.Entries, &tuvalov1.GetAssignmentResponse{Assignment: message.GetAssignment(), Epoch: message.GetEpoch()})
		round = entry.Assignment.LastRound + 1
	}
	records.RosterChanges = f.GetConfirmedSchedule().encodeChangesAfter(0)
	return records
}
