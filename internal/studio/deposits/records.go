package deposits

import (
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// record is the latest deposit that the home has sealed for a slot. It is durable before the upload.
type record struct {
	Slot slot `json:"slot"`
	// Digest is that of the payload.
	Digest []byte `json:"digest"`
	// Key is the access key.
	Key     []byte              `json:"key"`
	Sources []*apiv1.PairSource `json:"sources"`
	// ReplacedPinCount is that of the policy under which it was sealed.
	ReplacedPinCount int `json:"replaced_pin_count,omitempty"`
	// RotationCount is that of the task. The home that a later rotation has removed may have Key.
	RotationCount int `json:"rotation_count,omitempty"`
}

var recordTable = records.NewTable[record]("deposits")

func (s slot) formatKey() string { return fmt.Sprintf("%s/%s/%d", s.Model, s.Style, s.Mix) }

func readRecords(store *records.Store) (map[slot]record, error) {
	stored, err := recordTable.List(store)
	bySlot := make(map[slot]record, len(stored))
	for _, entry := range stored {
		bySlot[entry.Slot] = entry
	}
	return bySlot, err
}
