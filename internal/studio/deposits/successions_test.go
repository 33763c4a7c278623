package deposits

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

func TestPinFollowsOnlyAnEndorsedKeyThatIsStillPublished(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.Mkdir(pki.GetIdentityDirectory(home), 0o700))
	keyring, err := sealing.OpenKeyring(home)
	require.NoError(t, err)
	firstKey := keyring.GetPublicKey()
	_, err = keyring.RotateKey([]byte("desk"))
	require.NoError(t, err)
	secondKey, endorsements := keyring.SelectHeadKey(5)

	current := policy.Derive(policy.Input{}, nil)
	addPins := func(pins ...*policypb.KeyPin) {
		id := uint64(len(current.Records) + 1)
		current = policy.Derive(current.WithRecords(&policypb.Record{Id: id, Order: id, Kind: policypb.Kind_KIND_LOCAL, Pins: pins}), nil)
	}
	followListing := func(successions map[string]*apiv1.HeadKeySuccession) {
		addPins(listEndorsedPins(current, successions)...)
		require.Empty(t, listEndorsedPins(current, successions))
	}
	needsApproval := func(number uint64) bool {
		request := &apiv1.MixRequest{HeadKey: firstKey, Cohort: []*apiv1.Share{{Studio: "a"}}}
		return current.HasKeyChanged("a", current.SelectHeadKey(&apiv1.MixSpec{Number: number, Request: request}))
	}
	addPins(&policypb.KeyPin{Studio: "a", Key: firstKey})
	followListing(map[string]*apiv1.HeadKeySuccession{"a": {HeadKey: []byte("substituted"), Endorsements: endorsements}})
	require.Equal(t, firstKey, current.GetPinnedKey("a"))

	followListing(map[string]*apiv1.HeadKeySuccession{"a": {HeadKey: secondKey, Endorsements: endorsements, LastEarlierMix: 7}})
	require.Equal(t, secondKey, current.GetPinnedKey("a"))
	require.Equal(t, []bool{false, true}, []bool{needsApproval(7), needsApproval(8)})

	followListing(nil) // The requester was restored from before the removal.
	require.Equal(t, secondKey, current.GetPinnedKey("a"))
	require.True(t, needsApproval(7))
}
