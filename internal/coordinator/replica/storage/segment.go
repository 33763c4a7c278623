package storage

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	segmentNameFormat    = "%016d.log"
	temporarySegmentName = "segment.tmp"
	// writeBufferBytes coalesces small records. Larger payloads bypass the buffer.
	writeBufferBytes = 128 << 10
	// writebackBytes of a group go to the disk while the next records are still being checksummed and copied.
	writebackBytes = 512 << 10
)

type segmentHeader struct {
	Sequence uint64
	// PreviousBytes is the length of the intact part of the previous segment, which is never written again.
	PreviousBytes int64
	// FirstSequence is the oldest segment that a replay can need. Older ones are spares, or hold values of the store.
	FirstSequence uint64
}

// logState is everything besides entries that a log write makes durable.
type logState struct {
	HardState protocol.HardState
	// Base is the entry before the first one in the log.
	Base protocol.Position
	// Generation names the current store.
	Generation uint64
}

// segmentWriter appends groups to the newest segment.
type segmentWriter struct {
	segmentHeader
	file   vfs.File
	buffer *bufio.Writer
	header []byte
	salt   uint64
	// groupOffset is the durable length of the segment, and offset its length including the open group.
	groupOffset, offset int64
	// writebackOffset is the end of the last range of startWriteback.
	writebackOffset int64
}

func getSegmentPath(fs vfs.FS, directory string, sequence uint64) string {
	return fs.PathJoin(directory, fmt.Sprintf(segmentNameFormat, sequence))
}

// createSegment creates a segment whose first group holds marker. The segment appears complete or not at all.
// It overwrites the segment spareSequence unless that is 0. The old records have another salt, so a replay ignores them.
func createSegment(
	fs vfs.FS, directory string, header segmentHeader, marker []byte, spareSequence uint64,
) (_ *segmentWriter, err error) {
	temporaryPath, path := fs.PathJoin(directory, temporarySegmentName), getSegmentPath(fs, directory, header.Sequence)
	var file vfs.File
	if spareSequence == 0 {
		file, err = fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	} else {
		file, err = fs.ReuseForWrite(getSegmentPath(fs, directory, spareSequence), temporaryPath, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // crypto/rand never returns an error.
	writer := &segmentWriter{
		segmentHeader: header,
		file:          file,
		buffer:        bufio.NewWriterSize(file, writeBufferBytes),
		salt:          binary.LittleEndian.Uint64(salt[:]),
	}
	writer.writeRecord(record{kind: kindSegment, payload: encodeFixed(header)})
	if err := errors.Join(writer.commitGroup(marker), file.Close()); err != nil {
		return nil, err
	}
	if err := renameDurably(fs, temporaryPath, path); err != nil {
		return nil, err
	}
	if writer.file, err = fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	writer.buffer.Reset(io.NewOffsetWriter(writer.file, writer.offset))
	return writer, nil
}

// writeRecord adds a record to the open group. The buffer keeps any error for commitGroup.
func (w *segmentWriter) writeRecord(next record) {
	next.salt, next.groupOffset = w.salt, uint64(w.groupOffset)
	w.header = next.appendHeader(w.header[:0])
	_, _ = w.buffer.Write(w.header)
	if len(next.payload) >= writeBufferBytes {
		_ = w.buffer.Flush()
	}
	_, _ = w.buffer.Write(next.payload)
	w.offset += next.getSizeBytes()
	start, end := max(w.groupOffset, w.writebackOffset), (w.offset-int64(w.buffer.Buffered()))/writebackBytes*writebackBytes
	if end-start >= writebackBytes {
		w.writebackOffset = end
		startWriteback(w.file, start, end-start)
	}
}

func encodeMarker(state logState, seal protocol.Seal) []byte {
	if seal.Generation == (protocol.Generation{}) {
		return encodeFixed(state)
	}
	encodedSeal, _ := json.Marshal(seal) // Its type cannot fail to encode.
	return append(encodeFixed(state), encodedSeal...)
}

func decodeMarker(marker []byte) (state logState, seal protocol.Seal, err error) {
	stateBytes, err := binary.Decode(marker, binary.LittleEndian, &state)
	if err == nil && stateBytes < len(marker) {
		err = json.Unmarshal(marker[stateBytes:], &seal)
	}
	return state, seal, err
}

func (w *segmentWriter) commitGroup(marker []byte) error {
	w.writeRecord(record{kind: kindMarker, payload: marker})
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	w.groupOffset = w.offset
	return nil
}

// finishSegment closes the file, and drops the old contents after its last record. They can hold a removed studio's rows,
// which no later reuse has to overwrite. Every file of the operating system has Truncate, which vfs.File omits.
func (w *segmentWriter) finishSegment() (err error) {
	if file, canTruncate := w.file.(interface{ Truncate(sizeBytes int64) error }); canTruncate {
		err = file.Truncate(w.offset)
	}
	return errors.Join(err, w.file.Close())
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := optionalSyncFS{fs}.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// optionalSyncFS accepts a file system that cannot sync a directory.
type optionalSyncFS struct{ vfs.FS }

type optionalSyncDirectory struct{ vfs.File }

func (fs optionalSyncFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return optionalSyncDirectory{directory}, nil
}

func (d optionalSyncDirectory) Sync() error {
	if err := d.File.Sync(); !atomicfile.IsSyncUnsupported(err) {
		return err
	}
	return nil
}

// renameDurably renames within one directory.
func renameDurably(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncDirectory(fs, fs.PathDir(newPath))
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	info, err := fs.Stat(path)
	if err != nil {
		return nil, err
	}
	return readFileRange(fs, path, 0, info.Size())
}

func readFileRange(fs vfs.FS, path string, offset, sizeBytes int64) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, sizeBytes)
	_, err = io.ReadFull(io.NewSectionReader(file, offset, sizeBytes), data)
	return data, errors.Join(err, file.Close())
}
