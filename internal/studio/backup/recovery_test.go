package backup

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func getIdentityPath(home, name string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), name)
}

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// useStore opens the store of home for the duration of use.
func useStore(t *testing.T, home string, use func(*store.Store)) {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	records, err := store.Open(vfs.Default, store.GetDirectory(home), store.FormatOwner(credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, records.Close()) }()
	use(records)
}

// putSealedMix stores mix 7 and its generator.
func putSealedMix(t *testing.T, records *store.Store, name string) {
	record := &storepb.MixRecord{
		Mix:  &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: &apiv1.MixRequest{HeadKey: []byte("key")}}},
		Name: name, Generator: &apiv1.GeneratorInfo{},
	}
	require.NoError(t, records.Generators.PutGenerator(record, &storepb.Generator{Info: record.GetGenerator(), Generator: []byte("generator")}))
	require.NoError(t, records.PutMix(record))
}

func getGeneratorPath(home string) string {
	return filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(home)), "7")
}

func createKeyring(t *testing.T, home string) {
	_, err := sealing.OpenKeyring(home)
	require.NoError(t, err)
}

func TestDamagedIdentityFileIsNamedAndCostsOnlyItself(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	for _, name := range []string{keyFile, profileFile, "sealing-keys.json", "accounts.json", "mix-decisions.json", "61.model"} {
		home := cluster.EnrollStudio("studio-a").Home
		createKeyring(t, home)
		var archive bytes.Buffer
		useStore(t, home, func(records *store.Store) {
			putSealedMix(t, records, "spring")
			writeFile(t, getIdentityPath(home, name), "\x00")
			var omissions OmissionError
			require.ErrorAs(t, writeArchive(t, &archive, home, records), &omissions)
			require.Len(t, omissions, 1)
			require.Contains(t, omissions[0], name)
		})
		for restoredHome, hasJoined := range map[string]bool{t.TempDir(): false, cluster.EnrollStudio("studio-a").Home: true} {
			result, err := restoreArchive(bytes.NewReader(archive.Bytes()), restoredHome)
			if name != keyFile && name != profileFile {
				require.Equal(t, []string{name}, result.DamagedFiles)
			} else if !hasJoined {
				require.ErrorContains(t, err, "sketchmix studio join")
				continue
			}
			require.NoError(t, err)
			require.FileExists(t, getGeneratorPath(restoredHome))
			content, _ := os.ReadFile(getIdentityPath(restoredHome, name))
			require.NotEqual(t, "\x00", string(content))
		}
		if name == keyFile {
			_, err := restoreArchive(&archive, cluster.EnrollStudio("studio-b").Home)
			require.ErrorContains(t, err, "belongs to studio-b")
		}
	}
}

func TestBackupNamesAMissingGeneratorAndMissingSealingKeys(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	useStore(t, home, func(records *store.Store) {
		putSealedMix(t, records, "spring")
		require.NoError(t, os.Remove(getGeneratorPath(home)))
		err := writeArchive(t, io.Discard, home, records)
		require.ErrorAs(t, err, new(OmissionError))
		require.ErrorContains(t, err, getGeneratorPath(home)+" is missing")
		require.ErrorContains(t, err, "sealing-keys.json is missing")

		createKeyring(t, home)
		record, err := records.GetMix(7)
		require.NoError(t, err)
		record.IsDeleted = true
		require.NoError(t, records.PutMix(record))
		require.NoError(t, writeArchive(t, io.Discard, home, records))
	})
}

func TestRestoredHomeAcceptsOnlyItsBackupAndItsOwn(t *testing.T) {
	home, restoredHome, thirdHome := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home, t.TempDir(), t.TempDir()
	first := archiveHome(t, home)
	addDesigner(t, home)
	restoreHome(t, first, restoredHome)
	require.NoError(t, os.RemoveAll(store.GetDirectory(restoredHome)))
	_, err := restoreArchive(bytes.NewReader(archiveHome(t, home)), restoredHome)
	require.ErrorContains(t, err, "of another backup")
	restoreHome(t, first, restoredHome)
	restoreHome(t, archiveHome(t, restoredHome), restoredHome)

	restoreHome(t, first, thirdHome)
	_, err = restoreArchive(bytes.NewReader(archiveHome(t, restoredHome)), thirdHome)
	require.ErrorContains(t, err, "of another backup")
}

func TestRestoredTokensDoNotEndBesideAnAgentThatDoesNotRespond(t *testing.T) {
	home := t.TempDir()
	restoreHome(t, archiveHome(t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home), home)
	openStore(t, home)
	require.ErrorContains(t, EndRestoredTokens(closeTables(home)), "stop the agent")
	require.True(t, HasRestoredTokens(home))
}

func TestRestoreKeepsTheLaterRecordsOfAStore(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	createKeyring(t, home)
	expected, _ := addPhotos(t, home)
	var archive bytes.Buffer
	useStore(t, home, func(records *store.Store) {
		putSealedMix(t, records, "spring")
		require.NoError(t, records.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: 1}, 1))
		require.NoError(t, writeArchive(t, &archive, home, records))
		putSealedMix(t, records, "summer")
		require.NoError(t, records.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: 2}, 2))
	})
	for _, lostPath := range []string{filepath.Join(home, "workspaces"), pki.GetIdentityDirectory(home), getGeneratorPath(home)} {
		require.NoError(t, os.RemoveAll(lostPath))
		restoreHome(t, archive.Bytes(), home)
		requireWorkspace(t, home, expected)
		require.FileExists(t, getGeneratorPath(home))
		useStore(t, home, func(records *store.Store) {
			record, err := records.GetMix(7)
			require.NoError(t, err)
			require.Equal(t, "summer", record.GetName())
			entryCount := 0
			require.NoError(t, records.VisitLedger(0, func(*apiv1.LedgerEntry) error { entryCount++; return nil }))
			require.Equal(t, 2, entryCount)
		})
	}

	// This store has the mix from the coordinator, without its name and its ledger.
	rejoined := cluster.EnrollStudio("studio-a").Home
	useStore(t, rejoined, func(records *store.Store) {
		putSealedMix(t, records, "")
		require.NoError(t, records.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: 3}, 1))
	})
	restoreHome(t, archive.Bytes(), rejoined)
	require.Equal(t, "spring", readMix(t, rejoined, 7).GetName())
	require.Len(t, readLedger(t, rejoined), 2)
}

func TestRestoreEnablesModelsOnlyInANewHome(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	createKeyring(t, home)
	writeFile(t, getIdentityPath(home, "61.model"), "")
	archive, newHome, rejoined := archiveHome(t, home), cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	require.NoError(t, sealing.MergeKeyrings(home, rejoined))
	restoreHome(t, archive, rejoined)
	require.NoFileExists(t, getIdentityPath(rejoined, "61.model"))
	restoreHome(t, archive, newHome)
	require.FileExists(t, getIdentityPath(newHome, "61.model"))
}

func TestRestoreKeepsTheLaterRecordsOfTheStyles(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	writeFile(t, getIdentityPath(home, styles.MembershipFile), `{"record_id": "a", "write_count": 1, "styles": {"7": [""]}}`)
	writeFile(t, getIdentityPath(home, styles.DefinitionsFile), `{"definitions": {"removed": ["flats"]}}`)
	archive := archiveHome(t, home)
	const definitions = `{"definitions": {"client": ["client"]}}`
	require.NoError(t, os.MkdirAll(pki.GetStateDirectory(home), 0o700))
	for _, directory := range []string{pki.GetIdentityDirectory(home), pki.GetStateDirectory(home)} {
		writeFile(t, filepath.Join(directory, styles.MembershipFile), `{"record_id": "a", "write_count": 2, "styles": {"7": ["client"]}}`)
		writeFile(t, filepath.Join(directory, styles.DefinitionsFile), definitions)
	}
	for _, lostPath := range []string{pki.GetIdentityDirectory(home), pki.GetStateDirectory(home)} {
		require.NoError(t, os.RemoveAll(lostPath))
		restoreHome(t, archive, home)
		actual, err := os.ReadFile(getIdentityPath(home, styles.DefinitionsFile))
		require.NoError(t, err)
		require.JSONEq(t, definitions, string(actual))
		membership, err := readObject(getIdentityPath(home, styles.MembershipFile))
		require.NoError(t, err)
		require.Equal(t, map[string]any{"7": []any{"client"}}, membership["styles"])
	}
}

func TestDamagedRecordOfTheStylesIsReplacedByItsCopyOrStaysDamaged(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	for _, name := range []string{styles.MembershipFile, styles.DefinitionsFile} {
		for copied, expected := range map[string]string{`{"styles": {"7": ["client"]}}`: "client", "damaged copy": "damaged record"} {
			home := cluster.EnrollStudio("studio-a").Home
			var archive bytes.Buffer
			useStore(t, home, func(records *store.Store) {
				writeFile(t, getIdentityPath(home, name), "damaged record")
				writeFile(t, filepath.Join(pki.GetStateDirectory(home), name), copied)
				require.ErrorContains(t, writeArchive(t, &archive, home, records), name)
			})
			rejoined := cluster.EnrollStudio("studio-a").Home
			restoreHome(t, archive.Bytes(), rejoined)
			actual, err := os.ReadFile(getIdentityPath(rejoined, name))
			require.NoError(t, err)
			require.Contains(t, string(actual), expected)
		}
	}
}

func TestBackupWithoutAMembershipAddsDefinitionsOnlyToANewIdentity(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	createKeyring(t, home)
	const archived, existing = `{"definitions": {"client": ["client"]}}`, `{"definitions": {}}`
	writeFile(t, getIdentityPath(home, styles.DefinitionsFile), archived)
	archive := archiveHome(t, home)
	for restoredHome, expected := range map[string]string{home: existing, cluster.EnrollStudio("studio-a").Home: archived} {
		writeFile(t, getIdentityPath(restoredHome, styles.DefinitionsFile), existing)
		writeFile(t, getIdentityPath(restoredHome, styles.MembershipFile), `{"record_id": "a", "write_count": 1}`)
		restoreHome(t, archive, restoredHome)
		actual, err := os.ReadFile(getIdentityPath(restoredHome, styles.DefinitionsFile))
		require.NoError(t, err)
		require.JSONEq(t, expected, string(actual))
	}
}

func TestBackupHasTheCopyOfAMissingRecordOfTheStyles(t *testing.T) {
	home, restoredHome := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home, t.TempDir()
	names := []string{styles.MembershipFile, styles.DefinitionsFile}
	require.NoError(t, os.MkdirAll(pki.GetStateDirectory(home), 0o700))
	for _, name := range names {
		writeFile(t, filepath.Join(pki.GetStateDirectory(home), name), "{}")
	}
	restoreHome(t, archiveHome(t, home), restoredHome)
	for _, name := range names {
		require.FileExists(t, getIdentityPath(restoredHome, name))
	}
}
