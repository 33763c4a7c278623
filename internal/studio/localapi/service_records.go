package localapi

// This file holds the owner's records: who has used the studio's pairs, and the ledger.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// ledgerBatchSize gives messages of about 100 KB.
const ledgerBatchSize = 1024

func (s *agentService) ListUses(
	ctx context.Context, request *connect.Request[apiv1.ListUsesRequest],
) (*connect.Response[apiv1.ListUsesResponse], error) {
	if err := waitForScan(ctx, s.compute.Styles.WaitForFirstScan); err != nil { // A style may await its first import.
		return nil, err
	}
	var style *string
	if request.Msg.Style != nil {
		name, err := s.resolveRecordedStyle(ctx, request.Msg.GetStyle())
		if err != nil {
			return nil, err
		}
		style = &name
	}
	successors, err := s.compute.Styles.FindExpectedSuccessors(ctx, style)
	if err != nil {
		return nil, err
	}
	isSelected, err := s.newRevisionFilter(ctx, request.Msg.GetPaths(), style, successors)
	if err != nil {
		return nil, err
	}
	response, holders := &apiv1.ListUsesResponse{}, map[[2]string]*apiv1.StyleHolder{}
	styleNames, uncertainRevisions := s.listStyleNames(), s.compute.Styles.ListUncertainRevisions()
	isUncertain := func(used *storepb.StyleRevision) bool {
		candidates := uncertainRevisions[used.GetStyle()]
		return slices.Contains(candidates, used.GetRevision()) || (used.GetRevision() == 0 && len(candidates) > 0)
	}
	err = s.store.VisitMixes(func(record *storepb.MixRecord) error {
		revisions := s.listUsedRevisions(record, styleNames)
		isUploaded := slices.ContainsFunc(removeGeneratorRevisions(slices.Clone(revisions), record), isSelected)
		if slices.ContainsFunc(revisions, isSelected) {
			if limit := int(request.Msg.GetLimit()); limit == 0 || len(response.Mixes) < limit {
				view := s.buildView(getCaller(ctx), record)
				if response.Mixes = append(response.Mixes, view); !isUploaded {
					view.Disclosure = apiv1.Disclosure_DISCLOSURE_NOTHING
				}
			}
		} else if slices.ContainsFunc(revisions, isUncertain) {
			response.UncertainMixNumbers = append(response.UncertainMixNumbers, record.GetMix().GetSpec().GetNumber())
		}
		if isUploaded {
			s.addHolders(holders, record, successors)
		}
		return nil
	})
	s.addCurrentUsage(ctx, response.GetMixes())
	var named []string
	if style != nil || len(request.Msg.GetPaths()) > 0 { // Otherwise, a holder of one style may have a lost mix of another.
		named = appendHeadHolders(nil, holders)
	}
	if err == nil {
		response.UnrecordedHolders, err = s.listUnrecordedHolders(style, successors, named)
	}
	if err == nil {
		response.ReportedDeliveries, err = s.mixes.ListReportedDeliveries(isSelected)
	}
	if err == nil {
		response.ReportedReuses, err = s.mixes.ListReportedReuses(isSelected)
		response.ReportedReuses = removeShownReuses(response.GetReportedReuses(), response.GetMixes())
	}
	response.Holders = slices.SortedFunc(maps.Values(holders), func(first, second *apiv1.StyleHolder) int {
		return cmp.Or(strings.Compare(first.GetStudio(), second.GetStudio()), strings.Compare(first.GetStyle(), second.GetStyle()))
	})
	return buildResponse(response, err)
}

// newRevisionFilter selects the revisions with pairs at paths and in style, which may be nil. An unknown revision may hold any
// pair of its style.
func (s *Server) newRevisionFilter(
	ctx context.Context, paths []string, style *string, successors styles.Successors,
) (func(*storepb.StyleRevision) bool, error) {
	var revisions map[string][]uint64
	if len(paths) > 0 {
		var err error
		if revisions, err = s.compute.Styles.ListRevisionsWithPairs(ctx, paths); err != nil {
			return nil, err
		}
	}
	return func(used *storepb.StyleRevision) bool {
		candidates := revisions[used.GetStyle()]
		hasPair := revisions == nil || slices.Contains(candidates, used.GetRevision()) ||
			(used.GetRevision() == 0 && (len(candidates) > 0 || used.GetStyle() == ""))
		return hasPair && (style == nil || used.GetStyle() == *style ||
			slices.Contains(successors.ListStyles(used.GetStyle(), used.GetRevision()), *style))
	}, nil
}

// resolveRecordedStyle extends resolveStyle to the removed styles that a style history or a mix record names.
func (s *Server) resolveRecordedStyle(ctx context.Context, name string) (string, error) {
	if name == "" || slices.Contains(s.listStyleNames(), name) {
		return name, nil
	}
	recordedNames := s.compute.Styles.FindSuccessors().ListSourceStyles()
	err := s.store.VisitMixes(func(record *storepb.MixRecord) error {
		for _, used := range s.listUsedRevisions(record, nil) {
			recordedNames = append(recordedNames, used.GetStyle())
		}
		return nil
	})
	if err != nil {
		return "", err
	}
	return s.resolveStyle(ctx, name, recordedNames...)
}

// hasUnknownPairs reports whether the mix has trained on revisions that its record may not name, because the record predates
// revisions, was rebuilt from the coordinator or was rolled back. It also covers a named revision that the
// style's history has lost.
func (s *Server) hasUnknownPairs(record *storepb.MixRecord) bool {
	revisions, lastRevision := s.listRecordedRevisions(record), s.getOwnMember(record.GetMix()).GetStyleRevision()
	isLast := func(used *storepb.StyleRevision) bool { return used.GetRevision() == lastRevision }
	isLost := func(used *storepb.StyleRevision) bool {
		return !s.compute.Styles.HasRevision(used.GetStyle(), used.GetRevision())
	}
	return record.GetHasUnrecordedUploads() || slices.ContainsFunc(revisions, isLost) ||
		(lastRevision != 0 && !slices.ContainsFunc(revisions, isLast)) ||
		(len(revisions) == 0 && (s.measureDisclosure(record) > apiv1.Disclosure_DISCLOSURE_NOTHING || record.GetGenerator() != nil))
}

func (s *Server) listRecordedRevisions(record *storepb.MixRecord) []*storepb.StyleRevision {
	isForeign := func(used *storepb.StyleRevision) bool { return cmp.Or(used.GetStudio(), s.studio) != s.studio }
	return slices.DeleteFunc(slices.Clone(record.GetUsedRevisions()), isForeign)
}

// listUsedRevisions returns the revisions of the studio's styles on which a mix may have trained. If some are unknown, it adds
// revision 0 of every style, because the training of the mix's own may have started from any other.
func (s *Server) listUsedRevisions(record *storepb.MixRecord, styleNames []string) []*storepb.StyleRevision {
	revisions := s.listRecordedRevisions(record)
	if s.hasUnknownPairs(record) {
		for _, style := range slices.Concat([]string{"", mixes.GetMemberShare(record, s.studio).GetStyle()}, styleNames) {
			revisions = append(revisions, &storepb.StyleRevision{Style: style})
		}
	}
	return revisions
}

// removeGeneratorRevisions deletes from revisions those of record that shaped only its generator, which stays in the studio.
func removeGeneratorRevisions(revisions []*storepb.StyleRevision, record *storepb.MixRecord) []*storepb.StyleRevision {
	uploadedCount := int(record.GetUploadedRevisionCount())
	return slices.DeleteFunc(revisions, func(used *storepb.StyleRevision) bool {
		return uploadedCount > 0 && slices.Index(record.GetUsedRevisions(), used) >= uploadedCount
	})
}

// addHolders counts a mix under each style that now has pairs with which the studio took part.
func (s *Server) addHolders(holders map[[2]string]*apiv1.StyleHolder, record *storepb.MixRecord, successors styles.Successors) {
	var names []string
	ownStyle := mixes.GetMemberShare(record, s.studio).GetStyle()
	for _, used := range s.listUsedRevisions(record, nil) {
		if used.GetStyle() == ownStyle {
			names = append(names, successors.ListStyles(ownStyle, used.GetRevision())...)
		}
	}
	if len(names) == 0 {
		names = append(names, ownStyle)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		s.addStyleHolders(holders, record, name)
	}
}

// addStyleHolders counts a mix for its other members, unless they received more in another. Only the requester receives a head.
// A dropped member counts too, because it still receives the mix's versions. In a mix of deposits, only the requester receives any.
func (s *Server) addStyleHolders(holders map[[2]string]*apiv1.StyleHolder, record *storepb.MixRecord, style string) {
	spec, disclosure := record.GetMix().GetSpec(), s.measureDisclosure(record)
	sentUnixMs := cmp.Or(record.GetMix().GetStatus().GetEndedUnixMs(), spec.GetCreatedUnixMs())
	if record.GetDisclosure() >= disclosure {
		sentUnixMs = cmp.Or(record.GetDisclosureUnixMs(), sentUnixMs)
	}
	for _, share := range spec.GetRequest().GetCohort() {
		key := [2]string{share.GetStudio(), style}
		if share.GetStudio() != s.studio && disclosure > max(holders[key].GetDisclosure(), apiv1.Disclosure_DISCLOSURE_NOTHING) {
			holders[key] = &apiv1.StyleHolder{Studio: key[0], Style: key[1], Disclosure: disclosure}
		}
		if holder := holders[key]; holder.GetDisclosure() == disclosure {
			if disclosure == apiv1.Disclosure_DISCLOSURE_STYLE {
				addHolderTerms(holder, spec.GetTerms(spec.FindMember(s.studio)), s.hasOwnStyleUseEnded(spec))
			}
			holder.MixCount, holder.LatestUnixMs = holder.GetMixCount()+1, max(holder.GetLatestUnixMs(), sentUnixMs)
		}
		if spec.UsesDeposits() {
			break
		}
		disclosure = min(disclosure, apiv1.Disclosure_DISCLOSURE_DELTAS)
	}
}

func (s *agentService) ReadLedger(
	_ context.Context, request *connect.Request[apiv1.ReadLedgerRequest], stream *connect.ServerStream[apiv1.ReadLedgerResponse],
) error {
	if err := s.config.Ledger.Flush(time.Now()); err != nil {
		return err
	}
	batch := &apiv1.ReadLedgerResponse{}
	err := s.store.VisitLedger(request.Msg.GetSinceUnixMs(), func(entry *apiv1.LedgerEntry) error {
		if batch.Entries = append(batch.Entries, entry); len(batch.Entries) < ledgerBatchSize {
			return nil
		}
		defer batch.Reset()
		return stream.Send(batch)
	})
	if err != nil {
		return err
	}
	return stream.Send(batch)
}
