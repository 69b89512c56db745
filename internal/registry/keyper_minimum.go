package registry

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
)

// minimumService holds the operator's decision to go on without the keypers as a witness.
// The gateways follow a majority of the registry nodes, so no single operator decides for them.
// It is kept only in memory, because a backup would bring it back just when the keypers are needed.
type minimumService struct {
	runtime *node.Runtime
	keypers *quorum.Client
}

func registerMinimumService(runtime *node.Runtime, keypers *quorum.Client) {
	keypers.SetLifted(runtime.Config.Registry.StartWithoutKeypers)
	service := &minimumService{runtime: runtime, keypers: keypers}
	runtime.Admin.Handle(tuvalov1connect.NewKeyperMinimumServiceHandler(service, node.HandlerOptions, runtime.RequireNodeKey()))
}

func (s *minimumService) SetKeyperMinimum(
	_ context.Context, request *connect.Request[tuvalov1.SetKeyperMinimumRequest],
) (*connect.Response[tuvalov1.SetKeyperMinimumResponse], error) {
	isLifted := request.Msg.GetIsLifted()
	if !isLifted && s.runtime.Config.Registry.StartWithoutKeypers {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			errors.New("registry.start_without_keypers lifts the minimum; remove that setting and restart the node"))
	}
	s.keypers.SetLifted(isLifted)
	s.runtime.Log.Warn("an operator has changed the keyper minimum", "is_lifted", isLifted)
	return connect.NewResponse(&tuvalov1.SetKeyperMinimumResponse{}), nil
}
