package ledger

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestEntriesSumToByteCounter(t *testing.T) {
	records, err := store.Open(vfs.NewMem(), "store", "studio-a", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer records.Close()
	var sentBytes uint64
	ledger, now := New(records, func() uint64 { return sentBytes }), time.Unix(1_000_000, 0)
	listSizesByRound := func() map[uint32][]uint64 {
		sizes := map[uint32][]uint64{}
		require.NoError(t, records.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
			sizes[entry.GetRound()] = append(sizes[entry.GetRound()], entry.GetSizeBytes())
			return nil
		}))
		return sizes
	}

	header := &apiv1.DeltaHeader{Mix: 1, Round: 1}
	repeated, err := ledger.BeginUpload(header, []string{"trunk"}, make([]byte, 500), now)
	require.NoError(t, err)
	require.Equal(t, map[uint32][]uint64{1: {500}}, listSizesByRound(), "the entry precedes the transmission")
	sentBytes += 300
	require.NoError(t, ledger.Flush(now))
	sentBytes += 200 + 500 + 70
	require.NoError(t, ledger.RecordTransmission(header, now))
	require.NoError(t, ledger.RecordTransmission(header, now))
	require.NoError(t, ledger.EndUpload(repeated))
	require.NoError(t, ledger.Flush(now))

	interrupted, err := ledger.BeginUpload(&apiv1.DeltaHeader{Mix: 1, Round: 2}, nil, make([]byte, 900), now)
	require.NoError(t, err)
	sentBytes += 400
	require.NoError(t, ledger.EndUpload(interrupted))
	require.NoError(t, ledger.Flush(now))
	sentBytes += 30
	require.NoError(t, ledger.Flush(now.Add(overheadPeriod)))
	require.Equal(t, map[uint32][]uint64{0: {470, 30}, 1: {500, 500}}, listSizesByRound())

	header = &apiv1.DeltaHeader{Mix: 1, Round: 3}
	partial, err := ledger.BeginUpload(header, nil, make([]byte, 900), now)
	require.NoError(t, err)
	ledger.RecordProgress(header, 600)
	sentBytes += 620
	require.NoError(t, ledger.EndUpload(partial))
	require.NoError(t, ledger.Flush(now.Add(overheadPeriod)))
	require.Equal(t, map[uint32][]uint64{0: {470, 50}, 1: {500, 500}, 3: {600}}, listSizesByRound())
	require.NoError(t, records.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		require.Equal(t, entry.GetRound() == 3, entry.GetIsPartial())
		return nil
	}))
}

func TestResumedUploadsAreCountedOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records, err := store.Open(vfs.NewMem(), "store", "studio-a", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer records.Close()
		var sentBytes uint64
		ledger, now := New(records, func() uint64 { return sentBytes }), time.Unix(1_000_000, 0)
		header, payload := &apiv1.DeltaHeader{Mix: 1, Round: 1}, make([]byte, 2*apiv1.MaxInlineBytes)
		for range rapid.IntRange(1, 3).Draw(t, "callCount") {
			upload, err := ledger.BeginUpload(header, nil, payload, now)
			require.NoError(t, err)
			for range rapid.IntRange(0, 3).Draw(t, "attemptCount") {
				writtenBytes := rapid.IntRange(0, len(payload)).Draw(t, "writtenBytes")
				ledger.RecordProgress(header, writtenBytes)
				sentBytes += uint64(writtenBytes) + 50
				if rapid.Bool().Draw(t, "reachesEnd") {
					require.NoError(t, ledger.RecordTransmission(header, now))
				}
			}
			require.NoError(t, ledger.EndUpload(upload))
		}
		require.NoError(t, ledger.Flush(now))
		var totalBytes uint64
		require.NoError(t, records.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
			totalBytes += entry.GetSizeBytes()
			require.True(t, entry.GetMix() == 0 || entry.GetIsPartial() || entry.GetSizeBytes() == uint64(len(payload)))
			return nil
		}))
		require.Equal(t, sentBytes, totalBytes)
	})
}
