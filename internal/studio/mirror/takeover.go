package mirror

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// eventSequenceGap exceeds the number of events that a cut-off agent can add before it returns.
const eventSequenceGap = 1 << 20

// takeoverTable has the Unix time of each takeover, in milliseconds, under a random key.
var takeoverTable = records.NewTable[int64]("takeovers")

// RecordTakeover precedes an agent's first write. If its home has followed another, it separates the agent's writes from those that
// the other may still make, marks the ledger, and returns true.
func RecordTakeover(home string, tables *records.Store, database *store.Store) (isTakeover bool, err error) {
	_, markerErr := os.Stat(getFollowerMarkerPath(home))
	earlier, err := takeoverTable.List(tables)
	if isTakeover, err = markerErr == nil, cmp.Or(ignoreNotExist(markerErr), err); err != nil || (!isTakeover && len(earlier) == 0) {
		return false, err
	}
	err = tables.Update(func(batch *records.Batch) error {
		if batch.AdvanceClock(); isTakeover {
			takeoverTable.Put(batch, rand.Text(), time.Now().UnixMilli())
		}
		return nil
	})
	if err != nil || !isTakeover {
		return false, err
	}
	sequence, err := database.GetEventSequence()
	gapErr := database.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: time.Now().UnixMilli(), IsTakeover: true}, 0)
	if err := cmp.Or(err, gapErr, errors.Join(database.RaiseEventSequence(sequence+eventSequenceGap), database.Sync())); err != nil {
		return false, err
	}
	return true, atomicfile.RemoveAll(getFollowerMarkerPath(home))
}
