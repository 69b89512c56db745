package cli

import (
	"context"
	"errors"
	"iter"
	"sync"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// serviceExchange is the Exchange of a command that outlasts its credential. It is safe for concurrent use.
type serviceExchange struct {
	session *session

	mutex      sync.Mutex
	credential client.Credential
	exchange   *client.Exchange
}

// connectService waits through any outage.
func (s *session) connectService() (*serviceExchange, error) {
	service := &serviceExchange{session: s, credential: s.credential}
	// Only the network knows a root key that has replaced the first.
	return service, s.waitForNetwork(func(ctx context.Context) (err error) {
		if s.credential.SignedGrant == "" && network.GetIdentity(s.credential.Key) != s.client.GetChain().GetExchange() {
			if _, err := s.client.UpdateChain(ctx); err != nil {
				return err
			}
		}
		service.exchange, err = s.client.NewExchangeWithCredential(s.credential)
		return err
	})
}

func (e *serviceExchange) getExchange() *client.Exchange {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.exchange
}

func (e *serviceExchange) getCredential() client.Credential {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.credential
}

// callWithRenewal repeats call if the gateways refuse its credential and the --key file now holds another.
func (e *serviceExchange) callWithRenewal(call func(*client.Exchange) error) error {
	for {
		used := e.getExchange()
		err := call(used)
		if connect.CodeOf(err) != connect.CodeUnauthenticated {
			return err
		} else if err := e.renewCredential(used, err); err != nil {
			return err
		}
	}
}

func (e *serviceExchange) renewCredential(refused *client.Exchange, cause error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.exchange != refused {
		return nil
	}
	path := e.session.command.Flag("key").Value.String()
	renewed, err := client.LoadCredential(path)
	if err != nil || renewed.Key.Equal(e.credential.Key) {
		return errors.Join(cause, err)
	}
	printNote(e.session.command, "continuing with the renewed credential in %s after: %v", path, cause)
	exchange, err := e.session.client.NewExchangeWithCredential(renewed)
	if err == nil {
		e.credential, e.exchange = renewed, exchange
	}
	return err
}

// openRounds is OpenRoundsEarly with renewals.
func (e *serviceExchange) openRounds(ctx context.Context, next network.Round) iter.Seq2[*client.EarlyRound, error] {
	return func(yield func(*client.EarlyRound, error) bool) {
		err := e.callWithRenewal(func(exchange *client.Exchange) error {
			for opened, err := range exchange.OpenRoundsEarly(ctx, next) {
				if err != nil || !yield(opened, nil) {
					return err
				}
				next++
			}
			return nil
		})
		if err != nil {
			yield(nil, err)
		}
	}
}
