package localapi

import (
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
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

// listUnrecordedHolders returns the holders of style, or of any style if it is nil, whose mixes both a restored coordinator and this
// agent have lost. It omits those of named.
func (s *Server) listUnrecordedHolders(style *string, successors styles.Successors, named []string) (unrecorded []string, err error) {
	reported, err := s.store.ListStyleHolders()
	for _, entry := range reported {
		fields := strings.Split(entry, "/") // See client.GetStyleHolders.
		if len(fields) == 3 {
			number, _ := strconv.ParseUint(fields[2], 10, 64)
			record, err := s.store.GetMix(number)
			if err != nil {
				return nil, err
			}
			if record != nil && s.measureDisclosure(record) == apiv1.Disclosure_DISCLOSURE_STYLE ||
				style != nil && !slices.Contains(successors.ListStyles(fields[1], 0), *style) {
				continue
			}
		}
		if !slices.Contains(named, fields[0]) {
			unrecorded = append(unrecorded, fields[0])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(unrecorded))), err
}
