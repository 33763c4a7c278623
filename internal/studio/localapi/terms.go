package localapi

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// watchHeldStyles passes each of the studio's own mixes, stored or new, to the tracker of withdrawals.
func (s *Server) watchHeldStyles(ctx context.Context) error {
	watchRecord := func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); record != nil && s.isRequester(spec) && !record.GetIsDeleted() {
			s.withdrawals.WatchMix(spec)
		}
		return nil
	}
	watcher := s.mixes.WatchMixes(0)
	defer watcher.Close()
	_ = s.store.VisitMixes(watchRecord) // The store reports its damage, and an unreadable mix does not draw.
	for {
		numbers, err := watcher.WaitForChanges(ctx)
		if err != nil {
			return err
		}
		for _, number := range numbers {
			record, _ := s.store.GetMix(number)
			_ = watchRecord(record)
		}
	}
}

// listWithdrawnStyles returns the labels of the styles that one of the studio's own mixes may no longer draw.
func (s *Server) listWithdrawnStyles(spec *apiv1.MixSpec) (labels []string) {
	for index, share := range spec.GetRequest().GetCohort() {
		if s.isRequester(spec) && s.withdrawals.HasEnded(spec, index) {
			labels = append(labels, apiv1.FormatLabel(share))
		}
	}
	return labels
}

// limitDefaultBlend returns info with the shares that a sketch has under the terms of spec. It does not modify info.
func limitDefaultBlend(info *apiv1.GeneratorInfo, spec *apiv1.MixSpec, withdrawnLabels []string) *apiv1.GeneratorInfo {
	if info == nil || len(spec.GetMemberTerms()) == 0 {
		return info
	}
	shares := drawing.NewGenerator(nil, spec, info).WithoutStyles(withdrawnLabels...).ComputeShares(nil)
	info = proto.CloneOf(info)
	for _, style := range info.GetStyles() {
		style.Weight = shares[apiv1.FormatLabel(style)]
	}
	return info
}

// limitWeights gives the first style, which is the studio's own, what exceeds the partners' terms. Those of existing, if it is not
// nil, replace the present ones, so that a repeated request has the same weights.
func (s *Server) limitWeights(catalog *partnerCache, plan *apiv1.MixPlan, existing *apiv1.MixSpec) {
	weights, requested := plan.GetWeights(), proto.CloneOf(plan).GetWeights()
	for _, entry := range weights {
		terms := catalog.findPublishedStyle(entry).GetTerms()
		if existing != nil {
			terms = existing.GetTerms(existing.FindMember(entry.GetStudio()))
		}
		if excess := entry.GetWeight() - terms.GetMaxShare(); excess > 0 && entry.GetStudio() != s.studio {
			entry.Weight, weights[0].Weight = terms.GetMaxShare(), weights[0].GetWeight()+excess
			if excess > apiv1.ShareTolerance {
				plan.RequestedWeights = requested
			}
		}
	}
}

// explainTerms returns "" for a mix without terms.
func (s *Server) explainTerms(view *apiv1.LocalMix) string {
	var sentences []string
	for index, style := range view.GetStyles() {
		switch label := apiv1.FormatLabel(style); {
		case style.GetTerms().IsEmpty() || !view.GetMix().GetStatus().GetMembers()[index].IsActive():
		case style.GetIsWithdrawn() && style.GetStudio() == s.studio:
			sentences = append(sentences, fmt.Sprintf("Its use of %s has ended with the withdrawal.", label))
		case style.GetIsWithdrawn():
			sentences = append(sentences, fmt.Sprintf("It does not draw %s, which is no longer shared with this studio, or was last checked 7 days ago.", label))
		default:
			sentences = append(sentences, fmt.Sprintf("Terms of %s: %s.", label, style.GetTerms().Describe()))
			if style.GetRequestedWeight() > style.GetWeight()+apiv1.ShareTolerance {
				sentences = append(sentences, fmt.Sprintf("They have lowered its share from %.3g%%.", 100*style.GetRequestedWeight()))
			}
		}
	}
	return strings.Join(sentences, " ")
}
