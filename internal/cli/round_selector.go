package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// roundSelector is a round as a user types it: N, +N, next, latest or an RFC 3339 time.
type roundSelector struct {
	number   uint64
	relative bool
	next     bool
	latest   bool
	instant  *time.Time
}

func (r roundSelector) dependsOnNow() bool { return r.latest || r.next || r.relative }

func parseRoundSelector(text string) (selector roundSelector, err error) {
	text = strings.TrimSpace(text)
	if strings.EqualFold(text, "latest") {
		return roundSelector{latest: true}, nil
	}
	if strings.EqualFold(text, "next") {
		return roundSelector{next: true}, nil
	}
	if strings.Contains(text, ":") {
		instant, err := parseTime(text)
		return roundSelector{instant: &instant}, err
	}
	digits, relative := strings.CutPrefix(text, "+")
	number, err := strconv.ParseUint(digits, 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return selector, fmt.Errorf("round %q is outside the valid range", text)
	} else if err != nil {
		return selector, fmt.Errorf("round %q is not N, +N, next, latest or an RFC 3339 time", text)
	}
	return roundSelector{number: number, relative: relative}, nil
}

// parseTime requires a time zone, because guessing one could open a bid hours early.
func parseTime(text string) (time.Time, error) {
	instant, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if err != nil {
		return instant, fmt.Errorf("time %q is not RFC 3339 with seconds and a time zone, like 2030-01-31T14:00:00Z or 2030-01-31T15:00:00+01:00", text)
	}
	return instant, nil
}

// resolveRound returns the valid round that text selects for reading, which also works while the gateways are down.
func (s *session) resolveRound(text string) (network.Round, error) {
	return s.resolveRoundWith(text, s.client.EstimateRoundAfter)
}

// resolveRoundWith returns the valid round that text selects. findRoundAfter resolves +N.
func (s *session) resolveRoundWith(text string, findRoundAfter func(context.Context, uint64) (network.Round, error)) (network.Round, error) {
	selector, err := parseRoundSelector(text)
	if err != nil {
		return 0, err
	}
	ctx, cancel := withTimeout(s.ctx, max(s.timeout, defaultTimeout))
	defer cancel()
	return s.resolveSelector(ctx, selector, findRoundAfter)
}

func (s *session) resolveSelector(
	ctx context.Context, selector roundSelector, findRoundAfter func(context.Context, uint64) (network.Round, error),
) (network.Round, error) {
	switch {
	case selector.latest:
		release, err := s.client.GetLatestRelease(ctx)
		return release.Round, err
	case selector.next:
		return s.client.FindNextRound(ctx, 0)
	case selector.instant != nil:
		return s.client.FindRoundAt(*selector.instant)
	case selector.relative:
		return findRoundAfter(ctx, selector.number)
	}
	return network.Round(selector.number), s.genesis.CheckRound(network.Round(selector.number))
}

// addAtFlag adds --at. The result returns the command's one round: the single
// element of given, or the flag's time.
func addAtFlag(command *cobra.Command) func(given []string) (string, error) {
	at := command.Flags().String("at", "", "select the first round that is not due before this RFC 3339 `TIME`")
	return func(given []string) (string, error) {
		switch {
		case (*at != "") == (len(given) > 0):
			return "", errors.New("give either a round or --at TIME")
		case *at == "":
			return given[0], nil
		}
		_, err := parseTime(*at)
		return *at, err
	}
}
