package migrate

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// putDecision adds record to the decision log. Its ID is a hash of its contents, so equal copies of a home get equal records. Its
// order, unless it has one, places a backup's baseline below a home's.
func putDecision(batch *records.Batch, record *policypb.Record) error {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	hash := sha256.Sum256(encoded)
	record.Id, record.Order = max(1, binary.BigEndian.Uint64(hash[:])), cmp.Or(record.GetOrder(), batch.GetBaseVersion())
	decisions.PutRecord(batch, record)
	return err
}
