package apiv1

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// MaxCommitIDCount is the largest number of IDs in one CommitDecisionsRequest.
const MaxCommitIDCount = 256

// CountIDs returns the length of the log, with its omitted IDs.
func (x *CommittedLog) CountIDs() uint64 { return x.GetOmittedCount() + uint64(len(x.GetIds())) }

// hashPrefix returns the chain hash of the omitted IDs and of the first listedCount listed ones.
func (x *CommittedLog) hashPrefix(listedCount int) []byte {
	hash := x.GetOmittedHash()
	for _, id := range x.GetIds()[:listedCount] {
		next := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clip(hash), id))
		hash = next[:]
	}
	return hash
}

// CompactIDs returns the same log with at most maxListedCount listed IDs.
func (x *CommittedLog) CompactIDs(maxListedCount int) *CommittedLog {
	excessCount := len(x.GetIds()) - maxListedCount
	if excessCount <= 0 {
		return x
	}
	return &CommittedLog{
		OmittedCount: x.OmittedCount + uint64(excessCount), OmittedHash: x.hashPrefix(excessCount), Ids: x.Ids[excessCount:], Digests: x.Digests,
	}
}

// ExpandIDs returns the same log, with those of its omitted IDs that known lists. It adds none unless known has exactly the
// omitted IDs as a prefix, so known may be older, newer or of a lost history.
func (x *CommittedLog) ExpandIDs(known *CommittedLog) *CommittedLog {
	if x.GetOmittedCount() <= known.GetOmittedCount() || x.OmittedCount > known.CountIDs() {
		return x
	}
	addedCount := int(x.OmittedCount - known.OmittedCount)
	if !bytes.Equal(known.hashPrefix(addedCount), x.OmittedHash) {
		return x
	}
	return &CommittedLog{
		OmittedCount: known.OmittedCount, OmittedHash: known.OmittedHash, Ids: slices.Concat(known.Ids[:addedCount], x.Ids), Digests: x.Digests,
	}
}
