package policy

// This file orders the records that tell the coordinator nothing new, without committing them. See policypb.Insertion.

import (
	"bytes"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// buildInsertion returns the record that orders inserted after the log of point.
func buildInsertion(point *apiv1.CommitPoint, inserted ...*policypb.Record) *policypb.Record {
	insertion := &policypb.Insertion{LogLength: point.GetLog().CountIDs(), Generation: point.GetGeneration()}
	if ids := point.GetLog().GetIds(); len(ids) > 0 {
		insertion.LastId = ids[len(ids)-1]
	}
	for _, record := range inserted {
		insertion.Ids = append(insertion.Ids, record.GetId())
	}
	return &policypb.Record{Kind: policypb.Kind_KIND_LOCAL, Insertion: insertion}
}

// BuildVetoInsertion returns the insertion of a veto whose drop the coordinator has confirmed, or nil if that veto must be committed. Another
// home learns of the drop from the mix, and would be stale after the commit.
func (p *Policy) BuildVetoInsertion(veto *policypb.Record) *policypb.Record {
	if p.Point.GetToken() == 0 || len(veto.GetWithdrawnStyles()) > 0 {
		return nil
	}
	return buildInsertion(p.Point, veto)
}

// listOrderedIDs returns the IDs of the commit point, with those of the insertions whose position it still has.
func (i Input) listOrderedIDs(isCommitted map[uint64]bool) []uint64 {
	ids, omittedCount := i.Point.GetLog().GetIds(), i.Point.GetLog().GetOmittedCount()
	insertedByIndex := map[int][]uint64{}
	for _, record := range selectRecords(i.Records, func(record *policypb.Record) bool { return record.GetInsertion() != nil }) {
		insertion := record.GetInsertion()
		index := int(max(insertion.GetLogLength(), omittedCount) - omittedCount)
		isRestored := insertion.GetGeneration() != i.Point.GetGeneration()
		if index > len(ids) || (isRestored && (index == 0 || ids[index-1] != insertion.GetLastId())) {
			continue
		}
		for _, id := range insertion.GetIds() {
			if inserted := i.Records[id]; !isCommitted[id] && inserted != nil && (!isRestored || inserted.GetKind() != policypb.Kind_KIND_WIDENING) {
				insertedByIndex[index] = append(insertedByIndex[index], id)
			}
		}
	}
	ordered := append(make([]uint64, 0, len(ids)), insertedByIndex[0]...)
	for index, id := range ids {
		ordered = append(append(ordered, id), insertedByIndex[index+1]...)
	}
	return ordered
}

// isRepeatedScan reports whether record only adds or deletes pairs, and thereby gives the styles of after the pairs that the studio last
// shared. Any other scan is committed, because it may have a hold or a private pair that the complete home must not overlook.
func (p *Policy) isRepeatedScan(record *policypb.Record, before, after *membership.State) bool {
	remainder := &policypb.Record{
		Id: record.GetId(), Kind: record.GetKind(), Order: record.GetOrder(), UnixMs: record.GetUnixMs(), Summary: record.GetSummary(),
		Membership: record.GetMembership(), WithdrawnStyles: record.GetWithdrawnStyles(), ScanDigest: record.GetScanDigest(),
		ScanConditions: record.GetScanConditions(),
	}
	change := record.GetMembership()
	if !proto.Equal(remainder, record) || change == nil || change.HoldsAdditions != nil {
		return false
	}
	digests := p.Point.GetLog().GetDigests().GetStyles()
	isShared := func(style string) bool {
		return !IsPrivate(p.Sharing, style) && bytes.Equal(computeStyleDigest(after, style).GetPairs(), findStyleDigest(digests, style))
	}
	for _, style := range record.GetWithdrawnStyles() {
		if !isShared(style) || before.ComputeDigest(style) == after.ComputeDigest(style) {
			return false
		}
	}
	isNew := func(style *membershippb.Style) bool { return style.GetIsEnded() || !isShared(style.GetName()) }
	return !slices.ContainsFunc(change.GetStyles(), isNew) && !slices.ContainsFunc(change.GetAssignments(), func(assignment *membershippb.Assignment) bool {
		style := assignment.GetStyleId()[:max(0, strings.LastIndex(assignment.GetStyleId(), "#"))]
		if assignment.GetStatus() == membershippb.Status_STATUS_WAITING && before.ComputeDigest(style) == after.ComputeDigest(style) {
			return IsPrivate(p.Sharing, style) // A new pair waits for its decoding, and so precedes its admission.
		}
		return assignment.GetStatus() == membershippb.Status_STATUS_HELD || !isShared(style)
	})
}

// BuildScanInsertion returns the insertion of the uncommitted records, or nil unless they only repeat scans of a home that is more complete.
func (p *Policy) BuildScanInsertion() *policypb.Record {
	if p.IsCurrent() || p.IsConfirmed() || p.Point.GetToken() == 0 || !p.Point.GetIsReported() ||
		slices.ContainsFunc(p.uncommitted, func(record *policypb.Record) bool {
			return !p.isRepeatedScan(record, p.committed.membership, p.Membership)
		}) {
		return nil
	}
	return buildInsertion(p.Point, p.uncommitted...)
}

// BuildAdmissionInsertion is BuildScanInsertion for a widening that CheckWidening has accepted.
func (p *Policy) BuildAdmissionInsertion(widening *policypb.Record) *policypb.Record {
	if p.IsCurrent() || p.Point.GetToken() == 0 || !p.isRepeatedScan(widening, p.Membership, p.deriveWidened(widening).Membership) {
		return nil
	}
	return buildInsertion(p.Point, widening)
}
