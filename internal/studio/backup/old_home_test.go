package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/decisions/decisionstest"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

func TestOldBackupEnablesNoModelThatTheHomeHasDisabled(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	require.NoError(t, external.WriteModel(home, &apiv1.Model{Manifest: &apiv1.Manifest{Name: "a"}}))
	archive, lostAfterUpgrade := archiveHome(t, home), copyHome(t, home)
	describeAccounts(t, lostAfterUpgrade)
	for restoredHome, isEnabled := range map[string]bool{home: false, lostAfterUpgrade: true, cluster.EnrollStudio("studio-a").Home: true} {
		require.NoError(t, external.RemoveModel(restoredHome, "a"))
		for range 2 {
			restoreHome(t, archive, restoredHome)
			require.Equal(t, isEnabled, len(external.ListMissingModelFiles(restoredHome, "a")) == 0)
		}
	}
}

func TestOldBackupRevivesNoTokenSessionOrWorker(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	encodeHash := func(token string) string { return base64.StdEncoding.EncodeToString(agentclient.HashToken(token)) }
	// writeAccess writes the files of 88e3997, with the given sessions of the first name.
	writeAccess := func(names []string, sessions string) {
		var accounts, workers []string
		for _, name := range names {
			accounts = append(accounts, fmt.Sprintf(`{"name": %q, "token_hash": %q, "sessions": [%s]}`, name, encodeHash(name), sessions))
			workers, sessions = append(workers, fmt.Sprintf(`{"name": %q, "key_fingerprint": %q}`, name, encodeHash(name))), ""
		}
		writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 3, "accounts": [`+strings.Join(accounts, ",")+`]}`)
		writeFile(t, getIdentityPath(home, "workers.json"), `{"format_version": 2, "workers": [`+strings.Join(workers, ",")+`]}`)
	}
	writeAccess([]string{"kept", "removed"}, strconv.Quote(encodeHash("session")))
	archive := archiveHome(t, home)
	writeAccess([]string{"kept"}, "")
	for restoredHome, isNew := range map[string]bool{home: false, t.TempDir(): true} {
		for range 2 {
			restoreHome(t, archive, restoredHome)
			for token, isExpected := range map[string]bool{"kept": true, "removed": isNew, "session": isNew} {
				assert.Equal(t, isExpected, isTokenValid(t, restoredHome, token), "token %q, new home %t", token, isNew)
			}
			require.NoError(t, useRecords(restoredHome, func(tables *records.Store) error {
				workers, err := workerport.WorkerTable.List(tables)
				assert.Len(t, workers, map[bool]int{false: 1, true: 2}[isNew], "new home %t", isNew)
				return err
			}))
		}
	}
}

func TestOldStyleFilesReleaseNoPairInARestore(t *testing.T) {
	t.Parallel()
	const (
		shared = `{"format_version": 1, "record_id": "a", "write_count": 1, "styles": {"1": [""], "7": [""]}}`
		held   = `{"format_version": 1, "record_id": "a", "write_count": 2, "styles": {"1": [""], "7": ["client"]},
			"holds": {"7": [{"style": "", "path": "photos/7.png"}]}}`
		private = `{"format_version": 1, "record_id": "a", "write_count": 2, "styles": {"1": [""], "7": ["client"]}}`
	)
	cluster := coordinatortest.StartCluster(t, 1)
	for name, contents := range map[string]struct{ backup, home string }{
		"later home": {shared, held}, "later backup": {held, shared}, "lost file": {held, ""}, "damaged home": {held, "{"},
		"damaged backup": {"{", held}, "later private style in the home": {shared, private},
		"later private style in the backup": {private, shared},
	} {
		home := cluster.EnrollStudio("studio-a").Home
		path := getIdentityPath(home, "style-membership.json")
		writeFile(t, path, contents.backup)
		var archive bytes.Buffer
		useStore(t, home, func(database *store.Store) { _ = writeArchive(t, &archive, home, database) }) // It names a damaged file.
		if writeFile(t, path, contents.home); contents.home == "" {
			require.NoError(t, os.Remove(path))
		}
		restoreHome(t, archive.Bytes(), home)
		tables, err := migrate.OpenHome(home, discardLogger)
		require.NoError(t, err)
		restored := decisionstest.NewCoordinator().OpenLog(t, tables).GetPolicy()
		require.NoError(t, tables.Close())
		decision := membership.Decide(restored.Membership, &membership.Scan{Sharing: restored.Sharing, Styles: []membership.Style{{Pairs: []membership.Pair{
			{Path: "photos/7.png", ContentID: 7, SketchDigest: strings.Repeat("s", sha256.Size), PhotoDigest: strings.Repeat("p", sha256.Size)},
		}}}})
		assert.Equal(t, membership.Held, decision.Verdicts[""][0].Outcome, name)
	}
}

func TestBackupNamesADamagedPhotoAndALostOne(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	_, damagedPath := addDesigner(t, home, "maria")
	_, lostPath := addDesigner(t, home, "kenji")
	writeFile(t, damagedPath, "damaged")
	require.NoError(t, os.Remove(lostPath))
	useStore(t, home, func(database *store.Store) {
		var omissions OmissionError
		require.ErrorAs(t, writeArchive(t, io.Discard, home, database), &omissions)
		require.Len(t, omissions, 2)
		require.Contains(t, omissions[0], "Été.png")
	})
}

func TestRestoreReplacesAnUnusedSealingKey(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	getPublicKey := func(home string) []byte {
		keyring, err := sealing.OpenKeyring(home)
		require.NoError(t, err)
		return keyring.GetPublicKey()
	}
	require.NotEqual(t, getPublicKey(home), getPublicKey(rejoined))
	restoreHome(t, archiveHome(t, home), rejoined)
	require.Equal(t, getPublicKey(home), getPublicKey(rejoined))
}

func TestTokensDoNotEndBesideAnAgentThatDoesNotRespond(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	token, _ := addDesigner(t, home, "maria")
	useStore(t, home, func(*store.Store) { require.ErrorContains(t, EndRestoredTokens(home), "stop the agent") })
	require.True(t, isTokenValid(t, home, token))
}
