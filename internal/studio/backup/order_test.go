package backup

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func copyHome(t *testing.T, home string) string {
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(home)))
	return image
}

func requireJSONFile(t *testing.T, home, name, expected string) {
	actual, err := os.ReadFile(getIdentityPath(home, name))
	require.NoError(t, err)
	require.JSONEq(t, expected, string(actual))
}

func writeMembershipFile(t *testing.T, home, recordID string, writeCount int, style string) {
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(home)))
	writeFile(t, getIdentityPath(home, styles.MembershipFile),
		fmt.Sprintf(`{"record_id": %q, "write_count": %d, "styles": {"7": [%q]}}`, recordID, writeCount, style))
}

func requirePairStyle(t *testing.T, home, expected string) {
	membership, err := readObject(getIdentityPath(home, styles.MembershipFile))
	require.NoError(t, err)
	require.Equal(t, map[string]any{"7": []any{expected}}, membership["styles"])
}

// setArchiveVersion2 returns archive with the format version of release 178d49d, so that no history has its digest.
func setArchiveVersion2(t *testing.T, archive []byte) []byte {
	input, header, output := bufio.NewReader(bytes.NewReader(archive)), &storepb.BackupRecord{}, &bytes.Buffer{}
	require.NoError(t, protodelim.UnmarshalFrom(input, header))
	header.FormatVersion = 2
	_, err := protodelim.MarshalTo(output, header)
	require.NoError(t, err)
	_, err = io.Copy(output, input)
	require.NoError(t, err)
	return output.Bytes()
}

// A release's backup does not record whether the coordinator has confirmed its consent, and the ledger does not grow in an outage.
func TestBackupThatPredatesTheHistoryRestrictsTheConsentWhateverTheLedgerHas(t *testing.T) {
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	setFlatsShared(t, studio.Credentials, true)
	useStore(t, studio.Home, func(records *store.Store) { putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 10}) })
	withOlderLedger := copyHome(t, studio.Home)
	putNewestEntry := func(records *store.Store) { putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 20}) }
	useStore(t, studio.Home, putNewestEntry)
	withCurrentLedger := copyHome(t, studio.Home)
	setFlatsShared(t, studio.Credentials, false)
	require.NoFileExists(t, getIdentityPath(studio.Home, "sharing-pending"))
	archive := setArchiveVersion2(t, archiveStore(t, studio.Home, putNewestEntry))
	for _, image := range []string{withOlderLedger, withCurrentLedger} {
		require.False(t, policy.IsPrivate(pki.ReadSharing(image), "flats"))
		restoreHome(t, archive, image)
		require.True(t, policy.IsPrivate(pki.ReadSharing(image), "flats"))

		// The home is now a later state of the backup.
		credentials, err := pki.OpenCredentials(image)
		require.NoError(t, err)
		setFlatsShared(t, credentials, true)
		restoreHome(t, archive, image)
		require.False(t, policy.IsPrivate(pki.ReadSharing(image), "flats"))
	}
}

func TestRepeatedRestoreAfterAJoinKeepsTheLaterStyles(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home, withMembership := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	writeMembershipFile(t, home, "a", 5, "coats")
	writeFile(t, getIdentityPath(home, styles.DefinitionsFile), `{"definitions": {"coats": ["coats"]}}`)
	writeMembershipFile(t, withMembership, "b", 1, "coats")
	archive := archiveHome(t, home)
	for _, rejoined := range []string{cluster.EnrollStudio("studio-a").Home, withMembership} {
		restoreHome(t, archive, rejoined)
		membership, err := readObject(getIdentityPath(rejoined, styles.MembershipFile))
		require.NoError(t, err)
		delete(membership, jsonfile.ChecksumField)
		membership["styles"] = map[string]any{"7": []any{"shirts"}}
		require.NoError(t, jsonfile.WriteFile(getIdentityPath(rejoined, styles.MembershipFile), membership))
		const definitions = `{"definitions": {"shirts": ["coats"]}}`
		writeFile(t, getIdentityPath(rejoined, styles.DefinitionsFile), definitions)
		restoreHome(t, archive, rejoined)
		requirePairStyle(t, rejoined, "shirts")
		requireJSONFile(t, rejoined, styles.DefinitionsFile, definitions)
	}
}

func TestImageWithoutASealingKeyThatHasJoinedKeepsNoDisabledModel(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	writeFile(t, getIdentityPath(home, "61.model"), "")
	image := copyHome(t, home)
	createKeyring(t, home)
	require.NoError(t, os.Remove(getIdentityPath(home, "61.model")))
	archive := archiveHome(t, home)
	require.NoError(t, os.Rename(getIdentityPath(cluster.EnrollStudio("studio-a").Home, keyFile), getIdentityPath(image, keyFile)))
	restoreHome(t, archive, image)
	require.NoFileExists(t, getIdentityPath(image, "61.model"))
}
