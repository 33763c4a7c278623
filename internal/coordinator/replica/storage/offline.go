package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// offlineReadBytes bounds the entries that are applied at once.
const offlineReadBytes = 16 << 20

// WriteOfflineBackup streams the state after the last entry of a stopped node's log, and returns the index of that entry. The
// entries above the stored commit index may have been acknowledged, so it includes them. It writes nothing to the directory.
func WriteOfflineBackup(
	options Options, name string, stateMachine StateMachine, resolvePeer func(protocol.Peer) protocol.Peer, writer io.Writer,
) (lastIndex uint64, err error) {
	options.FS, options.isReadOnly = readOnlyFS{options.FS}, true
	disk, err := Open(options, name, stateMachine)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	lastIndex = disk.GetState().Last.Index
	for disk.checkpoint.Applied.Index < lastIndex {
		entries, err := disk.log.Entries(disk.checkpoint.Applied.Index+1, lastIndex+1, offlineReadBytes)
		if err == nil {
			_, err = disk.ApplyTask(protocol.ApplyTask{Entries: entries})
		}
		if err != nil {
			return 0, err
		}
	}
	current := disk.store.Load()
	current.swapBuffers() // This completes the deferred writes.
	hasState := false
	err = errors.Join(current.drainErr, current.scanUndrained(func(_, _ []byte) bool {
		hasState = true
		return false
	}))
	if err != nil {
		return 0, err
	} else if !hasState {
		return 0, fmt.Errorf("%s holds no state, because node %q has not copied it or has never served: back up another node",
			options.Directory, name)
	}
	checkpoint, err := json.Marshal(disk.checkpoint)
	if err != nil {
		return 0, err
	}
	return lastIndex, writeBackup(func(visit func(key, value []byte) bool) error {
		if !visit([]byte(checkpointKey), checkpoint) {
			return nil
		}
		return current.scanUndrained(visit)
	}, resolvePeer, writer)
}

// scanUndrained visits the state machine's records, by stored key, in a store that is idle after swapBuffers.
func (s *store) scanUndrained(visit func(key, value []byte) bool) error {
	if shouldContinue, err := scanLogValues(s.logValues, visit); err != nil || !shouldContinue {
		return err
	}
	writes := map[string][]byte{}
	s.draining.copyRange(writes, nil, nil)
	scanStored := func(visit func(key, value []byte) bool) error { return scanUserKeys(s.db, nil, nil, visit) }
	return mergeScan(writes, scanStored, func(key, value []byte) bool {
		_, isInLog := s.logValues.values[string(key)]
		return isInLog || visit(buildUserKey(key), value)
	})
}
