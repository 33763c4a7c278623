package ledger

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func openStore(t *testing.T, disk vfs.FS) *store.Store {
	records, err := store.Open(disk, "store", "studio-a", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return records
}

// sumEntriesAfterCrash returns the total that the next process shows.
func sumEntriesAfterCrash(t *testing.T, disk *vfs.MemFS) (totalBytes uint64) {
	records := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer records.Close()
	require.NoError(t, New(records, func() uint64 { return 0 }).Reserve(time.Now()))
	require.NoError(t, records.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		totalBytes += entry.GetSizeBytes()
		return nil
	}))
	return totalBytes
}

func TestLedgerDoesNotUnderstateAfterACrashAndIsExactAfterClose(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	records := openStore(t, disk)
	defer records.Close()
	var sentBytes uint64
	ledger := New(records, func() uint64 { return sentBytes })
	require.NoError(t, ledger.Reserve(time.Now()))
	sendRecords := func(count int) {
		for range count {
			sizeBytes := random.IntN(16 << 10)
			require.NoError(t, ledger.PrepareWrite(sizeBytes))
			sentBytes += uint64(sizeBytes)
		}
		require.GreaterOrEqual(t, sumEntriesAfterCrash(t, disk), sentBytes)
	}
	for round := range uint32(3) {
		sendRecords(12)
		upload, err := ledger.BeginUpload(&apiv1.DeltaHeader{Mix: 1, Round: round}, nil, make([]byte, 300_000), time.Now())
		require.NoError(t, err)
		require.NoError(t, ledger.Sync())
		sendRecords(15) // The entry covers this overhead until the upload is aborted.
		require.NoError(t, ledger.EndUpload(upload))
		require.NoError(t, records.Sync())
		sendRecords(0)
	}
	require.NoError(t, ledger.Close(time.Now()))
	require.Equal(t, sentBytes, sumEntriesAfterCrash(t, disk))
}
