package mixes

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const ownStylesFormatVersion = 1

// Request is a designer's request for a mix.
type Request struct {
	// Mix has no head_key. With a cohort of only this studio, the mix needs no coordinator.
	Mix *apiv1.MixRequest
	// The other fields stay in the studio. storepb.MixRecord documents them. The weights of OwnStyles are relative.
	Name        string
	OwnStyles   []*apiv1.StudioWeight
	RepeatedMix uint64
}

// ownStylesFile holds MixRecord.own_styles by mix ID. It is in the identity directory, because a lost generator is trained
// again from the coordinator's copy of the mix, which would give another blend without them.
type ownStylesFile struct {
	FormatVersion int                              `json:"format_version"`
	Mixes         map[string][]*apiv1.StudioWeight `json:"mixes"`
}

func (r *Runner) getOwnStylesPath() string {
	return filepath.Join(pki.GetIdentityDirectory(r.config.Home), "own-styles.json")
}

func (r *Runner) loadOwnStyles() error {
	r.ownStyles = ownStylesFile{FormatVersion: ownStylesFormatVersion, Mixes: map[string][]*apiv1.StudioWeight{}}
	if err := jsonfile.ReadFile(r.getOwnStylesPath(), ownStylesFormatVersion, &r.ownStyles); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// CreateMix creates and records a mix. A repeated request returns the same mix.
func (r *Runner) CreateMix(ctx context.Context, request Request) (*apiv1.Mix, error) {
	request.Mix, request.OwnStyles = proto.CloneOf(request.Mix), normalizeOwnStyles(request.OwnStyles)
	mix, err := r.registerRequest(request)
	if mix == nil && err == nil {
		request.Mix.HeadKey = r.config.Keyring.GetPublicKey()
		if mix, err = r.client.CreateMix(ctx, request.Mix); err == nil {
			err = r.RecordResponse(mix)
		}
	}
	if err != nil || (request.Name == "" && request.RepeatedMix == 0) {
		return mix, err
	}
	err = r.UpdateRecord(mix.GetSpec().GetNumber(), func(record *storepb.MixRecord) error {
		record.Name, record.RepeatedMix = cmp.Or(
			record.GetName(),
			request.Name,
		), cmp.Or(
			record.GetRepeatedMix(),
			request.RepeatedMix,
		)
		return nil
	})
	return mix, errors.Join(err, r.store.Sync())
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

func areOwnStylesEqual(first, second []*apiv1.StudioWeight) bool {
	return slices.EqualFunc(first, second, func(first, second *apiv1.StudioWeight) bool { return proto.Equal(first, second) })
}

// registerRequest returns the mix of a local request. Of any other, it stores the part that the coordinator does not.
func (r *Runner) registerRequest(request Request) (*apiv1.Mix, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id, isLocal := request.Mix.GetId(), len(request.Mix.GetCohort()) == 1
	number, findErr := r.store.FindMix(id)
	existing, err := r.store.GetMix(number)
	existingSpec := existing.GetMix().GetSpec()
	switch {
	case findErr != nil || err != nil:
		return nil, errors.Join(findErr, err)
	case existing != nil && (!areOwnStylesEqual(existing.GetOwnStyles(), request.OwnStyles) ||
		((isLocal || IsLocal(existingSpec)) && !proto.Equal(existingSpec.GetRequest(), request.Mix))):
		return nil, apiv1.NewRefusal(
			apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED,
			"mix ID %q belongs to another request; choose another ID",
			id,
		)
	case isLocal && existing != nil:
		return existing.GetMix(), nil
	case isLocal:
		return r.createLocalMix(request)
	case areOwnStylesEqual(r.ownStyles.Mixes[id], request.OwnStyles):
		return nil, nil
	}
	next := ownStylesFile{FormatVersion: ownStylesFormatVersion, Mixes: maps.Clone(r.ownStyles.Mixes)}
	next.Mixes[id] = request.OwnStyles
	if err := jsonfile.WriteFile(r.getOwnStylesPath(), next); err != nil {
		return nil, err
	}
	r.ownStyles = next
	return nil, nil
}

// createLocalMix requires the mutex.
func (r *Runner) createLocalMix(request Request) (*apiv1.Mix, error) {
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
	defer mix.reconcileWork()
	return record.GetMix(), r.saveRecord(record)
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
			if err := r.endLocally(mix, apiv1.MixState_MIX_STATE_CANCELLED, "cancelled by the requester"); err != nil {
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
