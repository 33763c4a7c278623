package studio

import (
	"context"
	"errors"
	"log/slog"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// RecordJoin adds the enrollment of credentials to the decision log of the stopped home, and returns the resulting consent. An
// enrollment keeps the need for approval, so endsApproval commits a widening.
func RecordJoin(
	ctx context.Context, request enrollment.JoinRequest, credentials *pki.Credentials, endsApproval bool,
) (_ *apiv1.Sharing, err error) {
	store, err := migrate.OpenHome(request.Home, slog.Default())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	cluster, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS(), Dial: request.Dial})
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	log, err := decisions.OpenEnrolled(decisions.Config{Store: store, Logger: slog.Default()}, credentials, cluster, nil)
	if err != nil {
		return nil, err
	}
	sharing := apiv1.IntersectSharing(log.GetPolicy().Sharing, credentials.GetProfile().Sharing)
	if !endsApproval || !sharing.GetRequiresApproval() {
		return sharing, nil
	}
	log.BeginSession()
	if err := log.Synchronize(ctx); err != nil {
		return nil, err
	}
	stated := policy.ExtractStyle(log.GetPolicy().Sharing, "")
	stated.RequiresApproval = false
	err = log.SetSharing(ctx, decisions.SharingCommand{Author: "owner", Sharing: stated})
	return log.GetPolicy().Sharing, err
}
