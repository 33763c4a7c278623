package mixes

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// weightTolerance exceeds the rounding error of a weight that is normalized again, and is far below one part per million.
const weightTolerance = 1e-9

// Request is a designer's request for a mix.
type Request struct {
	// Mix has no head_key. With a cohort of only this studio, the mix needs no coordinator.
	Mix *apiv1.MixRequest
	// AssumedImageSize is that of apiv1.StartMixRequest. It needs CanStartMix, and can make CreateMix return a *client.CatalogError.
	AssumedImageSize int
	// The other fields stay in the studio. storepb.MixRecord documents them. The weights of OwnStyles are relative.
	Name             string
	OwnStyles        []*apiv1.StudioWeight
	RepeatedMix      uint64
	RequestedWeights []*apiv1.StudioWeight
}

// CreateMix creates and records a mix. A repeated request returns the same mix.
func (r *Runner) CreateMix(ctx context.Context, request Request) (*apiv1.Mix, error) {
	request.Mix, request.OwnStyles = proto.CloneOf(request.Mix), normalizeOwnStyles(request.OwnStyles)
	request.Mix.UsesDeposits = r.compute.UsesDeposits(request.Mix.GetModel()) && len(request.Mix.GetCohort()) > 1
	mix, err := r.registerRequest(request)
	if mix == nil && err == nil {
		mix, err = r.sendRequest(ctx, request)
	}
	if err != nil || (request.Name == "" && request.RepeatedMix == 0 && !IsLocal(mix.GetSpec())) {
		return mix, err
	}
	repeated, err := r.store.GetMix(request.RepeatedMix)
	if err != nil {
		return mix, err
	}
	err = r.UpdateRecord(mix.GetSpec().GetNumber(), func(record *storepb.MixRecord) error {
		record.IsBlendUnverified = record.GetIsBlendUnverified() || repeated.GetIsBlendUnverified()
		record.Name = cmp.Or(record.GetName(), request.Name)
		return nil
	})
	return mix, errors.Join(err, r.store.Sync())
}

func (r *Runner) sendRequest(ctx context.Context, request Request) (_ *apiv1.Mix, err error) {
	if err := r.config.Keyring.MarkKeyUsed(); err != nil {
		return nil, err
	}
	request.Mix.HeadKey, _ = r.config.Keyring.SelectHeadKey(r.client.GetFeatureLevel())
	request.Mix.IsRefresh = request.RepeatedMix != 0
	request.Mix.RefreshedMix, request.Mix.AllowsPrivateRequester = request.RepeatedMix, r.compute.GetImageSize(request.Mix.GetModel()) != 0
	hideOwnStyle(&request, r.getPolicy().Sharing)
	request.Mix.EnforcesTerms = true
	if request.Mix.SealedOwnStyles, err = r.config.Keyring.SealOwnStyles(request.Mix.GetId(), request.OwnStyles); err != nil {
		return nil, err
	}
	if len(request.OwnStyles) == 0 {
		request.Mix.SealedOwnStyles = []byte(undividedShare)
	}
	if request.Mix.SealedRequestedWeights, err = r.config.Keyring.SealRequestedWeights(request.Mix.GetId(), request.RequestedWeights); err != nil {
		return nil, err
	}
	if err := r.storePendingRequest(request); err != nil {
		return nil, err
	}
	mix, prefetch, err := r.startMix(ctx, request)
	defer func() { r.releaseAtEnd(mix, prefetch) }()
	if err == nil {
		if err = r.RecordResponse(mix); err != nil {
			err = fmt.Errorf("mix %d was created, but this agent cannot record it: %w", mix.GetSpec().GetNumber(), err)
		}
	}
	if _, isDeclined := errors.AsType[*client.CatalogError](err); err == nil || isDeclined || apiv1.FindRefusal(err) != nil {
		err = cmp.Or(err, r.store.DeletePendingRequest(formatRequestKey(request.Mix)))
	}
	if err != nil {
		return nil, err
	}
	record, err := r.store.GetMix(mix.GetSpec().GetNumber())
	if err == nil && (!areOwnStylesEqual(record.GetOwnStyles(), request.OwnStyles) || repeatsOtherMix(record, request)) {
		return nil, newUsedIDError(request.Mix.GetId())
	}
	return mix, err
}

// storePendingRequest makes the attempt and the fields that stay in the studio durable, because the mix can be created without an answer.
func (k *recordKeeper) storePendingRequest(request Request) error {
	repeated, err := k.config.Store.GetMix(request.RepeatedMix)
	if err != nil {
		return err
	}
	return errors.Join(k.config.Store.PutPendingRequest(formatRequestKey(request.Mix), &storepb.MixRecord{
		Name: request.Name, RepeatedMix: request.RepeatedMix, OwnStyles: request.OwnStyles, IsBlendUnverified: repeated.GetIsBlendUnverified(),
		RequestedWeights: request.RequestedWeights,
	}), k.config.Store.Sync())
}

// applyPendingRequest adds the fields of storePendingRequest to the first record of a mix.
func (k *recordKeeper) applyPendingRequest(record *storepb.MixRecord, spec *apiv1.MixSpec) error {
	if spec.GetRequester() != k.config.Studio {
		return nil
	}
	pending, err := k.config.Store.GetPendingRequest(formatRequestKey(spec.GetRequest()))
	// The pending request may be a later one, which reuses the ID. Below feature level 4, a spec says only that it is a refresh.
	request, repeatedMix := spec.GetRequest(), pending.GetRepeatedMix()
	record.RepeatedMix = cmp.Or(request.GetRefreshedMix(), record.GetRepeatedMix())
	isSameRefresh := request.GetIsRefresh() == (repeatedMix != 0) && cmp.Or(request.GetRefreshedMix(), repeatedMix) == repeatedMix
	if pending != nil && isSameRefresh && areOwnStylesEqual(pending.GetOwnStyles(), record.GetOwnStyles()) {
		record.Name, record.RepeatedMix, record.RequestedWeights = pending.GetName(), pending.GetRepeatedMix(), pending.GetRequestedWeights()
		record.IsBlendUnverified = record.GetIsBlendUnverified() || pending.GetIsBlendUnverified()
	}
	return err
}

func newUsedIDError(id string) error {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED, "mix ID %q belongs to another request; choose another ID", id)
}

func normalizeOwnStyles(requested []*apiv1.StudioWeight) (normalized []*apiv1.StudioWeight) {
	if len(requested) < 2 {
		return nil
	}
	total := 0.0
	for _, own := range requested {
		total += own.GetWeight()
	}
	for _, own := range requested {
		normalized = append(
			normalized,
			&apiv1.StudioWeight{Studio: own.GetStudio(), Style: own.GetStyle(), Weight: own.GetWeight() / total},
		)
	}
	return normalized
}

// areOwnStylesEqual ignores a single entry, which only hides a name.
func areOwnStylesEqual(first, second []*apiv1.StudioWeight) bool {
	return max(len(first), len(second)) < 2 || slices.EqualFunc(first, second, func(first, second *apiv1.StudioWeight) bool {
		return first.GetStyle() == second.GetStyle() && math.Abs(first.GetWeight()-second.GetWeight()) <= weightTolerance
	})
}

// isSameRequest ignores the fields that the agent and the coordinator add.
func isSameRequest(record *storepb.MixRecord, request Request) bool {
	recorded, requested := proto.CloneOf(RevealOwnStyle(record).GetSpec().GetRequest()), proto.CloneOf(request.Mix)
	requested.AlignWithRecorded(recorded)
	for _, compared := range []*apiv1.MixRequest{recorded, requested} {
		compared.HeadKey, compared.SealedOwnStyles = nil, nil
		compared.BudgetBytes = cmp.Or(compared.GetBudgetBytes(), apiv1.MaxBudgetBytes)
	}
	return proto.Equal(recorded, requested) && areOwnStylesEqual(record.GetOwnStyles(), request.OwnStyles) && !IsBlendLost(record)
}

// registerRequest returns the mix of a local request or of a known ID, which a restored coordinator may have forgotten.
func (r *Runner) registerRequest(request Request) (*apiv1.Mix, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id := request.Mix.GetId()
	number, findErr := r.store.FindMix(id)
	existing, err := r.store.GetMix(number)
	switch {
	case findErr != nil || err != nil:
		return nil, errors.Join(findErr, err)
	case existing != nil && (!isSameRequest(existing, request) || repeatsOtherMix(existing, request)):
		return nil, newUsedIDError(id)
	case existing != nil:
		return existing.GetMix(), nil
	case len(request.Mix.GetCohort()) == 1:
		return r.createLocalMixLocked(request)
	}
	return nil, nil
}

// repeatsOtherMix reports whether request repeats a mix that the mix of record does not. A name passes to each refresh, so a
// repeated request that selects its mix by name may find a later one.
func repeatsOtherMix(record *storepb.MixRecord, request Request) bool {
	isRefreshOfName := record.GetRepeatedMix() != 0 && request.Name != "" && request.Name == record.GetName()
	return request.RepeatedMix != 0 && request.RepeatedMix != record.GetRepeatedMix() && !isRefreshOfName
}

func (r *Runner) createLocalMixLocked(request Request) (*apiv1.Mix, error) {
	if err := apiv1.CheckMixID(request.Mix.GetId()); err != nil {
		return nil, err
	}
	number, err := r.store.FindNextLocalMix()
	if err != nil {
		return nil, err
	}
	genesisHash := sha256.Sum256([]byte(rand.Text()))
	record := &storepb.MixRecord{
		Name:        request.Name,
		OwnStyles:   request.OwnStyles,
		RepeatedMix: request.RepeatedMix,
		Mix: &apiv1.Mix{
			Spec: &apiv1.MixSpec{
				Number:        number,
				Request:       request.Mix,
				GenesisHash:   genesisHash[:],
				CreatedUnixMs: time.Now().UnixMilli(),
			},
			Status: &apiv1.MixStatus{
				State:             apiv1.MixState_MIX_STATE_RUNNING,
				HasFinishedRounds: true,
				Members:           []*apiv1.MemberStatus{{}},
			},
		},
	}
	mix := r.addLiveMix(record)
	defer mix.reconcileWorkLocked()
	return record.GetMix(), r.saveRecordLocked(record)
}

// CancelMix ends a live mix of this studio and returns its final state.
func (r *Runner) CancelMix(ctx context.Context, number uint64) (*apiv1.Mix, error) {
	record, err := r.store.GetMix(number)
	if err != nil {
		return nil, err
	}
	if !IsLocal(record.GetMix().GetSpec()) {
		return r.client.CancelMix(ctx, number)
	}
	err = r.runLocked(ctx, func() (err error) {
		if mix := r.liveMixes[number]; mix != nil {
			if err := r.endMixLocallyLocked(mix, apiv1.MixState_MIX_STATE_CANCELLED, reasonCancelled); err != nil {
				return err
			}
		}
		record, err = r.store.GetMix(number)
		return err
	})
	if state := record.GetMix().GetStatus().GetState(); err == nil && state != apiv1.MixState_MIX_STATE_CANCELLED {
		err = apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, "mix %d has ended as %s", number, state.GetName())
	}
	return record.GetMix(), err
}
