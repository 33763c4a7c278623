package server

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

func (s *service) CheckOrigins(
	ctx context.Context, request *connect.Request[apiv1.CheckOriginsRequest],
) (*connect.Response[apiv1.CheckOriginsResponse], error) {
	return serveRead(ctx, s, func(machine *state.Machine, store kv.Reader, caller string, response *apiv1.CheckOriginsResponse) (err error) {
		response.EndedMixes, err = machine.ListEndedOrigins(store, caller, request.Msg.GetMixes())
		return err
	})
}
