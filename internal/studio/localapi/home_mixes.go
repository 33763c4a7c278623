package localapi

// This file leaves mixes in a home without an agent.

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// findForeignMix asks the coordinator first, because a mix can start from a deposit while the agent is off.
func (h Home) findForeignMix(ctx context.Context, selector string) (*apiv1.Mix, error) {
	number, _ := strconv.ParseUint(strings.TrimPrefix(selector, "#"), 10, 64) // No mix has the number 0.
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	mix, err := h.Client.GetMix(ctx, number)
	if err != nil && apiv1.FindRefusal(err) == nil {
		summaries, listErr := store.SummaryTable.ListInWriteOrder(h.Records)
		for _, summary := range slices.Backward(summaries) {
			if getMixNumber(summary) == number {
				mix = cmp.Or(mix, summary.GetMix())
			}
		}
		if mix == nil {
			return nil, cmp.Or(listErr, apiv1.NewAgentError(codeCoordinatorUnavailable, "nothing was saved, because this home does not know "+
				"mix %.140q, and cannot ask the coordinator: %v", selector, err))
		}
	}
	if mix == nil || mix.GetSpec().GetRequester() == h.GetPolicy().Studio {
		return nil, newForeignMixError(selector)
	}
	return mix, nil
}

// deferResponse precedes the display of mix. A veto needs no free disk space, so it does not fail.
func (h Home) deferResponse(mix *apiv1.Mix) {
	if err := mixes.DeferResponse(h.Records, mix); err != nil {
		slog.Warn("cannot store the state of a mix, so the agent shows an earlier one until it connects", "mix", mix.GetSpec().GetNumber(), "error", err)
	}
}

// VetoMix reports a veto as confirmed only once the coordinator has dropped the studio, because it serves the deposit until then.
func (h homeService) VetoMix(ctx context.Context, request *selectorRequest) (response *localMixResponse, _ error) {
	err := h.openHome(ctx, func(home Home) error {
		mix, err := home.findForeignMix(ctx, request.Msg.GetMix())
		if err != nil {
			return err
		}
		defer func() { home.deferResponse(mix) }()
		if mix.GetStatus().GetState().IsFinal() {
			return newMixEndedError(mix)
		}
		veto, drop := mixes.BuildVeto(account.OwnerName, home.GetPolicy().Studio, mix.GetSpec())
		// Below feature level 5, a studio with a standby leaves a mix only under its lease. If that fails, a report still ends the mix's deposit.
		// The client's level is 0 until its session has a response, which can follow that of GetMix. The mix's level is a lower bound.
		spec := mix.GetSpec()
		needsLease := home.HasStandby && cmp.Or(home.Client.GetFeatureLevel(), spec.GetFeatureLevel()) < 5
		if index := spec.FindMember(home.GetPolicy().Studio); needsLease && index >= 0 {
			veto.WithdrawnStyles = []string{spec.GetRequest().GetCohort()[index].GetStyle()}
		}
		if err := home.Restrict(veto); err != nil {
			return err
		}
		dropMembers := home.Client.DropMembers
		if needsLease {
			dropMembers = home.Client.DropMembersUnderLease
		}
		dropCtx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		defer cancel()
		dropped, dropErr := dropMembers(dropCtx, drop)
		mix = cmp.Or(dropped, mix)
		if insertion := home.GetPolicy().BuildVetoInsertion(veto); insertion != nil && home.HasStandby && dropErr == nil {
			_ = home.AddLocalRecord(insertion, nil) // Without it, the report commits the veto.
		}
		result, err := synchronizeHome(ctx, home)
		result.isConfirmed = result.isConfirmed && dropErr == nil
		response = connect.NewResponse(&apiv1.LocalMix{Mix: mix, IsVetoed: true, Explanation: "The studio’s owner has vetoed it."})
		response.Header().Set(agentclient.ConfirmedHeader, result.formatHeader())
		if err == nil && apiv1.FindRefusal(dropErr).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED {
			return dropErr
		}
		return err
	})
	if err != nil {
		return nil, encodeError(err)
	}
	return response, nil
}

// DisableModel leaves the model's live mixes. The next agent tells the coordinator.
func (h homeService) DisableModel(ctx context.Context, request *connect.Request[apiv1.ModelSelector]) (*emptyResponse, error) {
	name := request.Msg.GetName()
	return revokeInHome(ctx, h.openHome, &apiv1.EmptyResponse{}, func(home Home) error {
		if isEnabled, _, _ := external.EnabledTable.Get(home.Records, name); !isEnabled && len(external.ListMissingModelFiles(home.Path, name)) > 0 {
			return apiv1.NewInvalidRequest("this home has enabled no external model named %.140q", name)
		}
		summaries, listErr := store.SummaryTable.ListInWriteOrder(home.Records)
		var specs []*apiv1.MixSpec
		for _, summary := range summaries {
			if mix := summary.GetMix(); mix.GetSpec().GetRequest().GetModel() == name && !mix.GetStatus().GetState().IsFinal() {
				specs = append(specs, mix.GetSpec())
			}
		}
		return cmp.Or(external.DisableModel(home.Path, home.Records, name), home.Restrict(mixes.BuildModelDepartures(specs)),
			home.restrictAsOwner(buildRevocation(policypb.AccessKind_ACCESS_KIND_MODELS, "disabled model %s", name)), listErr)
	})
}
