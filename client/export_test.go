package client

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxLocalKeys is the most key sources of a round that may be opened without workers.
const MaxLocalKeys = maxLocalKeys

// SuspendWorkersExcept gives all parts to the named workers, however slow they are on a loaded machine.
func (e *Exchange) SuspendWorkersExcept(names ...string) {
	records := map[string]*workerRecord{LocalWorkerName: e.workers.getRecord(network.Member{Name: LocalWorkerName}, 1)}
	for _, worker := range append(e.client.bulkNodes.getMembers(network.RoleGateway), e.openers...) {
		records[worker.member.Name] = e.workers.getRemoteRecord(worker)
	}
	for _, name := range names {
		delete(records, name)
	}
	for _, record := range records {
		record.keyProfiles.suspendProfiles(time.Hour)
	}
}

// CountUnsettledBids returns the number of bids that wait to learn whether their round holds them.
func (c *Client) CountUnsettledBids() (count int) {
	c.settlements.mutex.Lock()
	defer c.settlements.mutex.Unlock()
	for _, shared := range c.settlements.rounds {
		count += int(shared.waitingCount.Load())
	}
	return count
}

// StepClockForward leaves the latest report of a trigger as it would be if the wall clock had been slow by step until now.
func (c *Client) StepClockForward(step time.Duration) {
	stepped := *c.triggers.latest.Load()
	stepped.receivedAt, stepped.clockOffset = stepped.receivedAt.Round(0).Add(-step), stepped.clockOffset+step
	c.triggers.latest.Store(&stepped)
}

// AgeTriggerReport makes the latest report of a trigger older by age.
func (c *Client) AgeTriggerReport(age time.Duration) {
	aged := *c.triggers.latest.Load()
	aged.receivedAt = aged.receivedAt.Add(-age)
	c.triggers.latest.Store(&aged)
}
