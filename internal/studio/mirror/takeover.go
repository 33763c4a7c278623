package mirror

import (
	"cmp"
	"crypto/rand"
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

// MarkPromotion makes the next agent in home a successor, although home may never have followed the other.
func MarkPromotion(home string) error { return atomicfile.WriteFile(getFollowerMarkerPath(home), nil) }

// EndTakeover follows the takeover's event. Until then, RecordTakeover returns true at each start.
func EndTakeover(home string) error { return atomicfile.RemoveAll(getFollowerMarkerPath(home)) }

// RecordTakeover precedes an agent's first write. If its home has followed another or was promoted, it separates the agent's writes from
// those that the other has made or may still make, marks the ledger, and returns true.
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
	err = cmp.Or(err, database.DeleteTrainingStates()) // They are not replicated, and the other home may have trained further rounds.
	// A promoted home does not know the other's latest event.
	err = cmp.Or(err, gapErr, database.RaiseEventSequence(sequence+eventSequenceGap), database.SkipLostEventSequences(), database.Sync())
	return err == nil, err
}
