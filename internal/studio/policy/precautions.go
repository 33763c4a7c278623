package policy

// This file lets a stale home keep the restrictions that it has missed and that the consent does not show. The commit point's digests
// have references: entries with a reserved name, which no style can have, and with the IDs of the records that hold such a restriction.
// A home that lacks one of those records stores a precaution, which ends when the record arrives.

import (
	"encoding/binary"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

const (
	holdReference = "#holds-additions"
	// These references name the records that forbid offline use: of all styles, of secret ones, and of those that the digests list.
	allStylesReference, secretStylesReference, listedStylesReference = "#online-only", "#online-only-secret", "#online-only-listed"
	// overflowReference replaces all three and the list of online-only styles.
	overflowReference = "#online-only-overflow"
	idBytes           = 8
)

func newReference(name string, ids ...uint64) *apiv1.StyleDigest {
	reference := &apiv1.StyleDigest{Style: name}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if id != unknownID {
			reference.Pairs = binary.BigEndian.AppendUint64(reference.Pairs, id)
		}
	}
	return reference
}

// getHoldRecordID returns unknownID unless new pairs need a release.
func (p *Policy) getHoldRecordID() uint64 {
	if !p.Membership.HoldsAdditions() {
		return unknownID
	}
	return p.holdRecordID
}

func (p *Policy) findLastOfflineRestrictionID() uint64 {
	for _, record := range slices.Backward(p.applied) {
		if forbidsOfflineUse(record) {
			return record.GetId()
		}
	}
	return unknownID
}

func (p *Policy) listReferences() []*apiv1.StyleDigest {
	var allStylesID uint64
	if forbidsOfflineUse(p.offlineUse.forAllStyles) {
		allStylesID = p.offlineUse.forAllStyles.GetId()
	}
	var secretIDs, listedIDs []uint64
	for _, record := range p.offlineUse.forUnknownStyles {
		secretIDs = append(secretIDs, record.GetId())
	}
	for style, record := range p.offlineUse.byStyle {
		if forbidsOfflineUse(record) && p.isSecret(style) {
			secretIDs = append(secretIDs, record.GetId())
		} else if forbidsOfflineUse(record) {
			listedIDs = append(listedIDs, record.GetId())
		}
	}
	return slices.DeleteFunc([]*apiv1.StyleDigest{
		newReference(holdReference, p.getHoldRecordID()), newReference(allStylesReference, allStylesID),
		newReference(secretStylesReference, secretIDs...), newReference(listedStylesReference, listedIDs...),
	}, func(reference *apiv1.StyleDigest) bool { return len(reference.GetPairs()) == 0 })
}

// listMissedReferences returns the IDs of a reference for which the home has neither the record nor a precaution.
func (p *Policy) listMissedReferences(name string) (missed []uint64) {
	for encoded := findStyleDigest(p.Point.GetLog().GetDigests().GetStyles(), name); len(encoded) >= idBytes; encoded = encoded[idBytes:] {
		id := binary.BigEndian.Uint64(encoded)
		isPrecaution := func(record *policypb.Record) bool { // That of a single style awaits every missing record.
			return slices.Contains(record.GetAwaitedIds(), id) && len(record.GetWithdrawnStyles()) == 0
		}
		if p.Records[id] == nil && !slices.ContainsFunc(p.applied, isPrecaution) {
			missed = append(missed, id)
		}
	}
	return missed
}

func (p *Policy) isObsoletePrecaution(record *policypb.Record) bool {
	return len(record.GetAwaitedIds()) > 0 && !slices.ContainsFunc(record.GetAwaitedIds(), p.LacksRecord)
}

// BuildHold returns the record that decides whether every new pair of a shared style needs a release.
func BuildHold(isHeld bool) *policypb.Record {
	record := &policypb.Record{Summary: "required a release for new pairs", Membership: &membershippb.Change{HoldsAdditions: &isHeld}}
	if !isHeld {
		record.Summary = "allowed new pairs without a release"
	}
	return record
}

// listPrecautions returns the precautions that the home lacks. They outlast the owner's confirmation of its styles.
func (p *Policy) listPrecautions() (precautions []*policypb.Record) {
	addPrecaution := func(record *policypb.Record, awaitedIDs []uint64) {
		if record.AwaitedIds = awaitedIDs; len(awaitedIDs) > 0 {
			record.Summary += ", until this home has the decisions that it lacks"
			precautions = append(precautions, record)
		}
	}
	forbidOfflineUse := func(subject string, decision *policypb.OfflineUseDecision) *policypb.Record {
		return &policypb.Record{OfflineUse: decision, Summary: "forbade the use of " + subject + " while the agent is off"}
	}
	addPrecaution(BuildHold(true), p.listMissedReferences(holdReference))
	addPrecaution(forbidOfflineUse("all styles", &policypb.OfflineUseDecision{KeepsRestrictions: true}), p.listMissedReferences(allStylesReference))
	onlineOnlyStyles := p.Point.GetLog().GetDigests().GetOnlineOnlyStyles()
	addPrecaution(forbidOfflineUse("the styles that are private now", &policypb.OfflineUseDecision{
		ReplacesUnknownStyles: true,
		ExemptStyles:          slices.DeleteFunc(ListStyleNames(p.Point.GetSharing()), func(style string) bool { return slices.Contains(onlineOnlyStyles, style) }),
	}), p.listMissedReferences(secretStylesReference))
	addPrecaution(forbidOfflineUse("each style", &policypb.OfflineUseDecision{ReplacesUnknownStyles: true}), p.listMissedReferences(overflowReference))
	// The list also has the styles that only a decision on all styles restricts, which an allowance for all styles must be able to end.
	lacksSingle, lacksAll := len(p.listMissedReferences(listedStylesReference)) > 0, len(p.listMissedReferences(allStylesReference)) > 0
	for _, style := range onlineOnlyStyles {
		isForbidden := forbidsOfflineUse(p.offlineUse.byStyle[style]) || (!lacksSingle && (lacksAll || forbidsOfflineUse(p.offlineUse.findRecord(style))))
		if !p.IsCurrent() && !isForbidden {
			addPrecaution(p.BuildOfflineUse(&style, false), p.staleness.missingIDs)
		}
	}
	return precautions
}
