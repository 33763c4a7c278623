package state

// A studio replaces its head_key when it removes a home, and keeps the earlier keys. Only its partners verify the endorsements.

import (
	"bytes"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const maxEndorsementBytes = 256

// copyEndorsements returns the endorsements of received without unknown fields.
func copyEndorsements(received *apiv1.StudioProfile) (copied []*apiv1.HeadKeyEndorsement, err error) {
	endorsements := received.GetHeadKeyEndorsements()
	if len(endorsements) > apiv1.MaxEndorsementCount || len(endorsements) > 0 && len(received.HeadKey) == 0 {
		return nil, apiv1.NewInvalidRequest("head_key_endorsements has %d entries, and must have at most %d, or none without a head_key",
			len(endorsements), apiv1.MaxEndorsementCount)
	}
	for _, endorsement := range endorsements {
		if err := checkLength("an endorsement", len(endorsement.PreviousKey)+len(endorsement.Signature), maxEndorsementBytes); err != nil {
			return nil, err
		}
		copied = append(copied, &apiv1.HeadKeyEndorsement{PreviousKey: endorsement.PreviousKey, Signature: endorsement.Signature})
	}
	return copied, nil
}

// buildKeySuccession describes the profile of requester to its partner s.
func (s *studio) buildKeySuccession(requester string, profile *apiv1.StudioProfile) *apiv1.HeadKeySuccession {
	succession := &apiv1.HeadKeySuccession{HeadKey: profile.HeadKey, Endorsements: profile.HeadKeyEndorsements}
	for _, mix := range s.liveMixes {
		if headKey := mix.Spec.Request.HeadKey; mix.Spec.GetRequester() == requester && !bytes.Equal(headKey, profile.HeadKey) &&
			profile.HasHeadKey(apiv1.ComputeHeadKeyID(headKey)) {
			succession.LastEarlierMix = max(succession.LastEarlierMix, mix.Spec.Number)
		}
	}
	return succession
}

// filterWrappedKey returns wrapped, which may be nil, if it is for the mix's head_key, or if the requester has published that it has both
// keys. No profile has endorsements below feature level 5.
func (mix *mixEntry) filterWrappedKey(store kv.Reader, wrapped *apiv1.DepositKey) (*apiv1.DepositKey, error) {
	keyID := apiv1.ComputeHeadKeyID(mix.Spec.Request.HeadKey)
	if wrapped == nil || wrapped.HeadKeyId == keyID {
		return wrapped, nil
	}
	profile, err := readRecord[apiv1.StudioProfile](store, newKey(profilePrefix).addName(mix.Spec.GetRequester()))
	if !profile.HasHeadKey(keyID) || !profile.HasHeadKey(wrapped.HeadKeyId) {
		return nil, err
	}
	return wrapped, nil
}
