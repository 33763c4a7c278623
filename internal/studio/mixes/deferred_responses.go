package mixes

// A command in a home without an agent shows the coordinator's response, but cannot open the store. This file passes the response to
// the next agent, which would otherwise show an earlier state until it has connected.

import (
	"crypto/rand"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// deferredResponseTable has random keys. The order of its values does not matter, because no response reverts a version, a drop or an end.
var deferredResponseTable = records.NewMessageTable[*apiv1.Mix]("deferred_mix_responses")

// DeferResponse durably stores mix for the RecordResponse of the next agent that opens tables.
func DeferResponse(tables *records.Store, mix *apiv1.Mix) error {
	return tables.Update(func(batch *records.Batch) error {
		batch.UseOuterReserve() // A veto needs no free disk space.
		deferredResponseTable.Put(batch, rand.Text(), &apiv1.Mix{Spec: mix.GetSpec(), Status: mix.GetStatus()})
		return nil
	})
}

// recordDeferredResponses follows loadLiveMixes, and starts no work.
func (r *Runner) recordDeferredResponses() error {
	responses, err := deferredResponseTable.List(r.config.Records)
	if err != nil || len(responses) == 0 {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mix := range responses {
		if err := r.recordDeferredResponseLocked(mix); err != nil && !isRejectedMix(err) {
			return err
		}
	}
	if err := r.SyncProgress(); err != nil {
		return err
	}
	_ = r.config.Records.Update(func(batch *records.Batch) error { // The store logs a failure, and the next start repeats the responses.
		for key := range responses {
			deferredResponseTable.Delete(batch, key)
		}
		return nil
	})
	return nil
}

func (r *Runner) recordDeferredResponseLocked(mix *apiv1.Mix) error {
	spec := mix.GetSpec()
	if stored, err := r.store.GetMix(spec.GetNumber()); err != nil || stored != nil && !isSameMix(stored.GetMix().GetSpec(), spec) {
		return err // A restored backup can have the response of an earlier mix with this number.
	}
	_, err := r.recordResponseLocked(mix)
	return err
}
