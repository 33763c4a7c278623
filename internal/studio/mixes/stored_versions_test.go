package mixes

import (
	"archive/zip"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestStoredVersionLogHasTheUnfinishedMix(t *testing.T) {
	const mixNumber, expectedVersion = 2, 2
	archive, err := zip.OpenReader("../../compatibility/testdata/version-3-settings.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	versions, err := compactVersionLog(filepath.Join(directory, "paris"))
	require.NoError(t, err)
	versionsByNumber := map[uint64]uint32{}
	for key, version := range versions {
		versionsByNumber[key.number] = version
	}
	require.EqualValues(t, expectedVersion, versionsByNumber[mixNumber])
}

func TestStoredEndLogHasTheCancelledMix(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, os.DirFS("../../compatibility/upgrade/testdata/identity/8c66fc6/rejoined")))
	states, err := compactLog(getEndLogPath(home))
	require.NoError(t, err)
	require.Equal(t, map[mixKey]uint32{{number: 1, seed: 0xcd96629d22e23631}: uint32(apiv1.MixState_MIX_STATE_CANCELLED)}, states)
}

func TestStoredEndLogHasTheFailuresOfARemovedStudio(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, os.DirFS("../../compatibility/upgrade/testdata/identity/a1d6291/removed")))
	values, err := compactLog(getEndLogPath(home))
	require.NoError(t, err)
	require.Equal(t, map[mixKey]uint32{
		{number: 1, seed: 0xbd11cfe038fef78d}: loggedOtherOutcome,
		{number: 2, seed: 0xea3f5ad04da85a09}: loggedUnknownOutcome,
	}, values)
}

func TestStoredEndLogHasTheDisclosures(t *testing.T) {
	archive, err := zip.OpenReader("../../compatibility/testdata/version-3-end-details.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	values, err := compactLog(getEndLogPath(filepath.Join(directory, "lagos")))
	require.NoError(t, err)
	runner := &Runner{loggedEnds: values}
	var disclosures []apiv1.Disclosure
	for key, value := range values {
		if value == uint32(apiv1.MixState_MIX_STATE_COMPLETE) {
			spec := &apiv1.MixSpec{Number: key.number, GenesisHash: binary.BigEndian.AppendUint64(nil, key.seed)}
			disclosures = append(disclosures, runner.getLoggedDisclosure(spec))
		}
	}
	require.Equal(t, []apiv1.Disclosure{apiv1.Disclosure_DISCLOSURE_STYLE}, disclosures)
}

func TestStoredEndLogHasTheDropsAndCounts(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, os.DirFS("../../compatibility/upgrade/testdata/identity/d94286f/partial")))
	values, err := compactLog(getEndLogPath(home))
	require.NoError(t, err)
	var seed uint64
	for key, value := range values {
		if value>>disclosureShift != 0 {
			seed = ^key.seed
		}
	}
	require.Equal(t, map[mixKey]uint32{
		{}:            1,
		{1, seed}:     uint32(apiv1.MixState_MIX_STATE_PARTIAL),
		{1, ^seed}:    values[mixKey{1, ^seed}]>>disclosureShift<<disclosureShift | 1<<2,
		{1, seed + 1}: 3,
		{1, seed + 3}: 3,
		{1, seed + 4}: 3,
	}, values)
}
