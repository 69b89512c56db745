package opener

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	pollInterval    = time.Second
	pollTimeout     = 2 * time.Second
	maxResponseSize = 16 << 20
	// A credential is checked while it has requests, and for checkDuration after the last one.
	checkDuration = time.Minute
)

// authority follows the exchange's root key and the revocations of the credentials in use.
//
// An opener that reaches no node keeps serving by what it knows. It holds no
// data, so an ended credential gains only CPU, while a refusal would delay rounds.
type authority struct {
	mutex   sync.Mutex
	chain   *network.Chain
	root    network.Identity
	holders map[credential.ID]*holder
}

// holder is a key that has made a request.
type holder struct {
	grant       credential.Grant
	signedGrant string
	// ended is cancelled, with the refusal as its cause, once the key has no authority.
	ended context.Context
	end   context.CancelCauseFunc

	// These are guarded by the authority's mutex.
	requestCount int
	usedAt       time.Time
}

func newAuthority(genesis *network.Genesis, root network.Identity) *authority {
	return &authority{root: root, chain: network.NewChain(genesis), holders: map[credential.ID]*holder{}}
}

func (a *authority) getState() (chain *network.Chain, root network.Identity) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.chain, a.root
}

// beginRequest returns a context that ends with the authority of grant. The caller calls endRequest after the request.
func (a *authority) beginRequest(grant credential.Grant, signedGrant string) (ended context.Context, endRequest func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	used := a.holders[grant.ID]
	if used == nil {
		used = &holder{grant: grant, signedGrant: signedGrant}
		used.ended, used.end = context.WithCancelCause(context.Background())
		a.holders[grant.ID] = used
	}
	used.requestCount++
	return used.ended, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		used.requestCount, used.usedAt = used.requestCount-1, time.Now()
	}
}

// run polls the public listeners of the registry nodes and the gateways until ctx ends.
func (a *authority) run(ctx context.Context, client *http.Client) {
	defer client.CloseIdleConnections()
	client.Timeout = pollTimeout
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, pollInterval) {
		var calls sync.WaitGroup
		chain, _ := a.getState()
		roster := chain.GetLatestRoster()
		for _, member := range slices.Concat(roster.Registries, roster.Gateways) {
			calls.Go(func() { a.fetchRosters(ctx, client, chain, member.URL) })
		}
		for _, checked := range a.listCheckedHolders() {
			gateways := chain.SelectMarketID(checked.grant.MarketID).GetMembers(roster, network.RoleGateway)
			calls.Go(func() { checked.askGateways(ctx, client, gateways) })
		}
		calls.Wait()
	}
}

// fetchRosters reports no error, because the next poll repeats it.
func (a *authority) fetchRosters(ctx context.Context, client *http.Client, chain *network.Chain, url string) {
	service := tuvalov1connect.NewScheduleServiceClient(client, url, protolimit.ClientOption, connect.WithReadMaxBytes(maxResponseSize))
	request := &tuvalov1.GetRosterChangesRequest{AfterVersion: chain.GetLatestRoster().Version}
	response, err := service.GetRosterChanges(ctx, connect.NewRequest(request))
	if err != nil {
		return
	}
	for _, message := range response.Msg.GetChanges() {
		var reader convert.Reader
		change := reader.ReadRosterChange(message)
		if reader.Err != nil {
			return
		}
		if chain, err = chain.Extend(change); err != nil {
			return
		}
		a.advanceChain(chain)
	}
}

// advanceChain takes chain if it has exactly one more roster.
func (a *authority) advanceChain(chain *network.Chain) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if chain.GetLatestRoster().Version != a.chain.GetLatestRoster().Version+1 {
		return
	}
	// A root that is not the chain's was configured, and belongs to a roster that the opener has not fetched yet.
	if a.root == a.chain.GetExchange() {
		a.root = chain.GetExchange()
	}
	a.chain = chain
}

// listCheckedHolders ends the holders of a former root key, forgets the expired ones, and returns the delegates in use.
func (a *authority) listCheckedHolders() (checked []*holder) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, known := range a.holders {
		isInUse := known.requestCount > 0 || time.Since(known.usedAt) < checkDuration
		if known.grant.Issuer != a.root {
			known.end(fmt.Errorf("the exchange's key %s has been replaced", known.grant.Issuer))
		} else if isInUse && !known.grant.IsRoot() && known.ended.Err() == nil {
			checked = append(checked, known)
		}
	}
	maps.DeleteFunc(a.holders, func(_ credential.ID, known *holder) bool {
		return known.grant.Issuer != a.root || !known.grant.IsRoot() && time.Now().After(known.grant.ExpiresAt)
	})
	return checked
}

// askGateways ends h if a majority of the voters among gateways says so. Their answers are unsigned, so one must not suffice.
func (h *holder) askGateways(ctx context.Context, client *http.Client, gateways []network.Member) {
	voters := slices.DeleteFunc(slices.Clone(gateways), func(member network.Member) bool { return member.NonVoting })
	errs := make([]error, len(voters))
	var calls sync.WaitGroup
	for index, voter := range voters {
		calls.Go(func() {
			service := peerpbconnect.NewGrantServiceClient(proxyerror.Client{Next: client}, voter.URL, connect.WithReadMaxBytes(maxResponseSize))
			_, errs[index] = service.CheckGrant(ctx, connect.NewRequest(&peerpb.CheckGrantRequest{SignedGrant: h.signedGrant}))
		})
	}
	calls.Wait()
	refusals := slices.DeleteFunc(errs, func(err error) bool {
		return connect.CodeOf(err) != connect.CodeUnauthenticated || !connect.IsWireError(err)
	})
	if len(refusals) > len(voters)/2 {
		h.end(fmt.Errorf("the gateways refuse credential %q: %.300s", h.grant.Name, refusals[0].Error()))
	}
}
