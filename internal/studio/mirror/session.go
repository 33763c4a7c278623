package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// A request is sent once it has maxRequestBytes or maxRequestItemCount, which bound the work that an interruption wastes.
const maxRequestBytes, maxRequestItemCount = 4 << 20, 4096

// comparisonInterval bounds the time for which a missing file of either home stays unnoticed during a connection.
const comparisonInterval = time.Minute

// session is the agent's side of one connection.
type session struct {
	config     *SourceConfig
	replica    *replica
	connection *stream
	ctx        context.Context
	cancel     context.CancelCauseFunc
	// waiters passes the channels that are closed once the follower has all earlier writes.
	waiters chan chan struct{}
	// followerID is set before hasCaughtUp.
	followerID  string
	hasCaughtUp atomic.Bool

	unsent keySets
	// lostFiles has the files that the agent could not send, as differences that the follower may have.
	lostFiles map[itemKey]bool
	// writes is the next request, and writeBytes the size of its values.
	writes     []*mirrorpb.Item
	writeBytes int
	// recordedTrafficBytes is that field of the next request.
	recordedTrafficBytes uint64
}

func (s *session) callFollower(request *mirrorpb.Request) (*mirrorpb.Response, error) {
	request.Header, request.RecordedTrafficBytes = s.connection.buildHeader(), s.recordedTrafficBytes
	if err := cmp.Or(s.ctx.Err(), s.replica.guard.checkHome()); err != nil {
		return nil, err
	} else if err := s.connection.sendMessage(request); err != nil {
		return nil, err
	}
	response, err := s.receiveResponse()
	// The follower reports the bytes again unless it gets the next request, so a reconciliation that keeps failing must not record them.
	if err == nil && s.hasCaughtUp.Load() && s.config.RecordTraffic != nil {
		s.recordedTrafficBytes, err = response.GetPendingTrafficBytes(), s.config.RecordTraffic(response.GetPendingTrafficBytes())
	}
	return response, err
}

func (s *session) receiveResponse() (*mirrorpb.Response, error) {
	response := &mirrorpb.Response{}
	if err := s.connection.receiveMessage(response); err != nil {
		return nil, err
	} else if response.GetError() != "" {
		return nil, fmt.Errorf("the standby has failed: %s", response.GetError())
	}
	return response, checkItems(response.GetItems())
}

// replicateHome returns why the connection has ended.
func (s *session) replicateHome() error {
	greeting, err := s.receiveResponse()
	if err != nil {
		_ = s.connection.sendMessage(&mirrorpb.Request{Header: s.connection.buildHeader()}) // The follower then reports the difference too.
		return err
	}
	s.followerID = greeting.GetFollowerId()
	defer s.replica.collectChanges(nil)
	if err := s.reconcileHomes(); err != nil {
		return err
	}
	s.config.Logger.Info("the standby has a current copy")
	s.hasCaughtUp.Store(true)
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	comparisons := time.NewTicker(comparisonInterval)
	defer comparisons.Stop()
	for {
		var waiters []chan struct{}
		lastPolledCollection := identityCollection
		select {
		case <-s.ctx.Done():
			return nil
		case <-heartbeats.C:
			lastPolledCollection = keptStyleCollection
		case <-comparisons.C:
			if err := s.compareFiles(); err != nil {
				return err
			}
		case waiter := <-s.waiters:
			waiters = append(waiters, waiter)
		}
		waiters = s.appendWaiters(waiters)
		if err := s.sendChanges(lastPolledCollection); err != nil {
			return err
		} else if err := s.repairLostFiles(); err != nil {
			return err
		}
		for _, waiter := range waiters {
			close(waiter)
		}
	}
}

func (s *session) appendWaiters(waiters []chan struct{}) []chan struct{} {
	for {
		select {
		case waiter := <-s.waiters:
			waiters = append(waiters, waiter)
		default:
			return waiters
		}
	}
}

// reconcileHomes makes both homes the union of their contents.
func (s *session) reconcileHomes() error {
	differences, err := s.findDifferences()
	if err == nil {
		err = s.mergeFollower(differences)
	}
	// A discarded mix leaves the follower first, because another one has its ID.
	for item, isInFollower := range differences {
		if err == nil && item.collection == mixCollection && isInFollower && s.replica.index.getDigest(item) == 0 {
			err = s.sendDiscardedMix(item)
		}
		s.replica.markChanged(item)
	}
	if err != nil {
		return err
	}
	defer clear(s.lostFiles) // The merge has taken whatever the follower has of them.
	return s.sendChanges(keptStyleCollection)
}

// compareFiles marks every difference as changed. The next sendChanges repairs the follower's files, and finds the agent's lost ones.
// The only record that a follower writes by itself is the revocation of a deleted owner token.
func (s *session) compareFiles() error {
	differences, err := s.findDifferences()
	s.replica.markChanged(slices.Collect(maps.Keys(differences))...)
	maps.DeleteFunc(differences, func(item itemKey, isInFollower bool) bool {
		return !isInFollower || !strings.HasPrefix(item.key, account.RevokedOwnerTokenTable.GetName()+"\x00")
	})
	if err != nil || len(differences) == 0 {
		return err
	}
	return s.mergeFollower(differences)
}

func (s *session) repairLostFiles() error {
	if len(s.lostFiles) == 0 {
		return nil
	}
	defer clear(s.lostFiles)
	return s.mergeFollower(s.lostFiles)
}

// findDifferences returns the items that differ, and whether the follower has each.
func (s *session) findDifferences() (map[itemKey]bool, error) {
	if err := s.replica.refreshIndex(); err != nil {
		return nil, err
	}
	own := s.replica.index
	s.replica.collectChanges(&s.unsent)
	response, err := s.callFollower(&mirrorpb.Request{BucketDigests: own.bucketDigests[:]})
	differences := map[itemKey]bool{}
	for _, bucket := range response.GetDifferentBuckets() {
		for item := range own.buckets[bucket%bucketCount] {
			differences[item] = false
		}
	}
	for _, listed := range response.GetItems() {
		item := getItemKey(listed)
		if differences[item] = true; own.getDigest(item) == listed.GetDigest() {
			delete(differences, item)
		}
	}
	return differences, err
}

// sendChanges returns once the follower has every change so far.
func (s *session) sendChanges(lastPolledCollection int) error {
	if err := s.replica.pollFiles(lastPolledCollection); err != nil {
		return err
	}
	if err := s.sendCollections(collectionCount - 1); err != nil {
		return err
	}
	return s.flushWrites()
}

// sendCollections adds the changes of the collections up to last to the writes. It reads a value before it takes the changes of the
// earlier collections, and sends it after them, so that the follower has what the value depends on.
func (s *session) sendCollections(last int) error {
	if last < 0 {
		return nil
	}
	keys := s.replica.takeKeys(&s.unsent, last)
	if len(keys) == 0 {
		return s.sendCollections(last - 1)
	}
	for len(keys) > 0 {
		var items []*mirrorpb.Item
		var err error
		if items, keys, err = s.readItems(last, keys); err == nil && last == tableCollection {
			err = s.replica.pollFiles(baseCollection) // A deposit's record depends on its one-time training.
		}
		if err = cmp.Or(err, s.sendCollections(last-1)); err != nil {
			return err
		}
		if last == tableCollection {
			s.resendReaddedFiles(items)
		}
		if s.writes, s.writeBytes = append(s.writes, items...), s.writeBytes+countBytes(items); s.writeBytes >= maxRequestBytes || len(s.writes) >= maxRequestItemCount {
			if err := s.flushWrites(); err != nil {
				return err
			}
		}
	}
	return nil
}

// resendReaddedFiles follows the reading of the files that precede sent. The follower deletes such a file if sent has its outdated tombstone.
func (s *session) resendReaddedFiles(sent []*mirrorpb.Item) {
	decoded, _ := decodeRecords(sent) // readItems has encoded them.
	for _, record := range decoded {
		if len(record.Value) == 0 && len(records.FindRecord(s.replica.tables, record.Table, record.Key).Value) > 0 {
			s.replica.markChanged(listChangedItems([]records.Record{record})...)
		}
	}
}

func countBytes(items []*mirrorpb.Item) (sizeBytes int) {
	for _, item := range items {
		sizeBytes += len(item.GetValue())
	}
	return sizeBytes
}

// readItems reads the first of keys, up to the size of a request. It reads the tables whole, and also the records that change meanwhile,
// so that the follower never has a part of a batch.
func (s *session) readItems(collection int, keys []string) (items []*mirrorpb.Item, remainingKeys []string, err error) {
	isAtomic := collection == tableCollection
	for sizeBytes := 0; len(keys) > 0 && (isAtomic || (sizeBytes < maxRequestBytes && len(items) < maxRequestItemCount)); {
		value, err := s.replica.collections[collection].readValue(keys[0])
		files, isFile := s.replica.collections[collection].(*directoryFiles)
		switch item := (itemKey{collection, keys[0]}); {
		case err != nil && !errors.Is(err, errUnreadable):
			return nil, nil, err
		case value != nil || !isFile || (err == nil && files.sendsDeletion(item)):
			items, sizeBytes = append(items, newItem(item, value)), sizeBytes+len(value)
		case !files.isCache && !s.isRemovedFile(item): // A kept style is also incomplete while it is written.
			s.lostFiles[item] = true
		}
		if keys = keys[1:]; len(keys) == 0 && isAtomic {
			keys = s.replica.takeKeys(&s.unsent, collection)
		}
	}
	return slices.Clip(items), keys, nil
}

// isRemovedFile reports whether a tombstone explains the absence of a generator or a workspace file.
func (s *session) isRemovedFile(item itemKey) bool {
	if item.collection != generatorCollection {
		return item.collection == workspaceCollection && workspace.IsRemoved(s.replica.tables, item.key)
	}
	number, _ := strconv.ParseUint(item.key, 10, 64) // 0 is no mix.
	record, _ := s.replica.store.GetMix(number)      // The sending of the record reports an error.
	return record == nil || record.GetIsDeleted()
}

func (s *session) sendDiscardedMix(item itemKey) error {
	value, err := s.replica.collections[mixCollection].readValue(item.key)
	if err == nil && value == nil {
		s.writes = append(s.writes, newItem(item, nil))
	}
	return err
}

func (s *session) flushWrites() error {
	_, err := s.callFollower(&mirrorpb.Request{Writes: s.writes})
	s.writes, s.writeBytes = nil, 0
	return err
}
