package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// registerMeshDiagnosis reports duplicate keys and peers that cannot be dialled, in the status and the log.
func (r *Runtime) registerMeshDiagnosis() {
	fillStatus := func(status *tuvalov1.NodeStatus) {
		status.Warnings = append(status.Warnings, r.Mesh.ListWarnings()...)
		if r.Mesh.IsDuplicate() {
			status.Problems = append(
				status.Problems,
				transport.ErrDuplicate.Error()+"; this process stays disconnected until one of them stops",
			)
		}
	}
	r.OnStatus(fillStatus)
	r.Go("mesh diagnosis", func(ctx context.Context) error {
		logLimit := rate.Sometimes{Interval: time.Minute}
		for {
			r.Mesh.CheckDuplicate(ctx)
			var status tuvalov1.NodeStatus
			fillStatus(&status)
			if findings := append(status.GetProblems(), status.GetWarnings()...); len(findings) > 0 {
				logLimit.Do(func() { r.Log.Error("the peer connections show a wrong set-up", "findings", findings) })
			}
			if !wakeup.Sleep(ctx, transport.DuplicateCheckInterval) {
				return nil
			}
		}
	})
}
