package backup

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// archiveStore returns the backup of home after fill has written to its store.
func archiveStore(t *testing.T, home string, fill func(*store.Store)) []byte {
	var archive bytes.Buffer
	useStore(t, home, func(records *store.Store) {
		fill(records)
		require.NoError(t, writeArchive(t, &archive, home, records))
	})
	return archive.Bytes()
}

func readMix(t *testing.T, home string, number uint64) (record *storepb.MixRecord) {
	useStore(t, home, func(records *store.Store) {
		var err error
		record, err = records.GetMix(number)
		require.NoError(t, err)
	})
	return record
}

// readLedger returns the sizes of the entries, oldest first.
func readLedger(t *testing.T, home string) (sizes []uint64) {
	useStore(t, home, func(records *store.Store) {
		require.NoError(t, records.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
			sizes = append(sizes, entry.GetSizeBytes())
			return nil
		}))
	})
	return sizes
}

func putLedgerEntries(t *testing.T, records *store.Store, entries ...*apiv1.LedgerEntry) {
	for _, entry := range entries {
		require.NoError(t, records.PutLedgerEntry(entry, 1))
	}
}

func TestRestoreMergesTwoLedgers(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	archive := archiveStore(t, home, func(records *store.Store) {
		putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 10}, &apiv1.LedgerEntry{UnixMs: 3, SizeBytes: 35},
			&apiv1.LedgerEntry{UnixMs: 4, SizeBytes: 40}, &apiv1.LedgerEntry{UnixMs: 5, SizeBytes: 55, Mix: 7},
			&apiv1.LedgerEntry{UnixMs: 6, SizeBytes: 60, Mix: 7}, &apiv1.LedgerEntry{UnixMs: 7, SizeBytes: 70})
	})
	useStore(t, rejoined, func(records *store.Store) {
		putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 2, SizeBytes: 20}, &apiv1.LedgerEntry{UnixMs: 3, SizeBytes: 30},
			&apiv1.LedgerEntry{UnixMs: 4, SizeBytes: 45}, &apiv1.LedgerEntry{UnixMs: 5, SizeBytes: 50, Mix: 7, IsPartial: true})
		require.NoError(t, records.DeleteLedgerEntry(&apiv1.LedgerEntry{UnixMs: 6}, 1))
		require.NoError(t, records.PutListCursor(9))
	})
	for range 2 {
		restoreHome(t, archive, rejoined)
		require.Equal(t, []uint64{10, 20, 35, 45, 50, 70}, readLedger(t, rejoined))
	}
	useStore(t, rejoined, func(records *store.Store) {
		cursor, err := records.GetListCursor()
		require.NoError(t, err)
		require.Zero(t, cursor)
	})
}

func newMix(state apiv1.MixState, version uint32) *apiv1.Mix {
	return &apiv1.Mix{Spec: &apiv1.MixSpec{}, Status: &apiv1.MixStatus{State: state, Version: version}}
}

func newRevisions(numbers ...uint64) (revisions []*storepb.StyleRevision) {
	for _, number := range numbers {
		revisions = append(revisions, &storepb.StyleRevision{Revision: number})
	}
	return revisions
}

func TestRestoreMergesTwoRecordsOfAMix(t *testing.T) {
	t.Parallel()
	const deltas, style = apiv1.Disclosure_DISCLOSURE_DELTAS, apiv1.Disclosure_DISCLOSURE_STYLE
	live, ended := newMix(apiv1.MixState_MIX_STATE_RUNNING, 2), newMix(apiv1.MixState_MIX_STATE_COMPLETE, 5)
	generator := &apiv1.GeneratorInfo{Version: 5, DurableUnixMs: 9}
	complete := &storepb.MixRecord{
		Mix: ended, Name: "spring", Generator: generator, RepeatedMix: 3, OwnStyles: []*apiv1.StudioWeight{{Style: "flats"}},
		Disclosure: style, DisclosureUnixMs: 8, UsedRevisions: newRevisions(1, 2), UploadedRevisionCount: 1,
	}
	unverified := &storepb.MixRecord{Mix: ended, Generator: &apiv1.GeneratorInfo{Version: 5, DurableUnixMs: 20}, IsBlendUnverified: true}
	cases := []struct{ archived, existing, expected *storepb.MixRecord }{
		{complete, nil, complete},
		{complete, &storepb.MixRecord{
			Mix: ended, Disclosure: style, HasUnrecordedUploads: true, IsBlendUnverified: true, RecoveryError: "expired",
		}, complete},
		{complete, &storepb.MixRecord{Mix: live, Generator: &apiv1.GeneratorInfo{Version: 2}, Disclosure: deltas}, complete},
		{complete, unverified, complete},
		{complete, &storepb.MixRecord{Mix: newMix(apiv1.MixState_MIX_STATE_FAILED, 5)}, complete},
		{&storepb.MixRecord{Mix: live, OwnStyles: complete.GetOwnStyles()}, unverified, unverified},
		{&storepb.MixRecord{Mix: ended, Generator: generator}, unverified, &storepb.MixRecord{Mix: ended, Generator: unverified.GetGenerator()}},
		{
			&storepb.MixRecord{Mix: live, Name: "old", IsVetoed: true, Disclosure: deltas, UsedRevisions: newRevisions(1)},
			&storepb.MixRecord{
				Mix: ended, Name: "new", Disclosure: style, HasUnrecordedUploads: true, UsedRevisions: newRevisions(2, 3), UploadedRevisionCount: 1,
			},
			&storepb.MixRecord{
				Mix: ended, Name: "new", IsVetoed: true, Disclosure: style, HasUnrecordedUploads: true,
				UsedRevisions: newRevisions(1, 2, 3), UploadedRevisionCount: 2,
			},
		},
		{
			&storepb.MixRecord{Mix: ended, Name: "spring", Generator: generator, Disclosure: deltas},
			&storepb.MixRecord{Mix: ended, IsDeleted: true},
			&storepb.MixRecord{Mix: ended, IsDeleted: true, Disclosure: deltas},
		},
		{
			&storepb.MixRecord{Mix: ended, IsDeleted: true},
			&storepb.MixRecord{Mix: ended, Generator: generator},
			&storepb.MixRecord{Mix: ended, IsDeleted: true},
		},
	}
	setNumber := func(record *storepb.MixRecord, index int) *storepb.MixRecord {
		record = proto.CloneOf(record)
		record.Mix.Spec.Number = uint64(index + 1)
		return record
	}
	putMix := func(records *store.Store, record *storepb.MixRecord) {
		if record.GetGenerator() != nil {
			require.NoError(t, records.Generators.PutGenerator(record, &storepb.Generator{Info: record.GetGenerator()}))
		}
		require.NoError(t, records.PutMix(record))
	}
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	archive := archiveStore(t, home, func(records *store.Store) {
		for index, testCase := range cases {
			putMix(records, setNumber(testCase.archived, index))
		}
	})
	useStore(t, rejoined, func(records *store.Store) {
		for index, testCase := range cases[1:] {
			putMix(records, setNumber(testCase.existing, index+1))
		}
	})
	for range 2 {
		restoreHome(t, archive, rejoined)
		useStore(t, rejoined, func(records *store.Store) {
			for index, testCase := range cases {
				actual, err := records.GetMix(uint64(index + 1))
				require.NoError(t, err)
				require.Equal(t, setNumber(testCase.expected, index).String(), actual.String())
				stored, err := records.Generators.GetGenerator(uint64(index + 1))
				require.NoError(t, err)
				require.Equal(t, actual.GetGenerator().String(), stored.GetInfo().String())
			}
			liveMixes, err := records.ListLiveMixes()
			require.NoError(t, err)
			require.Empty(t, liveMixes)
		})
	}
}

func TestHomeRestoresItsOwnBackupThatHasAMixAndNoLedger(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	archive := archiveStore(t, home, func(records *store.Store) { putSealedMix(t, records, "spring") })
	useStore(t, home, func(records *store.Store) {
		putSealedMix(t, records, "summer")
		putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 10})
	})
	restoreHome(t, archive, home)
	require.Equal(t, "summer", readMix(t, home, 7).GetName())
	require.Equal(t, []uint64{10}, readLedger(t, home))
}

func TestRestoreKeepsTheClearedNameOfALaterState(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	archive := archiveStore(t, home, func(records *store.Store) {
		putSealedMix(t, records, "spring")
		putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 10})
	})
	useStore(t, home, func(records *store.Store) { putSealedMix(t, records, "") })
	restoreHome(t, archive, home)
	require.Empty(t, readMix(t, home, 7).GetName())
}

func TestRestoreMergesIntoAStoreOfFormatVersion1ThatNoAgentUses(t *testing.T) {
	t.Parallel()
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	archive := archiveStore(t, studio.Home, func(records *store.Store) { putSealedMix(t, records, "spring") })
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(studio.Home)))
	database, err := pebble.Open(store.GetDirectory(studio.Home), &pebble.Options{})
	require.NoError(t, err)
	entry, err := proto.Marshal(&apiv1.LedgerEntry{SizeBytes: 10})
	require.NoError(t, err)
	for key, value := range map[string]string{"f": "\x01", "s": store.FormatOwner(studio.Credentials), "e\x01": string(entry)} {
		require.NoError(t, database.Set([]byte(key), []byte(value), pebble.Sync))
	}
	_, err = RestoreArchive(bytes.NewReader(archive), studio.Home)
	require.ErrorContains(t, err, "is another agent running")
	require.NoError(t, database.Close())
	restoreHome(t, archive, studio.Home)
	require.Equal(t, "spring", readMix(t, studio.Home, 7).GetName())
	require.Equal(t, []uint64{10}, readLedger(t, studio.Home))
}

func TestRestoreMergesIntoNoForeignStoreOrReusedNumber(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	archive := archiveStore(t, cluster.EnrollStudio("studio-a").Home, func(records *store.Store) {
		putSealedMix(t, records, "spring")
		putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1})
	})
	for studio, expected := range map[string]string{"studio-a": "under the number 7", "studio-b": "belongs to studio-b"} {
		home := cluster.EnrollStudio(studio).Home
		useStore(t, home, func(records *store.Store) {
			require.NoError(t, records.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, GenesisHash: []byte("other")}}}))
		})
		_, err := RestoreArchive(bytes.NewReader(archive), home)
		require.ErrorContains(t, err, expected)
		require.Empty(t, readLedger(t, home))
		require.NoFileExists(t, getGeneratorPath(home))
		require.NoFileExists(t, getIdentityPath(home, "records"))
	}
}

func TestRestoreMergesIntoAStoreThatLacksTheConsortiumsFirstID(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	original, rejoined := cluster.EnrollStudio("studio-a"), cluster.EnrollStudio("studio-a").Home
	require.NoError(t, AdoptConsortiumID(original.Credentials, "first"))
	archive := archiveStore(t, original.Home, func(records *store.Store) {
		record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7}, Status: &apiv1.MixStatus{}}, Name: "spring"}
		require.NoError(t, records.Generators.PutGenerator(record, &storepb.Generator{}))
	})
	useStore(t, rejoined, func(records *store.Store) { putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 10}) })
	restoreHome(t, archive, rejoined)
	require.Equal(t, []uint64{10}, readLedger(t, rejoined))
	// A new database takes the record from the generator, whose owner it checks.
	require.NoError(t, os.RemoveAll(store.GetDirectory(rejoined)))
	require.Equal(t, "spring", readMix(t, rejoined, 7).GetName())
}

func TestRestoreKeepsAGeneratorThatIsLaterThanTheBackup(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	record := &storepb.MixRecord{Mix: newMix(apiv1.MixState_MIX_STATE_RUNNING, 2), Name: "spring"}
	record.Mix.Spec.Number = 7
	archive := archiveStore(t, home, func(records *store.Store) { require.NoError(t, records.PutMix(record)) })
	record.Mix.Status.Version = 5
	useStore(t, home, func(records *store.Store) {
		require.NoError(t, records.Generators.PutGenerator(record, &storepb.Generator{Info: &apiv1.GeneratorInfo{Version: 5}}))
	})
	require.NoError(t, os.RemoveAll(store.GetDirectory(home)))
	restoreHome(t, archive, home)
	restored := readMix(t, home, 7)
	require.EqualValues(t, 5, restored.GetGenerator().GetVersion())
	require.EqualValues(t, 5, restored.GetMix().GetStatus().GetVersion())
}

func TestRepeatedIDMeansTheSameMixAfterAMergeAndAnImport(t *testing.T) {
	t.Parallel()
	putMix := func(number uint64) func(*store.Store) {
		request := &apiv1.MixRequest{Id: "spring", Cohort: []*apiv1.Share{{Studio: "studio-a"}}}
		spec := &apiv1.MixSpec{Number: number, CreatedUnixMs: int64(number), Request: request}
		return func(records *store.Store) {
			require.NoError(t, records.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec}}))
		}
	}
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined, moved := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home, t.TempDir()
	useStore(t, rejoined, putMix(8))
	restoreHome(t, archiveStore(t, home, putMix(7)), rejoined)
	merged := archiveStore(t, rejoined, func(*store.Store) {})
	for _, restoredHome := range []string{rejoined, moved, home} {
		restoreHome(t, merged, restoredHome)
		useStore(t, restoredHome, func(records *store.Store) {
			number, err := records.FindMix("spring")
			require.NoError(t, err)
			require.EqualValues(t, 8, number)
		})
	}
}

func TestRestoreMarksTheGapOfANewLedgerOnce(t *testing.T) {
	t.Parallel()
	archive := archiveStore(t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home, func(records *store.Store) {
		putLedgerEntries(t, records, &apiv1.LedgerEntry{UnixMs: 1, SizeBytes: 10})
	})
	home := t.TempDir()
	for range 2 {
		restoreHome(t, archive, home)
		var isMarker []bool
		useStore(t, home, func(records *store.Store) {
			require.NoError(t, records.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
				isMarker = append(isMarker, entry.GetIsStateLoss())
				return nil
			}))
		})
		require.Equal(t, []bool{false, true}, isMarker)
	}
}
