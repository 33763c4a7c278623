package storage

import (
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// offlineReadBytes bounds the committed entries that are in memory at once.
const offlineReadBytes = 16 << 20

// WriteFinalState streams the state after the last entry of the log. It must be the only use of a newly opened Disk.
//
// The entries above the stored commit index may have been acknowledged, so the stream includes them. They may also be
// replaced later, so their writes stay in memory.
func (d *Disk) WriteFinalState(writer io.Writer) error {
	state := d.GetState()
	commitIndex := max(min(state.HardState.Commit, state.Last.Index), state.Checkpoint.Applied.Index)
	err := d.visitEntries(state.Checkpoint.Applied.Index, commitIndex, func(entries []*raftpb.Entry) error {
		_, err := d.ApplyTask(protocol.ApplyTask{Entries: entries})
		return err
	})
	if err != nil {
		return err
	}
	writes, err := d.applyInMemory(commitIndex, state.Last.Index)
	if err != nil {
		return fmt.Errorf("apply the entries above index %d: %w", commitIndex, err)
	}
	return writeStream(func(visit func(key, value []byte) bool) error {
		for key, value := range writes {
			if value != nil && !visit([]byte(key), value) {
				return nil
			}
		}
		return d.store.Load().scanSnapshot(func(key, value []byte) bool {
			_, isReplaced := writes[string(key)]
			return isReplaced || visit(key, value)
		})
	}, writer)
}

// visitEntries visits the entries in (afterIndex, lastIndex].
func (d *Disk) visitEntries(afterIndex, lastIndex uint64, visit func([]*raftpb.Entry) error) error {
	for afterIndex < lastIndex {
		entries, err := d.log.Entries(afterIndex+1, lastIndex+1, offlineReadBytes)
		if err == nil {
			err = visit(entries)
		}
		if err != nil {
			return err
		}
		afterIndex += uint64(len(entries))
	}
	return nil
}

// applyInMemory returns the writes of the entries in (afterIndex, lastIndex] by stored key. A deletion has a nil value.
func (d *Disk) applyInMemory(afterIndex, lastIndex uint64) (map[string][]byte, error) {
	batch := &storeBatch{store: d.store.Load()}
	err := d.visitEntries(afterIndex, lastIndex, func(entries []*raftpb.Entry) error {
		for _, entry := range entries {
			if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
				decoded, err := protocol.DecodeBatch(entry.GetData())
				if err != nil {
					return err
				}
				batch.addCommands(protocol.GetPosition(entry), decoded)
			}
		}
		return nil
	})
	if err == nil && len(batch.commands) > 0 {
		_, err = d.stateMachine.Apply(batch, batch.commands, func() error { return batch.err })
	}
	if err == nil && batch.deferredWrite != nil {
		err = batch.deferredWrite(batch.Set)
	}
	writes := map[string][]byte{}
	for key, value := range batch.visitWrites {
		writes[string(buildUserKey([]byte(key)))] = value
	}
	for key, index := range batch.suffixIndexes {
		writes[string(buildUserKey([]byte(key)))] = batch.suffixes[index].value
	}
	return writes, err
}
