package mixes

import (
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// undividedShare is the MixRequest.sealed_own_styles of a request with one own style.
const undividedShare = "\x00"

// These tables hold MixRecord.own_styles for the requests of earlier releases that have no sealed_own_styles, by mix ID and by
// formatRequestKey. Only a migration writes them.
var (
	OwnStylesByIDTable      = records.NewTable[[]*apiv1.StudioWeight]("migrated_own_styles_by_id")
	OwnStylesByRequestTable = records.NewTable[[]*apiv1.StudioWeight]("migrated_own_styles_by_request")
)

// formatRequestKey distinguishes the requests that compete for one ID.
func formatRequestKey(request *apiv1.MixRequest) string {
	key := fmt.Sprintf("%s %s %q", request.GetId(), request.GetModel(), request.GetDesigner())
	for _, share := range request.GetCohort() {
		key += fmt.Sprintf(" %s/%s=%d", share.GetStudio(), share.GetStyle(), share.GetWeightPpm())
	}
	return key
}

// findOwnStyles returns MixRecord.own_styles of a mix that this studio has requested.
func (k *recordKeeper) findOwnStyles(spec *apiv1.MixSpec) []*apiv1.StudioWeight {
	request := spec.GetRequest()
	stored, isStored, _ := OwnStylesByRequestTable.Get(k.config.Records, formatRequestKey(request))
	switch {
	case string(request.GetSealedOwnStyles()) == undividedShare:
		return nil
	case len(request.GetSealedOwnStyles()) > 0:
		return k.config.Keyring.OpenOwnStyles(spec)
	case isStored && (len(stored) == 0 || spec.GetFeatureLevel() < 3):
		return stored
	}
	stored, _, _ = OwnStylesByIDTable.Get(k.config.Records, request.GetId())
	return stored
}

// isBlendUnverified reports whether a mix that this studio has requested, and that has no record, may have own styles that
// findOwnStyles lacks. The table may be that of an older backup, so a missing entry proves nothing. Only a sealed mix of a built-in
// model can have several.
func (k *recordKeeper) isBlendUnverified(spec *apiv1.MixSpec) bool {
	request := spec.GetRequest()
	_, isStored, _ := OwnStylesByRequestTable.Get(k.config.Records, formatRequestKey(request))
	return spec.IsSealed() && k.config.Compute.GetImageSize(request.GetModel()) > 0 && len(request.GetSealedOwnStyles()) == 0 &&
		(!isStored || spec.GetFeatureLevel() >= 3) && len(k.findOwnStyles(spec)) == 0
}

// IsBlendLost reports whether the requester's share is divided among styles that its agent cannot decrypt.
func IsBlendLost(record *storepb.MixRecord) bool {
	return len(record.GetMix().GetSpec().GetRequest().GetSealedOwnStyles()) > len(undividedShare) && len(record.GetOwnStyles()) == 0
}
