package mixes

// This file records the mixes that the session does not report.

import (
	"context"
	"errors"
	"math"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// maxUnlistedMixCount is the number of mixes that the session reports between two calls of CopyMixList. They have about 20 KB.
const maxUnlistedMixCount = 100

// countUnlistedMixLocked is called for each mix that the runner learns of.
func (r *Runner) countUnlistedMixLocked() {
	if r.unlistedMixCount++; r.unlistedMixCount%maxUnlistedMixCount == 0 {
		lifecycle.SendTrigger(r.listTrigger)
	}
}

// waitForHistoryTrigger advances the store's cursor meanwhile, so that the cost of a connection does not grow with the previous
// session. The session's reports cannot advance it, because only the list shows the uploads of another agent of this studio.
func (r *Runner) waitForHistoryTrigger(ctx context.Context) error {
	lostMixTicker := time.NewTicker(lostMixPollInterval)
	defer lostMixTicker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.historyTrigger:
			return nil
		case <-r.listTrigger:
			if err := r.CopyMixList(ctx); err != nil && ctx.Err() == nil {
				r.logger.Warn("cannot copy the coordinator's list of mixes", "error", err)
			}
		case <-lostMixTicker.C:
			if err := r.exchangeLostMixes(ctx); err != nil && ctx.Err() == nil {
				r.logger.Warn("cannot exchange the mixes that a restore of the cluster has lost", "error", err)
			}
		}
	}
}

// runHistoryLoop runs after each connection. It records the mixes that the session does not
// report: those that ended while the agent was away, or before its state directory was lost.
func (r *Runner) runHistoryLoop(ctx context.Context) error {
	_, isRecording := r.config.Observer.(client.MixListObserver)
	var observedRestoreUnixMs, comparedRestoreUnixMs int64
	for r.waitForHistoryTrigger(ctx) == nil {
		err := errors.Join(r.CopyMixList(ctx), r.sendDeletions(ctx))
		if restoreUnixMs := r.client.GetRestoreUnixMs(); err == nil && isRecording && restoreUnixMs != observedRestoreUnixMs {
			// The observer sees the whole list, because a restore may have lost or failed mixes below the store's cursor.
			if err = r.visitListedMixes(ctx, func(*apiv1.Mix) {}); err == nil {
				observedRestoreUnixMs = restoreUnixMs
			}
		}
		if restoreUnixMs := r.client.GetRestoreUnixMs(); err == nil && restoreUnixMs != comparedRestoreUnixMs {
			if err = r.repeatLostDeletions(ctx); err == nil {
				comparedRestoreUnixMs = restoreUnixMs
			}
		}
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot synchronize with the coordinator", "error", err)
		}
	}
	return nil
}

// visitListedMixes reads the coordinator's whole list.
func (r *Runner) visitListedMixes(ctx context.Context, visit func(*apiv1.Mix)) error {
	for cursor := uint64(0); ; {
		page, err := r.client.ListMixes(ctx, cursor)
		if len(page) == 0 || err != nil {
			return err
		}
		for _, mix := range page {
			visit(mix)
		}
		cursor = page[len(page)-1].GetSpec().GetNumber()
	}
}

// CopyMixList records the mixes of the coordinator's list that are above the store's cursor. That cursor stays below a mix whose
// outcome has yet to replace its final record, because no later session asks for it.
func (r *Runner) CopyMixList(ctx context.Context) error {
	cursor, err := r.store.GetListCursor()
	if err == nil {
		err = r.findEarlierConnection(ctx, cursor)
	}
	maxStoredCursor := uint64(math.MaxUint64)
	for err == nil {
		var page []*apiv1.Mix
		if page, err = r.client.ListMixes(ctx, cursor); len(page) == 0 {
			break
		}
		for _, mix := range page {
			err := r.RecordResponse(mix)
			if err == nil {
				err = r.recordReportedUploads(mix)
			}
			if err != nil && !isRejectedMix(err) {
				return err
			}
			if !mix.GetStatus().GetState().IsFinal() {
				record, err := r.store.GetMix(mix.GetSpec().GetNumber())
				if err != nil {
					return err
				} else if IsOutcomeUnknown(record, r.studio) {
					maxStoredCursor = min(maxStoredCursor, mix.GetSpec().GetNumber()-1)
				}
			}
		}
		cursor = page[len(page)-1].GetSpec().GetNumber()
		err = r.store.PutListCursor(min(cursor, maxStoredCursor))
	}
	if err != nil {
		return err
	}
	return errors.Join(r.store.AddStyleHolders(r.client.GetStyleHolders()), r.markHistoryCopied(), r.exchangeLostMixes(ctx))
}
