package nodesim

import (
	"context"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const pollInterval = 250 * time.Millisecond

// monitorNodes keeps the status of each running node current until ctx ends.
func (s *simulation) monitorNodes(ctx context.Context) {
	for wakeup.Sleep(ctx, pollInterval) {
		for _, member := range s.cluster.machines {
			if polled := member.process; member.isRunning() && member.group != s.cluster.openers {
				go func() {
					polled.pollStatus()
					s.updateOutages()
				}()
			}
		}
	}
}

func (p *process) pollStatus() {
	ctx, cancel := context.WithTimeout(context.Background(), pollInterval)
	defer cancel()
	response, err := p.statusClient.GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{}))
	if p.status = nil; err == nil {
		p.status = response.Msg.GetStatus()
	}
}
