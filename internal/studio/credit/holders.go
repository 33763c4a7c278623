package credit

import (
	"context"
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	holderCheckInterval = time.Minute
	eventHolderRevoked  = "holder_revoked"
)

// endedKeyCountTable has one record, with the latest ListRevokedHoldersResponse.ended_key_count.
var endedKeyCountTable = records.NewTable[uint64]("ended-key-count")

// WatchHolders reports each revoked key of a studio that holds one of this studio's styles, until ctx ends or the store fails.
func WatchHolders(
	ctx context.Context, store *records.Store, listHolders func(context.Context, uint64) (*apiv1.ListRevokedHoldersResponse, error),
	storeEvent func(kind, message string) error,
) error {
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, holderCheckInterval) == nil {
		knownCount, _, _ := endedKeyCountTable.Get(store, "") // Without it, earlier events are repeated.
		response, err := listHolders(ctx, knownCount)
		if err != nil || response.GetEndedKeyCount() == knownCount {
			continue
		}
		for _, holder := range response.GetHolders() {
			err := storeEvent(eventHolderRevoked, fmt.Sprintf("The key of %s, which holds a style of this studio, was revoked, replaced or removed. "+
				"Its machine may have been lost, and generators on it still draw. `sketchmix studio uses` lists what it holds.", holder))
			if err != nil {
				return err
			}
		}
		err = store.Update(func(batch *records.Batch) error {
			endedKeyCountTable.Put(batch, "", response.GetEndedKeyCount())
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
