package account

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestKnownBugOwnerTokenDeletedBeforeTheUpgradeIsNotRevoked(t *testing.T) {
	home, store := createHome(t), records.NewInMemory()
	openRegistry(t, home, store)
	// Release 2f407166 writes no marker.
	require.NoError(t, errors.Join(os.Remove(getOwnerTokenMarkerPath(home)), os.Remove(agentclient.GetOwnerTokenPath(home)), TrackOwnerToken(home, store)))
	revoked, err := RevokedOwnerTokenTable.List(store)
	require.NoError(t, err)
	var violation error
	if len(revoked) == 0 {
		violation = errors.New("the home records no revocation, so the other home's copy of the token stays valid")
	}
	knownbug.ExpectFailure(t, "upgrade-owner-token", violation)
}
