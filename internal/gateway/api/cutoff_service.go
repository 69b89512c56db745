package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/cutoff"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// cutoffService is the part of ExchangeService that sets the cutoff margin. It is served only behind requireToken.
type cutoffService struct {
	log           *bidlog.Log
	epochDuration time.Duration
}

func (s *cutoffService) SetCutoffMargin(ctx context.Context, request *connect.Request[tuvalov1.SetCutoffMarginRequest],
) (*connect.Response[tuvalov1.SetCutoffMarginResponse], error) {
	setting := bidlog.CutoffSetting{Margin: time.Duration(request.Msg.GetMarginMs()) * time.Millisecond, Revision: request.Msg.GetRevision()}
	if err := network.CheckCutoffMargin(setting.Margin); err != nil {
		return nil, newArgumentError("%w", err)
	}
	// The schedule may end one epoch ahead, so a longer margin could leave no round to bid on.
	if limit := max(s.epochDuration, cutoff.MaxShortMargin); setting.Margin > limit {
		return nil, newArgumentError("cutoff margin is %s, but the network's epoch duration allows at most %s", setting.Margin, limit)
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.SetCutoffMarginResponse, error) {
		if err := s.log.WaitCurrent(ctx); err != nil {
			return nil, err
		}
		if setting.Revision == s.log.GetProgress().Cutoff.Revision+1 {
			if err := errors.Join(s.log.SetCutoff(ctx, setting), s.log.WaitCurrent(ctx)); err != nil {
				return nil, err
			}
		}
		current := s.log.GetProgress().Cutoff
		return &tuvalov1.SetCutoffMarginResponse{MarginMs: uint32(current.Margin.Milliseconds()), Revision: current.Revision}, nil
	})
}
