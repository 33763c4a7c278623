package decisions

// This file stores what policy/scan_ids.go derives.

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// GenerateScanID returns the ID for an automatic record of the scan with scanDigest. Another home can skip that record if this one may
// be outdated. Otherwise the ID is random.
func (l *Log) GenerateScanID(scanDigest []byte) uint64 {
	current := l.GetPolicy()
	if !l.config.IsRestoredCopy && !current.LacksRecords() {
		return generateID()
	}
	for {
		id := policy.DeriveScanID(scanDigest, generateID())
		if id != 0 && current.Records[id] == nil && !slices.Contains(current.Point.GetLog().GetIds(), id) {
			return id
		}
	}
}

// SkipRepeatedScans follows the restriction of the scan with scanDigest. It does not call Config.OnChange.
func (l *Log) SkipRepeatedScans(scanDigest []byte) error {
	for _, skip := range l.GetPolicy().BuildSkips(scanDigest) {
		if err := l.AddLocalRecord(skip, nil); err != nil {
			return err
		}
	}
	return nil
}
