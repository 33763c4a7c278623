package studio

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestUpgradeDoesNotTakeAChangedKeyForAnApproval(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	requester.createMix("first", "b")
	requester.requireFinalState("first", stateComplete)
	requester.stopAgent()
	require.NoError(t, os.Remove(sealing.GetKeyringPath(requester.config.Home)))
	startAgents(requester)
	requester.createMix("second", "b")
	mix := requester.waitForPause("second", 1, "key has changed")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		isRequested := false
		assert.NoError(collector, member.agent.store.VisitEvents(0, math.MaxInt64, func(stored *storepb.Event) error {
			isRequested = isRequested || stored.GetEvent().GetKind() == mixes.EventApprovalRequested
			return nil
		}))
		assert.True(collector, isRequested)
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, member.agent.store.PutApprovalsImported(false))
	member.stopAgent()

	// Like 178d49d, this requires approval without pausing the mix, and pins the key as the approval of another mix does.
	credentials, err := pki.OpenCredentials(member.config.Home)
	require.NoError(t, err)
	require.NoError(t, consent.RestrictSharing(member.config.Home, credentials, newApprovalSharing()))
	keyring, err := sealing.OpenKeyring(member.config.Home)
	require.NoError(t, err)
	require.NoError(t, keyring.PinKey(mix.GetMix().GetSpec()))
	member.removeOwnerDecisions()
	startAgents(member)
	requester.waitForPause("second", 1, mixes.ReasonNotApproved)
	deltas, _ := member.readLedger()
	require.Len(t, deltas, testRoundCount)
}
