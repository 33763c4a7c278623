package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func makePendingRequestKey(requestKey string) []byte {
	return makeTextKey(prefixEventState, "request "+requestKey)
}

// PutPendingRequest stores the local fields of a requested mix, in a record without a mix.
func (s *Store) PutPendingRequest(requestKey string, record *storepb.MixRecord) error {
	return s.putMessage(makePendingRequestKey(requestKey), record)
}

// GetPendingRequest returns the value of the latest PutPendingRequest.
func (s *Store) GetPendingRequest(requestKey string) (*storepb.MixRecord, error) {
	return getMessage[storepb.MixRecord](s, makePendingRequestKey(requestKey))
}

// DeletePendingRequest reverts PutPendingRequest. It writes nothing if requestKey has no value.
func (s *Store) DeletePendingRequest(requestKey string) error {
	key := makePendingRequestKey(requestKey)
	if value, err := s.getValue(key); value == nil {
		return err
	}
	return s.commitBatch(pebble.NoSync, func(batch *pebble.Batch) error { return batch.Delete(key, nil) })
}
