package mixes

import (
	"cmp"
	"context"
	"errors"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// Request is a designer's request for a mix. The fields other than Mix are as in MixRecord.
type Request struct {
	Mix         *apiv1.MixRequest
	Name        string
	OwnStyles   []*apiv1.StudioWeight
	RepeatedMix uint64
}

// CreateMix requests a mix and records it durably. It is idempotent for a given ID.
func (r *Runner) CreateMix(ctx context.Context, request Request) (*apiv1.Mix, error) {
	if len(request.OwnStyles) > 0 {
		return nil, apiv1.NewInvalidRequest("the mix has %d styles of this studio, expected 1", len(request.OwnStyles))
	}
	mix, err := r.client.CreateMix(ctx, request.Mix)
	if err == nil {
		err = r.RecordResponse(mix)
	}
	if err != nil {
		return nil, err
	}
	err = r.UpdateRecord(mix.GetSpec().GetNumber(), func(record *storepb.MixRecord) error {
		record.Name, record.RepeatedMix = cmp.Or(record.GetName(), request.Name), request.RepeatedMix
		return nil
	})
	return mix, errors.Join(err, r.store.Sync())
}

// ListStyles returns the requested blend of a mix.
func ListStyles(record *storepb.MixRecord) (styles []*apiv1.MixStyle) {
	for i, share := range record.GetMix().GetSpec().GetRequest().GetCohort() {
		styles = append(styles, &apiv1.MixStyle{
			Studio: share.GetStudio(), Style: share.GetStyle(), Weight: float64(share.GetWeightPpm()) / 1e6,
			Revision: record.GetMix().GetStatus().GetMembers()[i].GetStyleRevision(),
		})
	}
	return styles
}
