package apiv1

import "slices"

// MaxEndorsementCount bounds StudioProfile.head_key_endorsements.
const MaxEndorsementCount = 16

// HasHeadKey reports whether keyID is the ComputeHeadKeyID of the head_key of x, or of a key that it has replaced.
func (x *StudioProfile) HasHeadKey(keyID uint64) bool {
	return ComputeHeadKeyID(x.GetHeadKey()) == keyID || slices.ContainsFunc(x.GetHeadKeyEndorsements(), func(earlier *HeadKeyEndorsement) bool {
		return ComputeHeadKeyID(earlier.GetPreviousKey()) == keyID
	})
}
