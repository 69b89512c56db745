package admission

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
)

// acknowledgeShedDuplicates changes the verdict of each shed bid that an earlier request has stored.
// It checks no signature: a bid with the hash of a stored one has passed every check.
func (a *Admitter) acknowledgeShedDuplicates(ctx context.Context, outcomes []Outcome) error {
	var shed []*Outcome
	for i := range outcomes {
		if outcome := &outcomes[i]; outcome.Verdict == bidlog.VerdictOverloaded {
			outcome.Hash, shed = outcome.Sealed.ComputeHash(), append(shed, outcome)
		}
	}
	if len(shed) == 0 {
		return nil
	}
	if err := a.waitForSharedCatchUp(ctx); err != nil {
		return err
	}
	statuses, err := a.Log.ReadAdmissionStatuses(getSubmissions(shed))
	for i, status := range statuses {
		if status.Verdict == bidlog.VerdictDuplicate {
			shed[i].Verdict, shed[i].Explanation = status.Verdict, ""
		}
	}
	return err
}

// waitForSharedCatchUp is Log.WaitCurrent with at most one call to the leader in flight, however many requests are shed.
func (a *Admitter) waitForSharedCatchUp(ctx context.Context) error {
	waitCurrent := func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), batchTimeout)
		defer cancel()
		return nil, a.Log.WaitCurrent(ctx)
	}
	// The first call may have started before this request arrived. The second has not.
	for range 2 {
		select {
		case result := <-a.catchUps.DoChan("", waitCurrent):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
