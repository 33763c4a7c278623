package decisions

// This file stores what policy/scan_ids.go and policy/scan_conditions.go derive.

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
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

// AddScanConditions completes record, which is a result of scan and has its ID.
func (l *Log) AddScanConditions(record *policypb.Record, scan *membership.Scan) {
	record.ScanConditions = l.GetPolicy().BuildScanConditions(l.config.ScanKey, record, scan)
}

// ObserveScan follows the restriction of scan, which must not change afterwards. It does not call Config.OnChange.
func (l *Log) ObserveScan(scan *membership.Scan) error {
	l.latestScan.Store(scan)
	return l.skipVerifiedScans()
}

func (l *Log) skipVerifiedScans() error {
	if scan := l.latestScan.Load(); scan != nil {
		if skip := l.GetPolicy().BuildConditionalSkip(l.config.ScanKey, scan); skip != nil {
			return l.AddLocalRecord(skip, nil)
		}
	}
	return nil
}
