package studio

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// restrictHome narrows the default style's consent in a home without an agent.
func restrictHome(ctx context.Context, home string, sharing *apiv1.Sharing) (*apiv1.SetLocalSharingResponse, error) {
	service, err := OpenHomeService(home)
	if err != nil {
		return nil, err
	}
	response, err := service.SetSharing(ctx, connect.NewRequest(&apiv1.SetLocalSharingRequest{Sharing: sharing}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
