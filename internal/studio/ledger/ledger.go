// Package ledger records every byte that an agent sends to the coordinator.
//
// Each complete transmission of a delta has its own entry. The entry of the first is written before the delta is sent, so
// that a crash cannot hide it, and becomes a partial one if the upload is aborted or resumes an earlier one. All other bytes (TLS, framing,
// heartbeats, requests and further interrupted transmissions) are summed in one overhead entry per hour.
// The entries therefore add up to the byte counter of the agent's sockets.
//
// The overhead is written after it was sent. A durable reservation covers it until then, and becomes an entry after a crash.
package ledger

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

const (
	overheadPeriod = time.Hour
	// RetentionPeriod is that of the coordinator's receipts. minRetainedCount limits what a wrong clock can delete.
	RetentionPeriod  = 730 * 24 * time.Hour
	minRetainedCount = 100_000
	// reservedBytes exceeds the bytes that were sent beyond the durable entries. PrepareWrite allows half of it. The other half is
	// for concurrent writes on other connections, each of at most one TLS record.
	reservedBytes = 64 << 10
)

type roundKey struct {
	mix   uint64
	round uint32
}

// getRoundKey is the zero value for a deposit. The agent uploads one deposit at a time.
func getRoundKey(header *apiv1.DeltaHeader) roundKey {
	return roundKey{header.GetMix(), header.GetRound()}
}

// Upload is an upload between BeginUpload and EndUpload.
type Upload struct {
	key    roundKey
	entry  *apiv1.LedgerEntry
	id     uint64
	isSent bool
	// writtenBytes counts the parts of the payload that were passed to the connection since the last complete transmission.
	payloadBytes, writtenBytes uint64
}

// Ledger is safe for concurrent use.
type Ledger struct {
	store        *store.Store
	getSentBytes func() uint64

	// closeMutex guards isClosed, and makes Close wait for PrepareWrite. It is taken before mutex.
	closeMutex sync.RWMutex
	isClosed   bool

	mutex   sync.Mutex
	uploads map[roundKey]*Upload
	// accountedBytes is the part of getSentBytes that entries cover.
	accountedBytes uint64
	// durableBytes is at most the sum of this process's durable entries.
	durableBytes uint64
	overhead     *apiv1.LedgerEntry
	// lastID starts at a random value, so that a restarted process replaces no entry, even if the clock went back.
	lastID, overheadID uint64
}

// New returns a ledger of the link whose total getSentBytes returns.
func New(records *store.Store, getSentBytes func() uint64) *Ledger {
	return &Ledger{store: records, getSentBytes: getSentBytes, uploads: map[roundKey]*Upload{}, lastID: rand.Uint64() >> 1}
}

// Reserve precedes the first write to the link. It turns the reservation of a process that has crashed into an overhead entry.
func (l *Ledger) Reserve(now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	crashedBytes, err := l.store.GetLedgerReservation()
	if err == nil && crashedBytes > 0 {
		err = l.store.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: now.UnixMilli(), SizeBytes: crashedBytes}, l.allocateID())
	}
	if err != nil {
		return err
	}
	return errors.Join(l.store.PutLedgerReservation(reservedBytes), l.store.Sync())
}

// PrepareWrite returns once a crash cannot hide a write of sizeBytes to the link.
func (l *Ledger) PrepareWrite(sizeBytes int) error {
	l.closeMutex.RLock()
	defer l.closeMutex.RUnlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.mutex.Lock()
	isCovered := l.getSentBytes()+uint64(sizeBytes) <= l.durableBytes+reservedBytes/2
	l.mutex.Unlock()
	if isCovered {
		return nil
	}
	return l.Flush(time.Now())
}

// Close records the remaining overhead and releases the reservation. PrepareWrite fails afterwards.
func (l *Ledger) Close(now time.Time) error {
	l.closeMutex.Lock()
	defer l.closeMutex.Unlock()
	l.isClosed = true
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.recordOverhead(now); err != nil {
		return err
	}
	return errors.Join(l.store.PutLedgerReservation(0), l.store.Sync())
}

// Sync makes the store durable, and lets PrepareWrite count on the entries so far.
func (l *Ledger) Sync() error {
	l.mutex.Lock()
	coveredBytes := l.countCoveredBytes()
	l.mutex.Unlock()
	if err := l.store.Sync(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durableBytes = min(max(l.durableBytes, coveredBytes), l.countCoveredBytes()) // reduceEntry may have run meanwhile.
	return nil
}

// BeginUpload writes the entry of an upload's first transmission. The caller calls Sync before it sends.
func (l *Ledger) BeginUpload(header *apiv1.DeltaHeader, tensors []string, payload []byte, now time.Time) (*Upload, error) {
	entry := &apiv1.LedgerEntry{
		UnixMs: now.UnixMilli(), Mix: cmp.Or(header.GetMix(), header.GetDeposit().GetMix()), Round: header.GetRound(), Tensors: tensors,
		SizeBytes: uint64(len(payload)), Digest: model.Digest(payload), Deposit: header.GetDeposit(),
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	upload := &Upload{key: getRoundKey(header), entry: entry, id: l.allocateID(), payloadBytes: uint64(len(payload))}
	l.uploads[getRoundKey(header)] = upload
	return upload, l.store.PutLedgerEntry(entry, upload.id)
}

// RecordTransmission records that the end of an upload's payload was written to the connection. The node may have kept the rest.
func (l *Ledger) RecordTransmission(header *apiv1.DeltaHeader, now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	upload := l.uploads[getRoundKey(header)]
	if upload == nil {
		return nil
	}
	sizeBytes, isRepeated := upload.payloadBytes, upload.isSent
	if sizeBytes > apiv1.MaxInlineBytes { // A smaller payload is one message, without progress.
		sizeBytes = min(sizeBytes, upload.writtenBytes)
	}
	l.accountedBytes += sizeBytes
	upload.isSent, upload.writtenBytes = true, 0
	switch {
	case !isRepeated && sizeBytes < upload.payloadBytes:
		return l.reduceEntry(upload, sizeBytes)
	case !isRepeated || sizeBytes == 0:
		return nil
	}
	repeated := proto.CloneOf(upload.entry)
	repeated.UnixMs, repeated.SizeBytes, repeated.IsPartial = now.UnixMilli(), sizeBytes, sizeBytes < upload.payloadBytes
	return l.store.PutLedgerEntry(repeated, l.allocateID())
}

// RecordProgress records that a part of an upload's payload is about to be written to the connection.
func (l *Ledger) RecordProgress(header *apiv1.DeltaHeader, sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if upload := l.uploads[getRoundKey(header)]; upload != nil {
		upload.writtenBytes += uint64(sizeBytes)
	}
}

// EndUpload marks the entry of an upload that was never transmitted in full as partial, or removes it if nothing was sent.
func (l *Ledger) EndUpload(upload *Upload) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.uploads[upload.key] == upload {
		delete(l.uploads, upload.key)
	}
	if upload.isSent {
		return nil
	}
	// The last part may not have reached the socket, and the entries must not exceed its counter.
	uncoveredBytes := max(l.getSentBytes(), l.accountedBytes) - l.accountedBytes
	sizeBytes := min(upload.writtenBytes, upload.payloadBytes, uncoveredBytes)
	l.accountedBytes += sizeBytes
	if err := l.reduceEntry(upload, sizeBytes); err != nil || upload.writtenBytes > 0 {
		return err
	}
	return l.store.DeleteLedgerEntry(upload.entry, upload.id)
}

// PruneEntries deletes the entries whose retention period has passed.
func (l *Ledger) PruneEntries(now time.Time) error {
	return l.store.PruneLedger(now.Add(-RetentionPeriod).UnixMilli(), minRetainedCount)
}

// Flush adds the bytes that no entry covers to the current overhead entry, and makes the ledger durable.
func (l *Ledger) Flush(now time.Time) error {
	l.mutex.Lock()
	err := l.recordOverhead(now)
	l.mutex.Unlock()
	return errors.Join(err, l.Sync())
}

// countCoveredBytes and the functions below require the mutex.
func (l *Ledger) countCoveredBytes() uint64 {
	coveredBytes := l.accountedBytes
	for _, upload := range l.uploads {
		if !upload.isSent {
			coveredBytes += upload.entry.GetSizeBytes() // Part of it may be on the wire already.
		}
	}
	return coveredBytes
}

// reduceEntry makes the first entry of upload a partial one of sizeBytes, which accountedBytes includes.
func (l *Ledger) reduceEntry(upload *Upload, sizeBytes uint64) error {
	upload.entry.IsPartial, upload.entry.SizeBytes = true, sizeBytes
	// The overhead that the full entry has covered precedes the reduction in the log.
	if err := l.recordOverhead(time.UnixMilli(max(upload.entry.GetUnixMs(), l.overhead.GetUnixMs()))); err != nil {
		return err
	}
	l.durableBytes = min(l.durableBytes, l.countCoveredBytes())
	return l.store.PutLedgerEntry(upload.entry, upload.id)
}

func (l *Ledger) recordOverhead(now time.Time) error {
	sentBytes, coveredBytes := l.getSentBytes(), l.countCoveredBytes()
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
