package store

import (
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func makePendingRequestKey(requestKey string) []byte {
	return makeTextKey(prefixEventState, "request "+requestKey)
}

// PutPendingRequest stores the local fields of a requested mix, in a record without a mix.
func (m *Mixes) PutPendingRequest(requestKey string, record *storepb.MixRecord) error {
	return m.putMessage(makePendingRequestKey(requestKey), record)
}

// GetPendingRequest returns the value of the latest PutPendingRequest.
func (m *Mixes) GetPendingRequest(requestKey string) (*storepb.MixRecord, error) {
	return getMessage[storepb.MixRecord](m.database, makePendingRequestKey(requestKey))
}

// HasPendingRequest reports whether the mix ID has a pending request. A request's key begins with its ID and a space.
func (m *Mixes) HasPendingRequest(id string) (isFound bool, err error) {
	keys := keyRange{lower: makePendingRequestKey(id + " "), upper: makePendingRequestKey(id + "!")}
	err = m.visitRange(keys, func(_, _ []byte) error {
		isFound = true
		return ErrStop
	})
	return isFound, err
}

// DeletePendingRequest reverts PutPendingRequest. It writes nothing if requestKey has no value.
func (m *Mixes) DeletePendingRequest(requestKey string) error {
	key := makePendingRequestKey(requestKey)
	if value, err := m.getValue(key); value == nil {
		return err
	}
	return m.deleteValue(key)
}
