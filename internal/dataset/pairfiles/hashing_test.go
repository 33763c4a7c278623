package pairfiles

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashingOfALargeFileIsInterruptedAndResumed(t *testing.T) {
	const stepCount = 4
	directory, content := t.TempDir(), make([]byte, stepCount*hashStepBytes-1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for side, sizeBytes := range map[string]int{"photos": len(content), "sketches": 1} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, side), 0o750))
		require.NoError(t, os.WriteFile(filepath.Join(directory, side, "1.png"), content[:sizeBytes], 0o600))
	}
	listing, err := ScanWithDefinitions(t.Context(), directory, nil, nil)
	require.NoError(t, err)
	fingerprints := DecodeFingerprints(nil)
	// hashFiles runs out of time after one step of the photo, or after the sketch.
	hashFiles := func(maxCallCount int64) {
		var callCount atomic.Int64
		unhashed := listing.ListUnhashedPairs(fingerprints, func(string) bool { return true })
		readCount, err := unhashed.HashUrgentFiles(t.Context(), func() bool { return callCount.Add(1) > maxCallCount })
		require.NoError(t, err)
		require.Equal(t, 1, readCount)
	}
	for range stepCount {
		require.Zero(t, fingerprints.getFingerprint(listing.Styles[0].buildFingerprintKey(listing.Styles[0].pairs[0], photoSide)).FileDigest)
		hashFiles(1)
	}
	hashFiles(sideCount)
	expected, err := listing.ComputeEntryIDs(t.Context(), func(string) bool { return true })
	require.NoError(t, err)
	require.Equal(t, map[uint64]bool{expected["photos/1.png"][0]: true}, listing.ListHashedPairs(fingerprints)[""])
}
