package history

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Recorder appends one studio's events to a file that no other open Recorder uses. It implements client.Observer and
// is safe for concurrent use. Each event is one write call, so it survives SIGKILL, but not a power loss.
type Recorder struct {
	studio, source string
	payloads       PayloadStore

	// closeMutex guards isClosed. It is read-locked while a payload is stored, so that no file appears after Close.
	closeMutex sync.RWMutex
	isClosed   bool

	mutex    sync.Mutex // guards the fields below
	file     *os.File
	sequence uint64
	// liveSpecs holds the recorded spec of each live mix, which later status records omit.
	liveSpecs map[uint64]*apiv1.MixSpec
	// err is the first failure. Nothing is written after it, so that a torn line stays the last.
	err error
}

// OpenRecorder creates the history at path or resumes it. It drops the torn last line of a killed process.
func OpenRecorder(path, studio string) (*Recorder, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	sizeBytes, err := measureWholeLines(file)
	if err == nil {
		err = file.Truncate(sizeBytes)
	}
	if err == nil {
		_, err = file.Seek(sizeBytes, 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	recorder := &Recorder{
		studio: studio, source: rand.Text()[:10], payloads: NewPayloadStore(path), file: file, liveSpecs: map[uint64]*apiv1.MixSpec{},
	}
	recorder.writeRecord(KindOpen, 0, &Record{Envelope: Envelope{FormatVersion: FormatVersion}})
	if recorder.err != nil {
		return nil, recorder.Close()
	}
	return recorder, nil
}

// recordPrefix begins every line of a history.
const recordPrefix = `{"kind":"`

// measureWholeLines returns the size of a history up to its last newline. It refuses any other file.
func measureWholeLines(file *os.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	prefix := make([]byte, min(info.Size(), int64(len(recordPrefix))))
	if _, err := file.ReadAt(prefix, 0); err != nil {
		return 0, err
	}
	if string(prefix) != recordPrefix[:len(prefix)] {
		return 0, fmt.Errorf("%s exists and is not a history: its first bytes are %q", file.Name(), prefix)
	}
	buffer := make([]byte, 64<<10)
	for end := info.Size(); end > 0; {
		start := max(0, end-int64(len(buffer)))
		if _, err := file.ReadAt(buffer[:end-start], start); err != nil {
			return 0, err
		}
		if index := bytes.LastIndexByte(buffer[:end-start], '\n'); index >= 0 {
			return start + int64(index) + 1, nil
		}
		end = start
	}
	return 0, nil
}

// Close ends the history and returns the first error of any recording. Later events are ignored.
func (r *Recorder) Close() error {
	r.closeMutex.Lock()
	defer r.closeMutex.Unlock()
	r.isClosed = true
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file == nil {
		return r.err
	}
	r.writeRecordLocked(KindEnd, 0, &Record{})
	r.err = errors.Join(r.err, r.file.Close())
	r.file = nil
	return r.err
}

func (r *Recorder) writeRecord(kind Kind, mix uint64, record *Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeRecordLocked(kind, mix, record)
}

func (r *Recorder) writeRecordLocked(kind Kind, mix uint64, record *Record) {
	if r.err != nil || r.file == nil {
		return
	}
	r.sequence++
	record.Kind, record.Mix, record.Studio, record.Source = kind, mix, r.studio, r.source
	record.Sequence, record.TimeNs = r.sequence, time.Now().UnixNano()
	r.err = json.NewEncoder(r.file).Encode(record)
}

func (r *Recorder) storePayload(data []byte) *Payload {
	r.closeMutex.RLock()
	defer r.closeMutex.RUnlock()
	if r.isClosed {
		return nil
	}
	payload, err := r.payloads.storePayload(data)
	if err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.err == nil {
			r.err = err
		}
	}
	return payload
}

func (r *Recorder) storeRows(rows []*apiv1.Row) (stored []Row) {
	for _, row := range rows {
		stored = append(stored, Row{MemberIndex: row.GetMemberIndex(), Payload: r.storePayload(row.GetPayload())})
	}
	return stored
}

// ObserveModel records a model that the client received.
func (r *Recorder) ObserveModel(model *apiv1.Model) {
	r.writeRecord(KindModel, 0, &Record{
		Manifest: model.GetManifest(),
		Payload:  r.storePayload(model.GetInitialShared()),
		Rows:     []Row{{Payload: r.storePayload(model.GetInitialRow())}},
	})
}

// ObserveUploadStart records a delta before its first byte can leave.
func (r *Recorder) ObserveUploadStart(header *apiv1.DeltaHeader, payload []byte) {
	r.writeRecord(KindUploadStart, header.GetMix(), &Record{Header: header, Payload: r.storePayload(payload)})
}

// ObserveUploadSent records that the last byte of one attempt's payload was written.
func (r *Recorder) ObserveUploadSent(header *apiv1.DeltaHeader, digest []byte) {
	r.writeRecord(KindUploadSent, header.GetMix(), &Record{Header: header, Digest: digest})
}

// ObserveUploadResult records the final refusal of an upload, or its acknowledgement if refusal is nil.
func (r *Recorder) ObserveUploadResult(header *apiv1.DeltaHeader, digest []byte, refusal *apiv1.Refusal) {
	r.writeRecord(KindUploadResult, header.GetMix(), &Record{Header: header, Digest: digest, Refusal: refusal})
}

// ObserveMix records a status as received. requestTime is when the read or the session began, and identifies it.
func (r *Recorder) ObserveMix(spec *apiv1.MixSpec, status *apiv1.MixStatus, requestTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := &Record{Status: status, RequestTimeNs: requestTime.UnixNano()}
	if recorded := r.liveSpecs[spec.GetNumber()]; recorded != spec && !proto.Equal(recorded, spec) {
		if record.Spec = spec; len(spec.GetRequest().GetSealedRequestedWeights()) > 0 { // The history of a member of release 2f407166 lacks them.
			record.Spec = proto.CloneOf(spec)
			record.Spec.Request.SealedRequestedWeights = nil
		}
	}
	r.liveSpecs[spec.GetNumber()] = spec
	if status.GetState().IsFinal() {
		delete(r.liveSpecs, spec.GetNumber())
	}
	r.writeRecordLocked(KindStatus, spec.GetNumber(), record)
}

// ObserveVersion records a version as received, in a session or in answer to a request.
func (r *Recorder) ObserveVersion(mix uint64, version *apiv1.Version) {
	record := &Record{Receipt: version.GetReceipt(), Rows: r.storeRows(version.GetRows()), ErasedMembers: version.GetErasedMembers()}
	if len(version.GetUpdate()) > 0 {
		record.Payload = r.storePayload(version.GetUpdate())
	}
	r.writeRecord(KindVersion, mix, record)
}

// ObserveCheckpoint records a checkpoint as received.
func (r *Recorder) ObserveCheckpoint(mix uint64, checkpoint *apiv1.Checkpoint) {
	record, payload := &Record{Receipt: checkpoint.GetReceipt(), Rows: r.storeRows(checkpoint.GetRows())}, checkpoint.GetShared()
	record.ErasedMembers = checkpoint.GetErasedMembers()
	if record.IsMerged = len(checkpoint.GetMergedUpdate()) > 0; record.IsMerged {
		payload = checkpoint.GetMergedUpdate()
	}
	record.Payload = r.storePayload(payload)
	if len(checkpoint.GetVelocity()) > 0 {
		record.Velocity = r.storePayload(checkpoint.GetVelocity())
	}
	r.writeRecord(KindCheckpoint, mix, record)
}

// ObserveDelivery records that the version with this receipt became available for training.
func (r *Recorder) ObserveDelivery(mix uint64, receipt *apiv1.Receipt) {
	r.writeRecord(KindDelivery, mix, &Record{Version: receipt.GetVersion(), Digest: receipt.GetHash()})
}

// ObserveUnknownMix records that the session which began at requestTime has no record of a mix that the client knows.
func (r *Recorder) ObserveUnknownMix(mix uint64, requestTime time.Time, receiptRetentionMs uint64) {
	r.writeRecord(KindUnknownMix, mix, &Record{RequestTimeNs: requestTime.UnixNano(), ReceiptRetentionMs: receiptRetentionMs})
}

// ObserveMixList records the numbers in one page of the studio's mixes above afterMix.
func (r *Recorder) ObserveMixList(afterMix uint64, mixes []uint64, requestTime time.Time, receiptRetentionMs uint64) {
	r.writeRecord(KindMixList, 0, &Record{
		AfterMix: afterMix, ListedMixes: mixes, RequestTimeNs: requestTime.UnixNano(), ReceiptRetentionMs: receiptRetentionMs,
	})
}
