package node

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/congestion"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// checkCongestionControl warns of each algorithm that the node needs and the host refuses.
func (r *Runtime) checkCongestionControl() {
	if err := congestion.CheckAlgorithm(congestion.CUBIC); err != nil {
		r.Log.Warn("TCP keeps the host's congestion control, which may delay rounds between regions", "error", err)
	}
	if err := congestion.CheckAlgorithm(congestion.BBR); err != nil && r.Role == network.RoleGateway {
		r.Log.Warn("without BBR, packet loss between regions makes this gateway refuse bids", "error", err)
	}
}

// ExpectLargeResponses prepares the connection of the request that has ctx for sending many bytes over a lossy link.
func ExpectLargeResponses(ctx context.Context) {
	if source, found := ctx.Value(connectionKey{}).(*connection); found {
		source.socket.PrepareWrite()
	}
}
