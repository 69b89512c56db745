package scenario

import (
	"context"
	"net"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
)

type dialFunc = func(ctx context.Context, protocol, address string) (net.Conn, error)

// Simulation is a network on virtual time that injects its own faults.
type Simulation struct {
	// Dial opens the connections of all clients.
	Dial dialFunc
	// MayRecover is set if the faults can lead to a recovery of gateways.
	MayRecover bool
	// RunFaults returns once all faults have ended. start is that of the load. Before a recovery it calls
	// recordHeldProofs with the market's display name, which records the proofs that the recovery must keep.
	RunFaults func(start checker.Instant, recordHeldProofs func(market string))
	// CompleteHistory adds the outages, the recoveries and all else that clients cannot observe.
	CompleteHistory func(*checker.History)
}

// getDialer returns nil for the default dialer.
func (o *Options) getDialer() dialFunc {
	if o.Simulation == nil {
		return nil
	}
	return o.Simulation.Dial
}

func (r *runner) runFaults(ctx context.Context) error {
	if r.options.Simulation == nil {
		return r.timeline.run(ctx)
	}
	r.options.Simulation.RunFaults(r.start, func(market string) {
		if recorder := r.timeline.recorders[market]; recorder != nil {
			recorder.recordHeldProofs(ctx)
		}
	})
	// The final state is read from the members of the latest roster.
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for _, recorder := range r.recorders {
		_, err := recorder.client.UpdateChain(ctx)
		recorder.recordFailure(err)
	}
	return nil
}
