package server

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

type startMixStream = connect.ServerStream[apiv1.StartMixResponse]

// StartMix has the commands, the reads and the limits of the calls that it combines.
func (s *service) StartMix(ctx context.Context, request *connect.Request[apiv1.StartMixRequest], stream *startMixStream) error {
	return s.encodeError(ctx, s.startMix(ctx, request.Msg, stream))
}

func (s *service) startMix(ctx context.Context, request *apiv1.StartMixRequest, stream *startMixStream) error {
	cohort := request.GetRequest().GetCohort()
	switch {
	case s.directory.featureLevel.Load() < 5:
		return apiv1.NewLevelRefusal()
	case len(cohort) == 0 || len(cohort) > apiv1.MaxCohortSize || len(request.GetDeposits()) > len(cohort):
		return newInvalidRefusal("the request has %d studios and %d deposits, expected %d to %d studios and at most one deposit for each",
			len(cohort), len(request.GetDeposits()), apiv1.MinCohortSize, apiv1.MaxCohortSize)
	}
	catalog, isIDUsed, err := s.findContradictingCatalog(ctx, request.GetRequest(), request.GetAssumedImageSize())
	if err != nil {
		return err
	} else if catalog != nil && !isIDUsed { // A repetition returns its mix, even if the catalogue has changed since.
		return stream.Send(&apiv1.StartMixResponse{Catalog: catalog})
	}
	result, err := s.proposeAdmitted(ctx, &statepb.Command{Operation: &statepb.Command_CreateMix{CreateMix: request.GetRequest()}})
	if catalog != nil && apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED { // The catalogue may give that mix's plan.
		return stream.Send(&apiv1.StartMixResponse{Catalog: catalog})
	} else if err != nil {
		return err
	}
	status := result.Mix.GetStatus()
	if err := stream.Send(&apiv1.StartMixResponse{Mix: result.Mix}); err != nil || status.GetVersion() == 0 || status.GetState().IsFinal() {
		return err
	}
	return s.sendDeposits(ctx, result.Mix.GetSpec().GetNumber(), request, stream)
}

// findContradictingCatalog returns the partners' entries if one could change a plan for imageSize, and otherwise nil. With them, it reports
// whether the request's ID has a mix.
func (s *service) findContradictingCatalog(
	ctx context.Context, request *apiv1.MixRequest, imageSize uint32,
) (catalog *apiv1.ListPartnersResponse, isIDUsed bool, err error) {
	if imageSize == 0 { // The caller has assumed nothing.
		return nil, false, nil
	}
	caller, partners, listing := getCall(ctx).studio, request.GetCohort()[1:], &apiv1.ListPartnersRequest{ListsOnlyNamed: true}
	for _, share := range partners {
		listing.Studios = append(listing.Studios, share.GetStudio())
	}
	err = s.viewAdmitted(ctx, caller.rates.reads, func(machine *state.Machine, store kv.Reader) (err error) {
		if catalog, err = machine.ListPartners(store, caller.id, listing); err == nil {
			isIDUsed, err = state.HasMixID(store, caller.id, request.GetId())
		}
		return err
	})
	isRestricted := func(share *apiv1.Share) bool {
		return !slices.ContainsFunc(catalog.GetPartners(), func(partner *apiv1.Partner) bool { return isUnrestricted(partner, share, imageSize) })
	}
	if err != nil || !slices.ContainsFunc(partners, isRestricted) {
		return nil, false, err
	}
	return catalog, isIDUsed, nil
}

// isUnrestricted reports whether partner is the entry for share, and meets the conditions of StartMixRequest.assumed_image_size.
func isUnrestricted(partner *apiv1.Partner, share *apiv1.Share, imageSize uint32) bool {
	return partner.GetStudio() == share.GetStudio() && !partner.GetHasOlderAgent() &&
		slices.ContainsFunc(partner.GetProfile().GetStyles(), func(style *apiv1.StyleProfile) bool {
			return style.GetStyle() == share.GetStyle() && style.GetRevision() != 0 && style.CheckUsable(share.GetStudio()) == nil &&
				(style.GetImageSize() == 0 || style.GetImageSize() >= imageSize) && style.GetTerms().GetMaxShare() == 1
		})
}

// sendDeposits proposes the deliveries together, so that they share a write of the log, and holds one deposit at a time.
func (s *service) sendDeposits(ctx context.Context, mix uint64, start *apiv1.StartMixRequest, stream *startMixStream) error {
	requests := start.GetDeposits()
	isRecorded := make([]bool, len(requests))
	var proposals sync.WaitGroup
	for index, request := range requests {
		request.Mix = mix
		proposals.Go(func() { isRecorded[index] = s.recordDelivery(ctx, request) == nil })
	}
	proposals.Wait()
	for index, request := range requests {
		if !isRecorded[index] {
			continue
		}
		response, release, err := s.readDeposit(ctx, request)
		if err != nil {
			continue
		}
		if len(response.GetDelta()) == 0 || !slices.Contains(start.GetMembersWithoutDownload(), request.GetMemberIndex()) {
			err = stream.Send(&apiv1.StartMixResponse{MemberIndex: request.GetMemberIndex(), Deposit: response})
		}
		if release(); err != nil {
			return err
		}
	}
	return nil
}
