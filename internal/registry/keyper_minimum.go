package registry

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	// minimumFileName holds liftedText while the minimum is lifted. Without an intact file the minimum applies.
	minimumFileName = witness.Subdirectory + "/keyper-minimum"
	liftedText      = "lifted"
)

// minimumService holds the operator's decision to go on without the keypers as a witness.
// The gateways follow a majority of the registry nodes, so no single operator decides for them.
type minimumService struct {
	runtime *node.Runtime
	keypers *quorum.Client
	// mutex keeps the file and keypers equal.
	mutex sync.Mutex
}

func registerMinimumService(runtime *node.Runtime, keypers *quorum.Client) error {
	data, err := runtime.Data.ReadFile(minimumFileName)
	if err != nil && !datadir.IsLost(err) {
		return err
	}
	keypers.SetLifted(string(data) == liftedText || runtime.Config.Registry.StartWithoutKeypers)
	service := &minimumService{runtime: runtime, keypers: keypers}
	runtime.Admin.Handle(tuvalov1connect.NewKeyperMinimumServiceHandler(service, node.HandlerOptions, runtime.RequireNodeKey()))
	return nil
}

func (s *minimumService) SetKeyperMinimum(
	_ context.Context, request *connect.Request[tuvalov1.SetKeyperMinimumRequest],
) (*connect.Response[tuvalov1.SetKeyperMinimumResponse], error) {
	isLifted, text := request.Msg.GetIsLifted(), ""
	if isLifted {
		text = liftedText
	} else if s.runtime.Config.Registry.StartWithoutKeypers {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			errors.New("registry.start_without_keypers lifts the minimum; remove that setting and restart the node"))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.runtime.Data.WriteFile(minimumFileName, []byte(text)); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("store the keyper minimum: %w", err))
	}
	s.keypers.SetLifted(isLifted)
	s.runtime.Log.Warn("an operator has changed the keyper minimum", "is_lifted", isLifted)
	return connect.NewResponse(&tuvalov1.SetKeyperMinimumResponse{}), nil
}
