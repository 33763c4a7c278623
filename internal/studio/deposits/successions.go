package deposits

import (
	"bytes"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// listEndorsedPins returns the pins with which current follows the requesters' successions. A requester that no longer publishes the
// pinned key may have lost it, so its earlier mixes count as having a changed key again.
func listEndorsedPins(current *policy.Policy, successions map[string]*apiv1.HeadKeySuccession) (pins []*policypb.KeyPin) {
	isFollowed := map[string]bool{}
	for studio, succession := range successions {
		pinnedKey := current.GetPinnedKey(studio)
		isFollowed[studio] = sealing.IsEndorsed(pinnedKey, succession)
		if isFollowed[studio] && (!bytes.Equal(pinnedKey, succession.GetHeadKey()) || succession.GetLastEarlierMix() > current.GetLastEarlierMixes()[studio]) {
			pins = append(pins, &policypb.KeyPin{
				Studio: studio, Key: succession.GetHeadKey(), PreviousKey: pinnedKey, IsEndorsed: true, LastEarlierMix: succession.GetLastEarlierMix(),
			})
		}
	}
	for studio := range current.GetLastEarlierMixes() {
		if pinnedKey := current.GetPinnedKey(studio); !isFollowed[studio] {
			pins = append(pins, &policypb.KeyPin{Studio: studio, Key: pinnedKey, PreviousKey: pinnedKey, IsEndorsed: true})
		}
	}
	return pins
}
