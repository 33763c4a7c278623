package server

// A node forwards a slow upload's bytes to its peers as they arrive, so that the client can resume it there if the node is lost.
// journal/bugs/interrupted-upload-restarts.md has the measurements. A note has this layout, with little-endian numbers:
//
//	digest [32]byte | size_bytes uint32 | offset_bytes uint32 | length of the studio's ID byte | that ID | the bytes from offset_bytes
//
// A note without such bytes says that the body is no longer needed.

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// forwardingDelay exempts the bodies that cost their links little to repeat.
	forwardingDelay = 250 * time.Millisecond
	// forwardedBytesPerSecond bounds what forwarding adds to each link between nodes. It covers 16 uplinks of 1 Mbit/s per node.
	forwardedBytesPerSecond = 2_000_000
	// minForwardedBytes bounds the number of notes, which share their queues with the log's messages.
	minForwardedBytes = 4096
	noteHeaderBytes   = sha256.Size + 4 + 4 + 1
)

// noteSender is an optional extension of a Node.
type noteSender interface {
	BroadcastNote(note []byte)
	SetNoteHandler(handle func(note []byte))
}

func encodeNote(key partialBodyKey, offsetBytes int, part []byte) []byte {
	note := append(make([]byte, 0, noteHeaderBytes+len(key.studio)+len(part)), key.digest...)
	note = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(note, uint32(key.sizeBytes)), uint32(offsetBytes))
	return append(append(append(note, byte(len(key.studio))), key.studio...), part...)
}

// handleNote ignores a malformed note. The digest of the whole body is checked before any use.
func (s *Server) handleNote(note []byte) {
	if len(note) < noteHeaderBytes || len(note) < noteHeaderBytes+int(note[noteHeaderBytes-1]) {
		return
	}
	partIndex, offsetBytes := noteHeaderBytes+int(note[noteHeaderBytes-1]), uint64(binary.LittleEndian.Uint32(note[sha256.Size+4:]))
	key, part := partialBodyKey{
		studio: string(note[noteHeaderBytes:partIndex]), digest: string(note[:sha256.Size]),
		sizeBytes: uint64(binary.LittleEndian.Uint32(note[sha256.Size:])),
	}, note[partIndex:]
	if len(part) == 0 {
		s.partialBodies.takeBody(key)
	} else if offsetBytes+uint64(len(part)) <= min(key.sizeBytes, apiv1.MaxBudgetBytes) {
		s.partialBodies.extendBody(key, int(offsetBytes), part)
	}
}

// forwardBody follows each chunk. Bytes that are too few, or exceed the node's rate, wait for the next one.
func (u *largeUpload) forwardBody(body *bodyProgress) {
	server, part := u.server, body.payload[u.forwardedBytes:]
	if server.notes == nil || !u.canResume || len(part) < minForwardedBytes || server.directory.featureLevel.Load() < 5 ||
		body.lastChunkTime.Sub(body.firstChunkTime) < forwardingDelay || !server.forwardingLimiter.AllowN(time.Now(), len(part)) {
		return
	}
	server.notes.BroadcastNote(encodeNote(u.getPartialBodyKey(), u.forwardedBytes, part))
	u.forwardedBytes, u.isForwarded = len(body.payload), true
}

// discardForwardedBody frees the peers' parts of a body that the client will not offer again.
func (u *largeUpload) discardForwardedBody() {
	if u.isForwarded && u.server.notes != nil && u.server.directory.featureLevel.Load() >= 5 {
		u.server.notes.BroadcastNote(encodeNote(u.getPartialBodyKey(), 0, nil))
	}
}
