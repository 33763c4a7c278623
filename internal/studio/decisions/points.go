package decisions

// This file stores commit points. A point lists every ID since the studio joined, so its older IDs are stored once, in immutable
// segments, and a commit writes a bounded number of bytes.

import (
	"encoding/hex"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// The keys of pointTable. A merge may replace the latest point with a stale home's, which omits IDs.
	latestPointKey, completePointKey = "latest", "complete"
	segmentIDCount                   = 64
)

var (
	pointTable = records.NewMessageTable[*apiv1.CommitPoint]("commit-points")
	// segmentTable has, by the chain hash after it, a log whose length is a multiple of segmentIDCount. A stale home may know only
	// the end of a segment, so the longer one wins.
	segmentTable = records.NewMessageTable[*apiv1.CommittedLog]("committed-ids").WithVersion(
		func(segment *apiv1.CommittedLog) uint64 { return uint64(len(segment.GetIds())) })
)

func putPoint(batch *records.Batch, point *apiv1.CommitPoint) {
	stored := point.CloneVT()
	for log := stored.GetLog(); ; log = stored.GetLog() {
		count := segmentIDCount - int(log.GetOmittedCount()%segmentIDCount)
		if count > len(log.GetIds()) {
			break
		}
		stored.Log = log.CompactIDs(len(log.Ids) - count)
		segment := &apiv1.CommittedLog{OmittedCount: log.OmittedCount, OmittedHash: log.OmittedHash, Ids: log.Ids[:count]}
		segmentTable.Put(batch, hex.EncodeToString(stored.Log.OmittedHash), segment)
	}
	if pointTable.Put(batch, latestPointKey, stored); point.GetLog().GetOmittedCount() == 0 {
		pointTable.Put(batch, completePointKey, &apiv1.CommitPoint{Log: stored.GetLog()})
	}
}

// readStoredPoint returns nil if the home has no point of that key.
func readStoredPoint(reader records.Reader, key string) (*apiv1.CommitPoint, error) {
	point, _, err := pointTable.Get(reader, key)
	log := point.GetLog()
	reversedParts := [][]uint64{log.GetIds()}
	for err == nil && log.GetOmittedCount() > 0 {
		var segment *apiv1.CommittedLog
		if segment, _, err = segmentTable.Get(reader, hex.EncodeToString(log.OmittedHash)); segment == nil {
			break
		}
		log.OmittedCount, log.OmittedHash, reversedParts = segment.OmittedCount, segment.OmittedHash, append(reversedParts, segment.Ids)
	}
	if log != nil {
		slices.Reverse(reversedParts)
		log.Ids = slices.Concat(reversedParts...)
	}
	return point, err
}
