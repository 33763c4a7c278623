package mixes

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// ownStylesFormatVersion 2 adds Requests.
const ownStylesFormatVersion = 2

// undividedShare is the MixRequest.sealed_own_styles of a request with one own style.
const undividedShare = "\x00"

// ownStylesFile holds MixRecord.own_styles for the mixes whose requests have no sealed_own_styles. It is in the identity
// directory, because a lost generator is trained again from the coordinator's copy of the mix.
type ownStylesFile struct {
	FormatVersion int `json:"format_version"`
	// Mixes holds the requests of format version 1, by mix ID.
	Mixes map[string][]*apiv1.StudioWeight `json:"mixes"`
	// Requests has the keys of formatRequestKey. It serves a cluster below feature level 3.
	Requests map[string][]*apiv1.StudioWeight `json:"requests"`

	// unansweredRequests is not stored. It maps each *apiv1.MixRequest to its Request.RepeatedMix.
	unansweredRequests sync.Map
}

// formatRequestKey distinguishes the requests that compete for one ID.
func formatRequestKey(request *apiv1.MixRequest) string {
	key := fmt.Sprintf("%s %s %q", request.GetId(), request.GetModel(), request.GetDesigner())
	for _, share := range request.GetCohort() {
		key += fmt.Sprintf(" %s/%s=%d", share.GetStudio(), share.GetStyle(), share.GetWeightPpm())
	}
	return key
}

func (r *Runner) getOwnStylesPath() string {
	return filepath.Join(pki.GetIdentityDirectory(r.config.Home), "own-styles.json")
}

func (r *Runner) loadOwnStyles() error {
	if err := jsonfile.ReadAndMigrateFile(r.getOwnStylesPath(), ownStylesFormatVersion, &r.ownStyles); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// storeOwnStyles requires the mutex.
func (r *Runner) storeOwnStyles(request Request) error {
	key := formatRequestKey(request.Mix)
	stored, isStored := r.ownStyles.Requests[key]
	// An empty entry hides one of format version 1 that an abandoned request has left.
	if areOwnStylesEqual(stored, request.OwnStyles) && (isStored || len(r.ownStyles.Mixes[request.Mix.GetId()]) == 0) {
		return nil
	}
	requests := map[string][]*apiv1.StudioWeight{}
	maps.Copy(requests, r.ownStyles.Requests)
	requests[key] = request.OwnStyles
	err := jsonfile.WriteFile(r.getOwnStylesPath(),
		&ownStylesFile{FormatVersion: ownStylesFormatVersion, Mixes: r.ownStyles.Mixes, Requests: requests})
	if err == nil {
		r.ownStyles.Requests = requests
	}
	return err
}

// findOwnStyles returns MixRecord.own_styles of a mix that this studio has requested. The caller holds the mutex.
func (r *Runner) findOwnStyles(spec *apiv1.MixSpec) []*apiv1.StudioWeight {
	request := spec.GetRequest()
	stored, isStored := r.ownStyles.Requests[formatRequestKey(request)]
	switch {
	case string(request.GetSealedOwnStyles()) == undividedShare:
		return nil
	case len(request.GetSealedOwnStyles()) > 0:
		return r.config.Keyring.OpenOwnStyles(spec)
	case isStored && (len(stored) == 0 || spec.GetFeatureLevel() < 3):
		return stored
	}
	return r.ownStyles.Mixes[request.GetId()] // An earlier release has sent the request.
}

// isBlendUnverified reports whether a mix that this studio has requested, and that has no record, may have own styles that
// findOwnStyles lacks. The file may be that of an older backup, so a missing entry proves nothing. Only a sealed mix of a built-in
// model can have several. The caller holds the mutex.
func (r *Runner) isBlendUnverified(spec *apiv1.MixSpec) bool {
	request := spec.GetRequest()
	_, isStored := r.ownStyles.Requests[formatRequestKey(request)]
	return spec.IsSealed() && r.compute.GetImageSize(request.GetModel()) > 0 && len(request.GetSealedOwnStyles()) == 0 &&
		(!isStored || spec.GetFeatureLevel() >= 3) && len(r.findOwnStyles(spec)) == 0 &&
		!slices.Contains(r.ListUnansweredIDs(request.GetDesigner()), request.GetId())
}

// IsBlendLost reports whether the requester's share is divided among styles that its agent cannot decrypt.
func IsBlendLost(record *storepb.MixRecord) bool {
	return len(record.GetMix().GetSpec().GetRequest().GetSealedOwnStyles()) > len(undividedShare) && len(record.GetOwnStyles()) == 0
}

// waitForUsedIDs keeps request from replacing the stored own styles of a mix that a new store has not copied yet.
func (r *Runner) waitForUsedIDs(ctx context.Context, request Request) error {
	if len(request.Mix.GetCohort()) == 1 || len(request.OwnStyles)+len(r.ownStyles.Mixes[request.Mix.GetId()]) == 0 {
		return nil
	}
	if isCopied, err := r.store.HasCopiedHistory(); isCopied || err != nil {
		return err
	}
	return r.CopyMixList(ctx)
}
