package state

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// hashPeriodTicks is the number of ticks, 8 s of them, over which every studio and live mix is hashed once. Hashing
// 7,500 mixes in one tick would delay uploads. A version or any other stored record counts from the next tick.
const hashPeriodTicks = 32

// addToStateHash is commutative, so the hash does not depend on when a batch stores its versions.
func (t *transaction) addToStateHash(encoded []byte) {
	t.addDigestToStateHash(computeShortDigest(encoded))
}

func (t *transaction) addDigestToStateHash(digest uint64) {
	if t.hasLevel2() {
		t.globals.DigestSum += digest
	}
}

func computeShortDigest(encoded []byte) uint64 {
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}

// advanceStateHash hashes the globals, which include the previous hash. Two nodes that differ once differ forever.
func (t *transaction) advanceStateHash() {
	t.finishVersions()
	tickCount := t.globals.StateHash.GetTickCount() + 1
	for number, live := range t.liveMixes {
		if number%hashPeriodTicks == tickCount%hashPeriodTicks && !live.Status.State.IsFinal() {
			t.addToStateHash(t.encodeRecord(live))
		}
	}
	for _, member := range t.studios {
		if uint64(crc32.ChecksumIEEE(member.recordKey))%hashPeriodTicks == tickCount%hashPeriodTicks {
			t.addToStateHash(t.encodeRecord(member))
		}
	}
	hash := sha256.Sum256(t.encodeRecord(t.globals))
	t.globals.StateHash = &statepb.StateHash{TickCount: tickCount, Hash: hash[:]}
	t.stateHashes = append(t.stateHashes, t.globals.StateHash)
}
