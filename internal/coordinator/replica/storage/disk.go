package storage

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// StateMachine is the replicated application. Load and Apply are never called concurrently.
type StateMachine interface {
	// Load rebuilds memory from the store, at start and after a snapshot was installed. The store stays valid
	// for concurrent reads of committed data until the next Load returns; later reads return an error.
	Load(store kv.Reader) error
	// Apply applies a batch of committed commands in order, writes to batch, calls commit exactly once and
	// returns one result per command. commit makes the batch visible in the store, atomically with the applied
	// index. It may be concurrent with reads of batch. The commands are read-only. An error is fatal to the node.
	Apply(batch kv.Batch, commands [][]byte, commit func() error) ([]any, error)
}

// Disk is an open replica. AppendTask and ApplyTask may each be called by one goroutine at a time. The other methods,
// except Close, may be called concurrently with anything.
type Disk struct {
	options      Options
	identity     protocol.Identity
	log          *segmentLog
	stateMachine StateMachine
	// purgedIndex is the value at Open.
	purgedIndex uint64
	store       atomic.Pointer[store]
	// checkpoint and generation describe store and belong to the goroutine that applies.
	checkpoint     protocol.Checkpoint
	generation     uint64
	lastGeneration atomic.Uint64
	// openStores counts the current store and the replaced ones that readers still hold.
	openStores sync.WaitGroup
}

// Open opens and verifies the replica of the named node, and loads stateMachine from it. The caller holds the lock
// of the directory. The error wraps ErrEmpty or ErrCorrupt if it is one of those.
func Open(options Options, name string, stateMachine StateMachine) (*Disk, error) {
	if !options.isReadOnly && hasInstalledSnapshot(options) {
		if err := reclaimDiscardedReplicas(options); err != nil {
			return nil, err
		}
	}
	if _, err := options.FS.Stat(options.joinPath(replicaName)); errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", options.Directory, ErrEmpty)
	}
	identity, err := openIdentity(options, name)
	if err != nil {
		return nil, err
	}
	if err := syncReplica(options); err != nil {
		return nil, err
	}
	purgedIndexes, err := listNumberedFiles(options.FS, options.joinPath(replicaName), purgedNameFormat)
	if err != nil {
		return nil, err
	}
	log, err := openLog(options.FS, options.joinPath(replicaName, logName), options.SegmentBytes, options.isReadOnly)
	if err != nil {
		return nil, err
	}
	disk := &Disk{options: options, identity: identity, log: log, stateMachine: stateMachine}
	disk.purgedIndex = slices.Max(append(purgedIndexes, 0))
	disk.lastGeneration.Store(log.state.Generation)
	if err = disk.switchStore(log.state.Generation); err == nil && !options.isReadOnly {
		err = errors.Join(disk.removeOrphanedFiles(), disk.migrateAcceptedPlans())
	}
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

func (d *Disk) getStorePath(generation uint64) string {
	return d.options.joinPath(replicaName, fmt.Sprintf(storeNameFormat, generation))
}

// switchStore makes a store the current one, loads the state machine from it and deletes the previous one.
func (d *Disk) switchStore(generation uint64) error {
	next, err := openStore(d.options, d.getStorePath(generation), false)
	if err != nil {
		return err
	}
	// Other goroutines use the store as soon as it is the current one.
	if d.checkpoint, err = readCheckpoint(next.db); err == nil {
		err = next.loadLogValues(d.log)
	}
	if err != nil {
		next.closeStore(func(error) {})
		return err
	}
	d.openStores.Add(1)
	if previous, previousGeneration := d.store.Swap(next), d.generation; previous != nil {
		defer previous.closeStore(func(err error) {
			defer d.openStores.Done()
			if err = errors.Join(err, d.RemoveStore(previousGeneration)); err != nil {
				d.options.OnBackgroundError(err)
			}
		})
	}
	d.generation = generation
	if term, err := d.log.Term(d.checkpoint.Applied.Index); err != nil || term != d.checkpoint.Applied.Term {
		return fmt.Errorf("%w: the state store is at %+v, which the log does not contain", ErrCorrupt, d.checkpoint.Applied)
	}
	if err := d.stateMachine.Load(next); err != nil {
		return fmt.Errorf("load the state machine at index %d: %w", d.checkpoint.Applied.Index, err)
	}
	return nil
}

func (d *Disk) removeOrphanedFiles() error {
	generations, err := listNumberedFiles(d.options.FS, d.options.joinPath(replicaName), storeNameFormat)
	for _, generation := range generations {
		if generation != d.generation {
			err = errors.Join(err, d.RemoveStore(generation))
		}
	}
	return errors.Join(err, d.log.pool.removeExcessSegments())
}

// GetState returns the contents of the replica. It is valid before the first task.
func (d *Disk) GetState() protocol.DiskState {
	lastIndex, _ := d.log.LastIndex()
	lastTerm, _ := d.log.Term(lastIndex)
	return protocol.DiskState{
		Identity: d.identity, Log: d.log, HardState: d.log.state.HardState, Seal: d.log.seal,
		Last: protocol.Position{Term: lastTerm, Index: lastIndex}, Checkpoint: d.checkpoint, PurgedIndex: d.purgedIndex,
	}
}

// AppendTask writes to the log and returns once the write is durable. After an error the Disk must be closed.
func (d *Disk) AppendTask(task protocol.AppendTask) error {
	err := d.useStore(func(current *store) error {
		values := current.takeShortLivedValues()
		if err := d.log.appendTask(task, values...); err != nil || len(values) == 0 {
			return err
		}
		return current.replaceWithLogValues(values)
	})
	if err == nil && d.log.pool.hasExcessSegments() {
		if d.options.RunInBackground == nil {
			err = d.log.pool.removeExcessSegments()
		} else {
			d.options.RunInBackground(d.log.pool.removeExcessSegments)
		}
	}
	if err != nil {
		return fmt.Errorf("write the log in %s: %w", d.options.Directory, err)
	}
	return nil
}

// ApplyTask advances the state machine. After an error the Disk must be closed.
func (d *Disk) ApplyTask(task protocol.ApplyTask) (protocol.ApplyResult, error) {
	if task.Snapshot != nil {
		if err := d.switchStore(task.Snapshot.Generation); err != nil {
			return protocol.ApplyResult{}, err
		}
	}
	var result protocol.ApplyResult
	writes := &storeBatch{store: d.store.Load()}
	var commandCounts []int
	for _, entry := range task.Entries {
		if entry.GetIndex() != d.checkpoint.Applied.Index+1 {
			return result, fmt.Errorf("entry %d does not follow the applied index %d", entry.GetIndex(), d.checkpoint.Applied.Index)
		}
		d.checkpoint.Applied = protocol.GetPosition(entry)
		if entry.GetType() != raftpb.EntryNormal {
			membership, err := d.checkpoint.Membership.ApplyEntry(entry)
			if err != nil {
				return result, err
			}
			d.checkpoint.Membership = membership
			result.Memberships = append(result.Memberships, membership)
			if change, _ := protocol.DecodeMemberChange(entry); len(change.Members) > 0 && len(change.Command) > 0 {
				writes.addCommands(d.checkpoint.Applied, protocol.Batch{Commands: [][]byte{change.Command}})
				commandCounts, result.Batches = append(commandCounts, 1), append(result.Batches, protocol.AppliedBatch{})
			}
		} else if len(entry.GetData()) > 0 {
			batch, err := protocol.DecodeBatch(entry.GetData())
			if err != nil {
				return result, fmt.Errorf("decode entry %d: %w", entry.GetIndex(), err)
			}
			writes.addCommands(d.checkpoint.Applied, batch)
			commandCounts = append(commandCounts, len(batch.Commands))
			result.Batches = append(result.Batches, protocol.AppliedBatch{Proposer: batch.Proposer, Sequence: batch.Sequence})
		}
	}
	results, err := d.applyCommands(writes)
	if err == nil && !d.options.isReadOnly {
		err = writes.store.drainFullBuffer()
	}
	if err != nil {
		return result, fmt.Errorf("apply the entries up to index %d: %w", d.checkpoint.Applied.Index, err)
	}
	for i, count := range commandCounts {
		result.Batches[i].Results, results = results[:count], results[count:]
	}
	result.Applied, result.PurgeIndex = d.checkpoint.Applied, d.checkpoint.PurgeIndex
	return result, nil
}

func (d *Disk) applyCommands(batch *storeBatch) ([]any, error) {
	batch.store.applyMutex.Lock()
	defer batch.store.applyMutex.Unlock()
	commands, commitCount := batch.commands, 0
	commit := func() error {
		if commitCount++; commitCount > 1 {
			return errors.New("the state machine committed a batch twice")
		}
		if batch.shouldPurge {
			d.checkpoint.PurgeIndex = d.checkpoint.Applied.Index
		}
		if batch.err == nil {
			batch.err = batch.store.commitBatch(batch, d.checkpoint)
		}
		return batch.err
	}
	if len(commands) == 0 {
		return nil, commit()
	}
	results, err := d.stateMachine.Apply(batch, commands, commit)
	if err == nil && (commitCount != 1 || len(results) != len(commands)) {
		err = fmt.Errorf("the state machine committed %d times and returned %d results for %d commands",
			commitCount, len(results), len(commands))
	}
	if err == nil {
		err = batch.err
	}
	if err != nil {
		// The state machine's memory may be ahead of the store, so no later flush may take values from it.
		batch.store.deferredWrite = func(func(_, _ []byte)) error { return err }
	}
	return results, err
}

// useStore calls use with a store that holds everything that was applied before the call, even if a snapshot
// replaces the store at that moment.
func (d *Disk) useStore(use func(*store) error) error {
	for {
		current := d.store.Load()
		err := current.useDatabase(func(*pebble.DB) error { return use(current) })
		if !errors.Is(err, ErrStoreClosed) || current == d.store.Load() {
			return err
		}
	}
}

// FlushStore makes everything that was applied before the call durable.
func (d *Disk) FlushStore() error { return d.useStore((*store).flushWrites) }

// MeasureStoreBytes returns an upper estimate of the size of a snapshot, or 0 if the Disk is closed.
func (d *Disk) MeasureStoreBytes() (sizeBytes uint64) {
	_ = d.useStore(func(current *store) error {
		sizeBytes = current.db.Metrics().DiskSpaceUsage()
		current.bufferMutex.RLock()
		defer current.bufferMutex.RUnlock()
		sizeBytes += uint64(current.logValues.countLiveBytes())
		return nil
	})
	return sizeBytes
}

// WriteSnapshot streams a consistent copy of the store while tasks continue.
func (d *Disk) WriteSnapshot(writer io.Writer) error {
	return d.useStore(func(current *store) error { return writeStream(current.scanSnapshot, writer) })
}

// ReceiveSnapshot stores a stream durably beside the current store. An AppendTask installs it, or RemoveStore deletes it.
func (d *Disk) ReceiveSnapshot(reader io.Reader) (protocol.Snapshot, error) {
	if err := reclaimDiscardedReplicas(d.options); err != nil {
		return protocol.Snapshot{}, err
	}
	snapshot := protocol.Snapshot{Generation: d.lastGeneration.Add(1)}
	err := createStore(d.options, d.getStorePath(snapshot.Generation), func(db *pebble.DB) (err error) {
		if _, err = loadStream(db, reader); err == nil {
			snapshot.Checkpoint, err = readCheckpoint(db)
		}
		return err
	})
	if err != nil {
		return snapshot, errors.Join(err, d.RemoveStore(snapshot.Generation))
	}
	return snapshot, nil
}

// RemoveStore deletes a store that is not the current one.
func (d *Disk) RemoveStore(generation uint64) error {
	return d.options.FS.RemoveAll(d.getStorePath(generation))
}

// Close waits for the readers of the store and closes the files. It flushes nothing.
func (d *Disk) Close() error {
	var storeErr error
	if current := d.store.Load(); current != nil {
		current.closeStore(func(err error) {
			storeErr = err
			d.openStores.Done()
		})
	}
	d.openStores.Wait()
	if d.options.isReadOnly {
		return storeErr
	}
	return errors.Join(storeErr, d.log.writer.file.Close())
}

// GetClusterID returns the ID of the cluster to which the replica belongs.
func (d *Disk) GetClusterID() string { return d.identity.ClusterID }
