package apiv1

import (
	"crypto/sha256"
	"encoding/binary"
)

// MaxRefreshedMixCount bounds AddDepositKeysRequest.refreshed_mixes.
const MaxRefreshedMixCount = 1024

// MaxGrantedMixCount bounds AddDepositKeysRequest.granted_mixes.
const MaxGrantedMixCount = 64

// IsDeposit reports whether the upload is a deposit.
func (x *DeltaHeader) IsDeposit() bool { return x.GetDeposit() != nil && x.GetMix() == 0 }

// UsesDeposits reports whether the mix's only version is the mean of its members' deposits.
func (x *MixSpec) UsesDeposits() bool { return x.GetRequest().GetUsesDeposits() }

// GetKeySetID returns the DepositKeySet.id of the deposit's keys.
func (x *Deposit) GetKeySetID() []byte {
	groupKeyID := x.GetHeader().GetGroupKeyId()
	if groupKeyID == 0 {
		return x.GetDigest()
	}
	id := make([]byte, sha256.Size)
	binary.BigEndian.PutUint64(id, groupKeyID)
	return id
}

// ComputeHeadKeyID returns the DepositKey.head_key_id of a public key.
func ComputeHeadKeyID(headKey []byte) uint64 {
	digest := sha256.Sum256(headKey)
	return binary.BigEndian.Uint64(digest[:])
}

// CountReplacedDeposits returns the value of CompleteMixRequest.replacement_count.
func (x *MixStatus) CountReplacedDeposits() (count uint32) {
	for _, member := range x.GetMembers() {
		count += member.CountReplacedDeposits()
	}
	return count
}

// CountReplacedDeposits includes those that replaced_deposits omits.
func (x *MemberStatus) CountReplacedDeposits() uint32 {
	return uint32(len(x.GetReplacedDeposits())) + x.GetOmittedReplacementCount()
}
