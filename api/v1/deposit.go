package apiv1

import (
	"crypto/sha256"
	"encoding/binary"
)

// IsDeposit reports whether the upload is a deposit.
func (x *DeltaHeader) IsDeposit() bool { return x.GetDeposit() != nil && x.GetMix() == 0 }

// UsesDeposits reports whether the mix's only version is the mean of its members' deposits.
func (x *MixSpec) UsesDeposits() bool { return x.GetRequest().GetUsesDeposits() }

// ComputeHeadKeyID returns the DepositKey.head_key_id of a public key.
func ComputeHeadKeyID(headKey []byte) uint64 {
	digest := sha256.Sum256(headKey)
	return binary.BigEndian.Uint64(digest[:])
}
