package localapi

// This file ends tokens and workers in a home without an agent. The next agent deletes a removed account's workspace.

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// revokeInHome is serveInHome for a revocation, which a home with a standby leaves to the next merge instead of the coordinator.
// A restored copy does not report it as in force either: its original may run, and reads the commit point only when it connects or decides.
func revokeInHome[T any](ctx context.Context, openHome HomeOpener, message *T, revoke func(Home) error) (*connect.Response[T], error) {
	var isDeferred bool
	response, err := serveInHome(ctx, openHome, func(home Home) error {
		isDeferred = home.GetPolicy().DefersRevocations || backup.IsRestoredCopy(home.Path)
		return revoke(home)
	}, func(*policy.Policy, outcome) *T { return message })
	if err == nil && isDeferred {
		response.Header().Set(agentclient.ConfirmedHeader, outcome{}.formatHeader())
	}
	return response, err
}

// endToken calls end, and records that with the summary of format and name.
func (h Home) endToken(end func(*account.Registry, string) (string, error), format, name string) (string, error) {
	accounts, err := account.OpenReplica(h.Records, account.NewProcessTokens(h.Path))
	if err != nil {
		return "", err
	}
	result, err := end(accounts, name)
	if err != nil {
		return "", err
	}
	return result, h.restrictAsOwner(buildRevocation(policypb.AccessKind_ACCESS_KIND_TOKENS, format, name))
}

func (h homeService) RemoveAccount(ctx context.Context, request *accountRequest) (*emptyResponse, error) {
	return revokeInHome(ctx, h.openHome, &apiv1.EmptyResponse{}, func(home Home) error {
		_, err := home.endToken((*account.Registry).RemoveAccount, "removed account %s", request.Msg.GetName())
		return err
	})
}

func (h homeService) ResetToken(ctx context.Context, request *accountRequest) (*tokenResponse, error) {
	response := &apiv1.AddAccountResponse{}
	return revokeInHome(ctx, h.openHome, response, func(home Home) (err error) {
		response.Token, err = home.endToken((*account.Registry).ResetTokenWithoutAgent, "reset the token of %s", request.Msg.GetName())
		return err
	})
}

func (h homeService) RevokeWorker(ctx context.Context, request *connect.Request[apiv1.WorkerSelector]) (*emptyResponse, error) {
	return revokeInHome(ctx, h.openHome, &apiv1.EmptyResponse{}, func(home Home) error {
		workers, err := workerport.OpenRegistry(home.Records, home.EnrollmentFingerprint)
		if err == nil {
			err = workers.RevokeWorker(request.Msg.GetName())
		}
		if err != nil {
			return err
		}
		return home.restrictAsOwner(buildRevocation(policypb.AccessKind_ACCESS_KIND_WORKERS, "revoked worker %s", request.Msg.GetName()))
	})
}

func (h homeService) SetWorkerPermission(ctx context.Context, request *connect.Request[apiv1.WorkerPermission]) (*emptyResponse, error) {
	if request.Msg.GetAllowsSketches() {
		return nil, encodeError(apiv1.NewInvalidRequest("allowing sketches needs the agent"))
	}
	return revokeInHome(ctx, h.openHome, &apiv1.EmptyResponse{}, func(home Home) error {
		workers, err := workerport.OpenRegistry(home.Records, home.EnrollmentFingerprint)
		if err != nil {
			return err
		}
		denied, err := workers.FindWorkers(request.Msg.GetName())
		for _, worker := range denied {
			err = cmp.Or(err, home.restrictAsOwner(policy.BuildWorkerDecision(worker.Name, worker.KeyFingerprint, false)))
		}
		return err
	})
}
