package store

// This file lists the mixes whose end the standby may lack. The list is neither replicated nor part of a backup.

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// AddUnreplicatedEnd precedes the PutMix that ends mix, and so is durable no later than that.
func (m *Mixes) AddUnreplicatedEnd(mix uint64) error {
	return m.putValue(makeKey(prefixUnreplicatedEnd, mix), []byte{1})
}

// DeleteUnreplicatedEnd reverts AddUnreplicatedEnd. It does not sync the store.
func (m *Mixes) DeleteUnreplicatedEnd(mix uint64) error {
	key := makeKey(prefixUnreplicatedEnd, mix)
	return errors.Join(m.putValue(key, []byte{0}), m.deleteValue(key)) // A rebuild sees the newest value, but no deletion.
}

// ListUnreplicatedEnds returns the numbers of the mixes in ascending order.
func (m *Mixes) ListUnreplicatedEnds() (mixes []uint64, err error) {
	err = m.visitRange(makePrefixRange(prefixUnreplicatedEnd), func(key, value []byte) error {
		if bytes.Equal(value, []byte{1}) {
			mixes = append(mixes, binary.BigEndian.Uint64(key[1:]))
		}
		return nil
	})
	return mixes, err
}
