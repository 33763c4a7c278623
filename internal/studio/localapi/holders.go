package localapi

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// addRecordedHolders adds the studios that have received a head according to this agent's records, which a restored coordinator
// may have forgotten.
func (s *Server) addRecordedHolders(studios []string) ([]string, error) {
	successors := s.compute.Styles.FindSuccessors()
	holders := map[[2]string]*apiv1.StyleHolder{}
	err := s.store.VisitMixes(func(record *storepb.MixRecord) error {
		s.addHolders(holders, record, successors)
		return nil
	})
	return appendHeadHolders(studios, holders), err
}

// appendHeadHolders returns the sorted union of studios and those of holders that have received a head.
func appendHeadHolders(studios []string, holders map[[2]string]*apiv1.StyleHolder) []string {
	for _, holder := range holders {
		if holder.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE {
			studios = append(studios, holder.GetStudio())
		}
	}
	slices.Sort(studios)
	return slices.Compact(studios)
}

// listUnrecordedHolders returns the holders that only the coordinator knows, because both it and this agent have lost their mixes.
// Any holder may have received a head in a lost mix, so only the heads in selected exclude a holder.
// Without a selection none does, because a holder of one style may hold another.
func (s *Server) listUnrecordedHolders(selected map[[2]string]*apiv1.StyleHolder, hasSelection bool) ([]string, error) {
	reported, err := s.store.ListStyleHolders()
	if len(reported) == 0 || err != nil {
		return nil, err
	}
	var recorded []string
	if hasSelection {
		recorded = appendHeadHolders(nil, selected)
	}
	return slices.DeleteFunc(reported, func(studio string) bool { return slices.Contains(recorded, studio) }), nil
}
