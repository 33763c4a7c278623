package correction

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// maxStoredBytes bounds a studio's corrections, which are in memory and in each backup. It holds about 5,000 with marks.
	maxStoredBytes = 16 << 20
	// recordOverheadBytes approximates a record's key and version.
	recordOverheadBytes = 256
)

// table holds the corrections by the hexadecimal PixelDigest of the whole photo.
var table = records.NewMessageTable[*apiv1.Correction]("photo_corrections")

// Store holds the corrections of all of a studio's accounts. It is safe for concurrent use. A nil Store keeps nothing.
type Store struct {
	records *records.Store
	version atomic.Int64
}

// NewStore returns the corrections in tables.
func NewStore(tables *records.Store) *Store {
	store := &Store{records: tables}
	store.version.Store(time.Now().UnixMicro())
	return store
}

// GetVersion returns a number that changes with any correction, and with each start of the agent.
func (s *Store) GetVersion() int64 { return s.version.Load() }

// GetCorrection returns the correction of a photo, or nil.
func (s *Store) GetCorrection(digest decoding.PixelDigest) (*apiv1.Correction, error) {
	if s == nil {
		return nil, nil
	}
	correction, _, err := table.Get(s.records, hex.EncodeToString(digest[:]))
	return correction, err
}

// SetCorrection durably replaces the correction of a photo with a result of Normalize. An empty one deletes it.
func (s *Store) SetCorrection(digest decoding.PixelDigest, correction *apiv1.Correction) error {
	return s.ReplaceCorrection(digest, nil, correction)
}

func hasSameContent(first, second *apiv1.Correction) bool {
	return proto.Equal(first.GetCrop(), second.GetCrop()) && bytes.Equal(first.GetMarks(), second.GetMarks())
}

// ReplaceCorrection is SetCorrection that, unless base is nil, requires the stored correction to be base. A repeated call succeeds.
func (s *Store) ReplaceCorrection(digest decoding.PixelDigest, base, correction *apiv1.Correction) error {
	if s == nil {
		return nil
	}
	key := hex.EncodeToString(digest[:])
	return s.updateCorrections(func(batch *records.Batch, stored map[string]*apiv1.Correction) error {
		if base != nil && !hasSameContent(stored[key], base) && !hasSameContent(stored[key], correction) {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				"the photo's correction is no longer base_correction, so nothing was saved")
		}
		if IsEmpty(correction) {
			if stored[key] != nil {
				table.Delete(batch, key)
			}
			return nil
		}
		stored[key] = proto.CloneOf(correction)
		stored[key].SavedUnixMs = time.Now().UnixMilli()
		sizeBytes := 0
		for _, other := range stored {
			sizeBytes += proto.Size(other) + recordOverheadBytes
		}
		if sizeBytes > maxStoredBytes {
			return fmt.Errorf("the studio's corrections have reached their limit of %s; an owner can run `sketchmix studio forget-corrections`",
				humanize.IBytes(maxStoredBytes))
		}
		table.Put(batch, key, stored[key])
		return nil
	})
}

// ForgetCorrections durably deletes the corrections that were saved at least minAge ago.
func (s *Store) ForgetCorrections(minAge time.Duration) (forgottenCount, keptCount int, err error) {
	err = s.updateCorrections(func(batch *records.Batch, stored map[string]*apiv1.Correction) error {
		for key, correction := range stored {
			if time.Since(time.UnixMilli(correction.GetSavedUnixMs())) >= minAge {
				table.Delete(batch, key)
				forgottenCount++
			}
		}
		keptCount = len(stored) - forgottenCount
		return nil
	})
	return forgottenCount, keptCount, err
}

func (s *Store) updateCorrections(update func(*records.Batch, map[string]*apiv1.Correction) error) error {
	return s.records.Update(func(batch *records.Batch) error {
		stored, err := table.List(batch)
		if err != nil {
			return err
		}
		batch.OnCommit(func() { s.version.Add(1) })
		return update(batch, stored)
	})
}
