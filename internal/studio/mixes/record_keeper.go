package mixes

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// recordKeeper stores the records of mixes with their events, and knows which of them must be durable before a display. A new store
// has an event for each end of a mix, unless a lost store had it.
type recordKeeper struct {
	config *Config

	// mutex guards the following fields. It is taken after the runner's.
	mutex sync.Mutex
	// progressWriteCount is the store's write count after the latest record that is new, has ended, or has a newer version or
	// a further drop.
	progressWriteCount uint64
	// endTimes holds, for each end that the standby may lack, when this process has stored or loaded it.
	endTimes map[uint64]time.Time
	// earlierConnectionUnixMs is a time of the coordinator at or after which the agent of an earlier store was connected, or 0.
	earlierConnectionUnixMs int64
	// successOrdinals numbers, from 1 to successCount, the mixes for which this process has recorded a status with hasFixedRevisions.
	successCount    int
	successOrdinals map[uint64]int
	// lastSuccessOrdinals holds, by studio, the highest of those numbers among its mixes.
	lastSuccessOrdinals map[string]int
}

func newRecordKeeper(config *Config) *recordKeeper {
	return &recordKeeper{config: config, endTimes: map[uint64]time.Time{}, successOrdinals: map[uint64]int{}, lastSuccessOrdinals: map[string]int{}}
}

// putRecord stores record together with the events of its change from previous, which may be nil.
func (k *recordKeeper) putRecord(previous, record *storepb.MixRecord) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	spec, status, held := record.GetMix().GetSpec(), record.GetMix().GetStatus(), previous.GetMix().GetStatus()
	if spec.GetRequester() == k.config.Studio && status.GetState().IsFinal() &&
		(record.GetIsDeleted() || status.GetIsDeleted() || k.getMigratedFacts(spec).IsDeleted) {
		store.MarkDeleted(record, previous)
	}
	if hasFixedRevisions(spec, held, status) {
		k.successCount++
		k.successOrdinals[spec.GetNumber()] = k.successCount
		for _, share := range spec.GetRequest().GetCohort() {
			k.lastSuccessOrdinals[share.GetStudio()] = k.successOrdinals[spec.GetNumber()]
		}
	}
	isCopied, err := k.config.Store.HasCopiedHistory()
	if err := errors.Join(err, k.recordDepositUse(record)); err != nil {
		return err
	}
	hasUnreplicatedEnd := status.GetState().IsFinal() && !held.GetState().IsFinal() && k.config.HasStandby != nil && k.config.HasStandby()
	if hasUnreplicatedEnd {
		if err := k.config.Store.AddUnreplicatedEnd(spec.GetNumber()); err != nil {
			return err
		}
	}
	isHistory := previous == nil && !isCopied && k.isKnownToEarlierStoreLocked(record.GetMix())
	err = k.config.Store.PutMix(record, k.config.OnChange(k.omitRepeatedApproval(previous), k.omitRepeatedApproval(record), isHistory)...)
	if previous == nil || status.GetState().IsFinal() || status.GetVersion() > held.GetVersion() ||
		status.CountActiveMembers() < held.CountActiveMembers() {
		k.progressWriteCount = k.config.Store.GetWriteCount()
	}
	if hasUnreplicatedEnd {
		k.endTimes[spec.GetNumber()] = time.Now()
	}
	return err
}

// omitRepeatedApproval returns record, which may be nil, without the coordinator's need for an approval that the owner has given.
func (k *recordKeeper) omitRepeatedApproval(record *storepb.MixRecord) *storepb.MixRecord {
	spec, members := record.GetMix().GetSpec(), record.GetMix().GetStatus().GetMembers()
	index := spec.FindMember(k.config.Studio)
	if index < 0 || index >= len(members) || !members[index].GetNeedsApproval() || !k.config.Decisions.GetPolicy().IsMixApproved(spec) {
		return record
	}
	record = proto.CloneOf(record)
	record.Mix.Status.Members[index].NeedsApproval = false
	return record
}

// hasFixedRevisions reports whether the change from held to status fixes the partners' revisions in the generator. In a mix of deposits,
// the version and each replacement do so before the success.
func hasFixedRevisions(spec *apiv1.MixSpec, held, status *apiv1.MixStatus) bool {
	if spec.UsesDeposits() {
		return status.GetHasFinishedRounds() && (!held.GetHasFinishedRounds() || status.CountReplacedDeposits() != held.CountReplacedDeposits())
	}
	return HasSucceeded(status) && !HasSucceeded(held) && !IsLocal(spec)
}

// SyncProgress makes the versions of all records durable. It must precede the display of a mix, because a restarted agent
// shows its stored records until it has connected. The fsync of any upload since then saves that of the store.
func (k *recordKeeper) SyncProgress() error {
	k.mutex.Lock()
	writeCount := k.progressWriteCount
	k.mutex.Unlock()
	return k.config.Group.CheckStoreError(k.config.Store.SyncForDisplay(writeCount))
}

// GetSuccessCount returns the number of changes with hasFixedRevisions that this process has recorded.
func (k *recordKeeper) GetSuccessCount() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.successCount
}

// HasStudioSucceededSince reports whether HasSucceededSince holds for any mix that includes studio.
func (k *recordKeeper) HasStudioSucceededSince(studio string, successCount int) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.lastSuccessOrdinals[studio] > successCount
}

// HasSucceededSince reports whether the revisions of a mix were fixed after GetSuccessCount returned successCount.
func (k *recordKeeper) HasSucceededSince(number uint64, successCount int) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.successOrdinals[number] > successCount
}

// isKnownToEarlierStoreLocked reports whether a lost store has recorded the end of mix, which has no summary. Only the requester's
// agent completes a mix.
func (k *recordKeeper) isKnownToEarlierStoreLocked(mix *apiv1.Mix) bool {
	spec, status := mix.GetSpec(), mix.GetStatus()
	facts := k.getMigratedFacts(spec)
	return (spec.GetRequester() == k.config.Studio && HasSucceeded(status)) || status.GetEndedUnixMs() < k.earlierConnectionUnixMs ||
		facts.State.IsFinal() || facts.hasDrop(spec.FindMember(k.config.Studio))
}

// findEarlierConnection sets earlierConnectionUnixMs from the ended mixes that the store lacks, unless it has copied the list.
func (k *recordKeeper) findEarlierConnection(ctx context.Context, cursor uint64) error {
	if isCopied, err := k.config.Store.HasCopiedHistory(); isCopied || err != nil {
		return err
	}
	for {
		page, err := k.config.Client.ListMixes(ctx, cursor)
		if len(page) == 0 || err != nil {
			return err
		}
		for _, mix := range page {
			cursor = mix.GetSpec().GetNumber()
			if record, err := k.config.Store.GetMix(cursor); err != nil {
				return err
			} else if record == nil && mix.GetStatus().GetState().IsFinal() {
				k.mutex.Lock()
				k.earlierConnectionUnixMs = max(k.earlierConnectionUnixMs, getConnectionUnixMs(mix, k.config.Studio))
				k.mutex.Unlock()
			}
		}
	}
}

// getConnectionUnixMs returns a time of the coordinator at or after which the agent of studio has worked on mix, or 0.
func getConnectionUnixMs(mix *apiv1.Mix, studio string) int64 {
	spec, status := mix.GetSpec(), mix.GetStatus()
	switch index := spec.FindMember(studio); {
	case index == 0 && HasSucceeded(status):
		return status.GetEndedUnixMs()
	case index > 0 && spec.UsesDeposits():
	case index == 0, index > 0 && index < len(status.GetMembers()) && status.GetMembers()[index].GetContributionCount() > 0:
		return spec.GetCreatedUnixMs()
	}
	return 0
}

func (k *recordKeeper) markHistoryCopied() error {
	if isCopied, err := k.config.Store.HasCopiedHistory(); isCopied || err != nil {
		return err
	}
	return errors.Join(k.config.Store.MarkHistoryCopied(), k.config.Store.Sync())
}
