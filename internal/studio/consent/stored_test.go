package consent

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestStoredChoicesVersion2WidenOnlyTheChosenStyle(t *testing.T) {
	held, remote := &apiv1.Sharing{IsSharedWithAll: true}, &apiv1.Sharing{RequiresApproval: true}
	ReplaceStyle(held, "anna", &apiv1.Sharing{IsSharedWithAll: true})
	stored, err := readChoices("../../compatibility/upgrade/testdata/identity/f385925", held)
	require.NoError(t, err)
	merged := stored.mergeSharing(held, remote)
	require.True(t, merged.GetIsSharedWithAll())
	require.True(t, merged.GetRequiresApproval())
	require.True(t, IsPrivate(merged, "anna"))
}

func TestStoredRevisionVersion1IsRead(t *testing.T) {
	stored, err := readRevision("../../compatibility/upgrade/testdata/identity/5e38936")
	require.NoError(t, err)
	require.EqualValues(t, 2, stored.Revision)
}

func TestStoredRevisionsKeepTheirChangeIDsAndDigest(t *testing.T) {
	const home = "../../compatibility/upgrade/testdata/identity/8c66fc6"
	confirmed, err := readRevision(home)
	require.NoError(t, err)
	remote := &apiv1.GetSharingResponse{Revision: 2, ChangeId: 15216646893117778609, Sharing: &apiv1.Sharing{}}
	require.Equal(t, remote.GetChangeId(), confirmed.ChangeID)
	require.Equal(t, newRevisionRecord(remote).Digest, confirmed.Digest)
	unanswered, err := readRevision(home + "/rejoined")
	require.NoError(t, err)
	require.False(t, unanswered.hasForeignChange(revisionRecord{Revision: 3, ChangeID: 13505189671326788757}))
}
