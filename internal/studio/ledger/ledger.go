// Package ledger records every byte that leaves a studio.
//
// Each complete transmission of a delta has its own entry. The entry of the first is written before the delta is sent, so
// that a crash cannot hide it, and stays as a partial one if the upload is aborted. All other bytes (TLS, framing, heartbeats,
// requests and further interrupted transmissions) are summed in one overhead entry per hour.
// The entries therefore add up to the byte counter of the agent's sockets.
package ledger

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

const (
	overheadPeriod = time.Hour
	// retentionPeriod is that of the coordinator's receipts. minRetainedCount limits what a wrong clock can delete.
	retentionPeriod  = 730 * 24 * time.Hour
	minRetainedCount = 100_000
)

type roundKey struct {
	mix   uint64
	round uint32
}

// Upload is an upload between BeginUpload and EndUpload.
type Upload struct {
	entry  *apiv1.LedgerEntry
	id     uint64
	isSent bool
	// writtenBytes counts the parts of the payload that were passed to the connection.
	writtenBytes uint64
}

// Ledger is safe for concurrent use.
type Ledger struct {
	store        *store.Store
	getSentBytes func() uint64

	mutex   sync.Mutex
	uploads map[roundKey]*Upload
	// accountedBytes is the part of getSentBytes that entries cover.
	accountedBytes uint64
	overhead       *apiv1.LedgerEntry
	// lastID starts at a random value, so that a restarted process replaces no entry, even if the clock went back.
	lastID, overheadID uint64
}

// New returns a ledger of the link whose total getSentBytes returns.
func New(records *store.Store, getSentBytes func() uint64) *Ledger {
	return &Ledger{store: records, getSentBytes: getSentBytes, uploads: map[roundKey]*Upload{}, lastID: rand.Uint64() >> 1}
}

// BeginUpload writes the entry of an upload's first transmission. The caller syncs the store before it sends.
func (l *Ledger) BeginUpload(header *apiv1.DeltaHeader, tensors []string, payload []byte, now time.Time) (*Upload, error) {
	entry := &apiv1.LedgerEntry{
		UnixMs: now.UnixMilli(), Mix: header.GetMix(), Round: header.GetRound(), Tensors: tensors,
		SizeBytes: uint64(len(payload)), Digest: model.Digest(payload),
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	upload := &Upload{entry: entry, id: l.allocateID()}
	l.uploads[roundKey{header.GetMix(), header.GetRound()}] = upload
	return upload, l.store.PutLedgerEntry(entry, upload.id)
}

// RecordTransmission records that the payload of an upload was written to the connection.
func (l *Ledger) RecordTransmission(header *apiv1.DeltaHeader, now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	upload := l.uploads[roundKey{header.GetMix(), header.GetRound()}]
	if upload == nil {
		return nil
	}
	l.accountedBytes += upload.entry.GetSizeBytes()
	if !upload.isSent {
		upload.isSent = true
		return nil
	}
	repeated := proto.CloneOf(upload.entry)
	repeated.UnixMs = now.UnixMilli()
	return l.store.PutLedgerEntry(repeated, l.allocateID())
}

// RecordProgress records that a part of an upload's payload is about to be written to the connection.
func (l *Ledger) RecordProgress(header *apiv1.DeltaHeader, sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if upload := l.uploads[roundKey{header.GetMix(), header.GetRound()}]; upload != nil {
		upload.writtenBytes += uint64(sizeBytes)
	}
}

// EndUpload marks the entry of an upload that was never transmitted in full as partial, or removes it if nothing was sent.
func (l *Ledger) EndUpload(upload *Upload) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if key := (roundKey{upload.entry.GetMix(), upload.entry.GetRound()}); l.uploads[key] == upload {
		delete(l.uploads, key)
	}
	if upload.isSent {
		return nil
	}
	if upload.writtenBytes == 0 {
		return l.store.DeleteLedgerEntry(upload.entry, upload.id)
	}
	// The last part may not have reached the socket, and the entries must not exceed its counter.
	uncoveredBytes := max(l.getSentBytes(), l.accountedBytes) - l.accountedBytes
	upload.entry.IsPartial, upload.entry.SizeBytes = true, min(upload.writtenBytes, upload.entry.GetSizeBytes(), uncoveredBytes)
	l.accountedBytes += upload.entry.GetSizeBytes()
	return l.store.PutLedgerEntry(upload.entry, upload.id)
}

// PruneEntries deletes the entries whose retention period has passed.
func (l *Ledger) PruneEntries(now time.Time) error {
	return l.store.PruneLedger(now.Add(-retentionPeriod).UnixMilli(), minRetainedCount)
}

// Flush adds the bytes that no entry covers to the current overhead entry, and makes the ledger durable.
func (l *Ledger) Flush(now time.Time) error {
	return errors.Join(l.recordOverhead(now), l.store.Sync())
}

func (l *Ledger) recordOverhead(now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	coveredBytes := l.accountedBytes
	for _, upload := range l.uploads {
		if !upload.isSent {
			coveredBytes += upload.entry.GetSizeBytes() // Part of it may be on the wire already.
		}
	}
	sentBytes := l.getSentBytes()
	if sentBytes <= coveredBytes {
		return nil
	}
	if l.overhead == nil || now.Sub(time.UnixMilli(l.overhead.GetUnixMs())).Abs() >= overheadPeriod {
		l.overhead, l.overheadID = &apiv1.LedgerEntry{UnixMs: now.UnixMilli()}, l.allocateID()
	}
	l.overhead.SizeBytes += sentBytes - coveredBytes
	l.accountedBytes += sentBytes - coveredBytes
	return l.store.PutLedgerEntry(l.overhead, l.overheadID)
}

func (l *Ledger) allocateID() uint64 {
	l.lastID++
	return l.lastID
}
