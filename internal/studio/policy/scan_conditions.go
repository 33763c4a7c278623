package policy

// This file lets a home skip another home's automatic record of a data directory that it has never scanned. The commit point's digests
// have a reference with the record's conditions: the items that it has removed, which the skipping home's directory must lack, and those
// that it has added, which that home must know and has therefore judged itself. The conditions are keyed hashes, so the coordinator
// learns only their number.

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

const (
	// scanReferencePrefix precedes the record's ID.
	scanReferencePrefix = "#scan-"
	// maxScanReferenceBytes bounds all such references of a commit point, which is about 4,000 conditions.
	maxScanReferenceBytes = apiv1.MaxDigestsBytes / 2
	conditionBytes        = 8
	// removalBit is set in the condition of a removed item.
	removalBit = 1
	// keyCheckItem gives the first condition. Under another key, the condition of every removed item would hold.
	keyCheckItem = "key"
	// verifiedScanDigest is the scan_digest of a record that skips by conditions. No scan has it.
	verifiedScanDigest = "conditions"
)

func hashItem(mac hash.Hash, item string) uint64 {
	mac.Reset()
	mac.Write([]byte(item))
	return binary.BigEndian.Uint64(mac.Sum(nil)) &^ removalBit
}

func formatScanReferenceName(id uint64) string { return fmt.Sprintf("%s%x", scanReferencePrefix, id) }

// BuildScanConditions returns the scan_conditions of record, or nil unless it is the automatic result of scan with a derived ID.
func (p *Policy) BuildScanConditions(key []byte, record *policypb.Record, scan *membership.Scan) []byte {
	if change := record.GetMembership(); !isAutomaticScan(record) || change == nil || change.HoldsAdditions != nil {
		return nil
	}
	removed, updated := p.Membership.ListChangedItems(record.GetMembership(), scan)
	if (len(removed)+len(updated))*conditionBytes > maxScanReferenceBytes {
		return nil
	}
	mac := hmac.New(sha256.New, key)
	var conditions []uint64
	for _, item := range removed {
		conditions = append(conditions, hashItem(mac, item)|removalBit)
	}
	for _, item := range updated {
		conditions = append(conditions, hashItem(mac, item))
	}
	slices.Sort(conditions)
	encoded := binary.BigEndian.AppendUint64(nil, hashItem(mac, keyCheckItem))
	for _, condition := range conditions {
		encoded = binary.BigEndian.AppendUint64(encoded, condition)
	}
	return encoded
}

// listScanReferences returns the references of the home's scans since the owner's last decision, newest first, and then the stored ones
// of the records that it lacks. A home that lacks that decision is stale in any case.
func (p *Policy) listScanReferences() (references []*apiv1.StyleDigest) {
	freeBytes := maxScanReferenceBytes
	addReference := func(reference *apiv1.StyleDigest) {
		if byteCount := reference.SizeVT(); byteCount <= freeBytes {
			references, freeBytes = append(references, reference), freeBytes-byteCount
		}
	}
	for _, record := range slices.Backward(p.applied) {
		if record.GetAuthor() != "" && record.GetKind() != policypb.Kind_KIND_LOCAL {
			break
		} else if len(record.GetScanConditions()) > 0 {
			addReference(&apiv1.StyleDigest{Style: formatScanReferenceName(record.GetId()), Pairs: record.GetScanConditions()})
		}
	}
	for _, stored := range p.Point.GetLog().GetDigests().GetStyles() {
		if encodedID, isReference := strings.CutPrefix(stored.GetStyle(), scanReferencePrefix); isReference {
			if id, err := strconv.ParseUint(encodedID, 16, 64); err == nil && p.LacksRecord(id) {
				addReference(stored)
			}
		}
	}
	return references
}

// BuildConditionalSkip returns the local record that skips the missing ones whose conditions hold, or nil. The home must have recorded
// the restriction of scan, which is its latest.
func (p *Policy) BuildConditionalSkip(key []byte, scan *membership.Scan) *policypb.Record {
	if p.IsCurrent() {
		return nil
	}
	mac, stored := hmac.New(sha256.New, key), p.Point.GetLog().GetDigests().GetStyles()
	keyCheck := binary.BigEndian.AppendUint64(nil, hashItem(mac, keyCheckItem))
	var index *itemIndex
	skip := &policypb.Record{Kind: policypb.Kind_KIND_LOCAL, ScanDigest: []byte(verifiedScanDigest)}
	for _, id := range p.staleness.missingIDs {
		conditions, hasSameKey := bytes.CutPrefix(findStyleDigest(stored, formatScanReferenceName(id)), keyCheck)
		if !hasSameKey || len(conditions)%conditionBytes != 0 {
			continue
		} else if index == nil {
			index = buildItemIndex(mac, p.Membership, scan)
		}
		if index.meetsConditions(conditions) {
			skip.SkippedIds = append(skip.SkippedIds, id)
		}
	}
	if len(skip.GetSkippedIds()) == 0 {
		return nil
	}
	return skip
}

// itemIndex has the hashes of the items that a home knows.
type itemIndex struct {
	isPresent      map[uint64]bool
	isScanComplete bool
}

func buildItemIndex(mac hash.Hash, state *membership.State, scan *membership.Scan) *itemIndex {
	scanned, isScanComplete := scan.IndexItems()
	index := &itemIndex{isPresent: map[uint64]bool{}, isScanComplete: isScanComplete}
	for item, status := range state.IndexItems() {
		index.isPresent[hashItem(mac, item)] = status != membershippb.Status_STATUS_UNSPECIFIED
	}
	for item := range scanned {
		index.isPresent[hashItem(mac, item)] = true
	}
	return index
}

func (i *itemIndex) meetsConditions(conditions []byte) bool {
	for encoded := range slices.Chunk(conditions, conditionBytes) {
		condition := binary.BigEndian.Uint64(encoded)
		isPresent, isKnown := i.isPresent[condition&^removalBit]
		if isRemoval := condition&removalBit != 0; (isRemoval && (isPresent || !i.isScanComplete)) || (!isRemoval && !isKnown) {
			return false
		}
	}
	return true
}
