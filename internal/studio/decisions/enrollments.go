package decisions

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func findJoin(tables *records.Store, keyFingerprint []byte) (*policypb.Record, error) {
	join, _, err := recordTable.Get(tables, fmt.Sprintf("%016x", max(1, binary.BigEndian.Uint64(keyFingerprint))))
	return join, err
}

// IsLaterEnrollment reports whether tables show that the join with keyFingerprint has revoked the key with otherFingerprint. The time
// of a join is the coordinator's. One from before the decision log has no record, and precedes all that have one.
func IsLaterEnrollment(tables *records.Store, keyFingerprint, otherFingerprint []byte) (bool, error) {
	join, joinErr := findJoin(tables, keyFingerprint)
	other, otherErr := findJoin(tables, otherFingerprint)
	isOtherImported, err := HasEnrollment(tables, otherFingerprint)
	isLater := cmp.Or(cmp.Compare(join.GetUnixMs(), other.GetUnixMs()), cmp.Compare(join.GetOrder(), other.GetOrder())) > 0
	return isLater && isOtherImported, cmp.Or(joinErr, otherErr, err)
}
