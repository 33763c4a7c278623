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

// listReportedHolders returns the sorted requesters of the reported deliveries, except those of named.
func (s *Server) listReportedHolders(named []string) (requesters []string, err error) {
	deliveries, err := s.mixes.ListReportedDeliveries(func(*storepb.StyleRevision) bool { return true })
	for _, delivery := range deliveries {
		if !slices.Contains(named, delivery.GetRequester()) {
			requesters = append(requesters, delivery.GetRequester())
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(requesters))), err
}

// addHolderTerms adds the terms of a mix that holder.MixCount does not count yet.
func addHolderTerms(holder *apiv1.StyleHolder, terms *apiv1.Terms, hasUseEnded bool) {
	switch present := holder.GetTerms(); {
	case holder.GetMixCount() == 0 || holder.GetHasUseEnded() && !hasUseEnded:
		holder.Terms, holder.HasUseEnded = terms, hasUseEnded
	case hasUseEnded:
	case present.IsEmpty() || terms.IsEmpty():
		holder.Terms = nil
	default:
		holder.Terms = &apiv1.Terms{ForbidsExport: true, EndsWithWithdrawal: present.GetEndsWithWithdrawal() && terms.GetEndsWithWithdrawal()}
		if present.GetMaxSharePercent() > 0 && terms.GetMaxSharePercent() > 0 {
			holder.Terms.MaxSharePercent = max(present.GetMaxSharePercent(), terms.GetMaxSharePercent())
		}
	}
}

// hasOwnStyleUseEnded reports whether a withdrawal that the coordinator has confirmed ends the use of this studio's style in another
// studio's mix.
func (s *Server) hasOwnStyleUseEnded(spec *apiv1.MixSpec) bool {
	index, current := spec.FindMember(s.studio), s.decisions.GetPolicy()
	if !spec.GetTerms(index).GetEndsWithWithdrawal() || current.Point == nil {
		return false
	}
	style := spec.GetRequest().GetCohort()[index].GetStyle()
	return !current.Point.GetSharing().FindStyle(style).IsSharedWith(spec.GetRequester())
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
