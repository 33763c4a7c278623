package localapi

import (
	"context"
	"fmt"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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

// explainTerms returns "" for a mix without terms.
func explainTerms(view *apiv1.LocalMix) string {
	var sentences []string
	for index, style := range view.GetStyles() {
		switch label := apiv1.FormatLabel(style); {
		case style.GetTerms().IsEmpty() || !view.GetMix().GetStatus().GetMembers()[index].IsActive():
		case style.GetIsWithdrawn():
			sentences = append(sentences, fmt.Sprintf("It does not draw %s, which is no longer shared with this studio.", label))
		default:
			sentences = append(sentences, fmt.Sprintf("Terms of %s: %s.", label, style.GetTerms().Describe()))
		}
	}
	return strings.Join(sentences, " ")
}
