package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// WriteBackup is WriteSnapshot with the members' present addresses, at which a restore looks for the nodes that it replaces.
func (d *Disk) WriteBackup(writer io.Writer, resolvePeer func(protocol.Peer) protocol.Peer) error {
	return d.useStore(func(current *store) error { return writeBackup(current.scanSnapshot, resolvePeer, writer) })
}

func writeBackup(
	scan func(visit func(key, value []byte) bool) error, resolvePeer func(protocol.Peer) protocol.Peer, writer io.Writer,
) error {
	return writeStream(func(visit func(key, value []byte) bool) error {
		var resolveErr error
		err := scan(func(key, value []byte) bool {
			if string(key) == checkpointKey {
				value, resolveErr = resolveCheckpoint(value, resolvePeer)
			}
			return resolveErr == nil && visit(key, value)
		})
		return errors.Join(err, resolveErr)
	}, writer)
}

func resolveCheckpoint(encoded []byte, resolvePeer func(protocol.Peer) protocol.Peer) ([]byte, error) {
	var checkpoint protocol.Checkpoint
	if err := json.Unmarshal(encoded, &checkpoint); err != nil {
		return nil, fmt.Errorf("decode the checkpoint of the state store: %w", err)
	}
	for i, member := range checkpoint.Membership.Members {
		checkpoint.Membership.Members[i].Peer = resolvePeer(member.Peer)
	}
	return json.Marshal(checkpoint)
}

// ReadBackup verifies a backup, visits the state machine's records in no particular order, and returns the members of the
// cluster that wrote it. The slices are valid only during the call.
func ReadBackup(backup io.Reader, visit func(key, value []byte)) (peers []protocol.Peer, err error) {
	var checkpoint protocol.Checkpoint
	_, err = readStream(backup, func(key, value []byte) error {
		if string(key) == checkpointKey {
			return json.Unmarshal(value, &checkpoint)
		} else if key[0] == userKeyPrefix {
			visit(key[1:], value)
		}
		return nil
	})
	for _, member := range checkpoint.Membership.Members {
		peers = append(peers, member.Peer)
	}
	return peers, err
}

// RewriteBackup copies a backup, with the result of rewrite as the value of each of the state machine's records. A nil result
// omits the record. The copy of a damaged backup is incomplete, and so is not a backup.
func RewriteBackup(backup io.Reader, writer io.Writer, rewrite func(key, value []byte) ([]byte, error)) error {
	return writeStream(func(visit func(key, value []byte) bool) error {
		isWriting := true // writeStream reports the error of a write.
		_, err := readStream(backup, func(key, value []byte) (err error) {
			if key[0] == userKeyPrefix {
				value, err = rewrite(key[1:], value)
			}
			if err == nil && value != nil && isWriting {
				isWriting = visit(key, value)
			}
			return err
		})
		return err
	}, writer)
}
