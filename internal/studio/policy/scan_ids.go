package policy

// This file lets a home skip another home's automatic records of a data directory that it has scanned itself. Such a record has no
// information that the home lacks, so its absence does not make the home stale. The commit point lists only IDs, so the ID of such a
// record consists of a nonce and a checksum of that nonce and the scan's digest.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// scanChecksumBits gives a random ID a probability of 2^-36 to match one digest.
const scanChecksumBits = 36

// DeriveScanID returns the ID of an automatic record of the scan with scanDigest. It uses only the high bits of nonce.
func DeriveScanID(scanDigest []byte, nonce uint64) uint64 {
	nonce >>= scanChecksumBits
	checksum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, nonce), scanDigest...))
	return nonce<<scanChecksumBits | binary.BigEndian.Uint64(checksum[:])>>(64-scanChecksumBits)
}

func isScanID(id uint64, scanDigest []byte) bool {
	return len(scanDigest) > 0 && DeriveScanID(scanDigest, id) == id
}

// indexSkippedScans returns the scan digest of each skipped record, by that record's ID.
func indexSkippedScans(records map[uint64]*policypb.Record) map[uint64][]byte {
	digestsByID := map[uint64][]byte{}
	for _, record := range records {
		for _, id := range record.GetSkippedIds() {
			digestsByID[id] = record.GetScanDigest()
		}
	}
	return digestsByID
}

// LacksRecord reports whether the home neither has nor has skipped the record with id.
func (p *Policy) LacksRecord(id uint64) bool {
	return p.Records[id] == nil && p.skippedScans[id] == nil
}

// LacksRecords reports whether LacksRecord holds for a committed record, even if the owner has confirmed every style since.
func (p *Policy) LacksRecords() bool { return p.lacksRecords }

// changesPairs reports whether record outdates the digest of an earlier scan.
func changesPairs(record *policypb.Record) bool {
	return len(record.GetMembership().GetAssignments())+len(record.GetMembership().GetStyles()) > 0
}

// isAutomaticScan reports whether record is the result of a scan without an owner's command.
func isAutomaticScan(record *policypb.Record) bool {
	return isScanID(record.GetId(), record.GetScanDigest())
}

// BuildSkips returns the local records that skip the first missing ones. Those must be of the home's last scan before them in the log, and
// then of its latest scan, which has latestDigest, or else is the last recorded one. In any other order, the home's directory may be a
// lagging copy with a pair that the other home has since deleted.
func (p *Policy) BuildSkips(latestDigest []byte) (skips []*policypb.Record) {
	if p.IsCurrent() {
		return nil
	}
	missingIDs := p.staleness.missingIDs
	firstIndex := slices.Index(p.orderedIDs, missingIDs[0])
	if firstIndex < 0 {
		return nil
	}
	var precedingDigest []byte
	for _, id := range p.orderedIDs[:firstIndex] {
		if record := p.Records[id]; record == nil {
			precedingDigest = p.skippedScans[id]
		} else if changesPairs(record) {
			precedingDigest = record.GetScanDigest()
		}
	}
	for _, record := range slices.Backward(p.applied) {
		if !changesPairs(record) {
			continue
		} else if latestDigest == nil && !slices.Contains(p.orderedIDs[:firstIndex], record.GetId()) {
			latestDigest = record.GetScanDigest()
		}
		break
	}
	for _, digest := range [][]byte{precedingDigest, latestDigest} {
		skip := &policypb.Record{Kind: policypb.Kind_KIND_LOCAL, ScanDigest: digest}
		for ; len(missingIDs) > 0 && isScanID(missingIDs[0], digest); missingIDs = missingIDs[1:] {
			skip.SkippedIds = append(skip.SkippedIds, missingIDs[0])
		}
		if len(skip.GetSkippedIds()) > 0 {
			skips = append(skips, skip)
		}
	}
	return skips
}
