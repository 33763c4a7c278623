package records

// A file is a sequence of lines, and then zeros:
//
//	| CRC-32 (IEEE) of the JSON: 8 hexadecimal digits | space | JSON of a line | newline |
//
// The first line has the format version, and each other one a batch, which therefore is atomic. JSON has no raw newline, so
// damage costs only the lines that it touches, and no value can imitate a line. The zeros are allocated disk space: a batch
// overwrites them, which succeeds on a full disk. A compaction writes one line per record. A batch that needs a later
// version than the first line states it too.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

const (
	// reserveBytes is the allocated space that only a batch with UseReserve may consume: several hundred withdrawals.
	reserveBytes = 128 << 10
	// outerReserveBytes is the space beyond that, which a batch with UseOuterReserve may consume too.
	outerReserveBytes = 64 << 10
	// minCompactionBytes keeps a small file from being compacted often. A larger one is compacted when it has doubled.
	minCompactionBytes = 1 << 20
)

type line struct {
	FormatVersion int      `json:"format_version,omitempty"`
	Records       []Record `json:"records,omitempty"`
}

type file struct {
	path string
	// usedBytes is the end of the last line. It is 0 for a missing file.
	usedBytes int64
	// isOutdated is true while the file may lack a committed record, because a write has failed.
	isOutdated bool
	// liveBytes estimates the size after a compaction.
	liveBytes int64
	// isDamaged is true if loadFile has found an invalid line. That includes one whose write was interrupted.
	isDamaged bool
}

func formatChecksum(encoded []byte) []byte {
	return fmt.Appendf(nil, "%08x", crc32.ChecksumIEEE(encoded))
}

func encodeLines(lines ...line) (content []byte, err error) {
	for _, next := range lines {
		for _, record := range next.Records {
			if !record.isTombstone() {
				next.FormatVersion = max(next.FormatVersion, tableFormatVersions[record.Table])
			}
		}
		encoded, err := json.Marshal(next)
		if err != nil {
			return nil, err
		}
		content = fmt.Appendf(content, "%s %s\n", formatChecksum(encoded), encoded)
	}
	return content, nil
}

func decodeLine(text []byte) (decoded line, isValid bool) {
	text, isComplete := bytes.CutSuffix(text, []byte("\n"))
	checksum, encoded, _ := bytes.Cut(text, []byte(" "))
	isValid = isComplete && bytes.Equal(checksum, formatChecksum(encoded)) && json.Unmarshal(encoded, &decoded) == nil
	return decoded, isValid
}

// loadFile returns the records of the intact lines of path, which need not exist.
func loadFile(path string) (loaded *file, records []Record, err error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	content = bytes.TrimRight(content, "\x00")
	loaded = &file{path: path, usedBytes: int64(len(content))}
	sizeByKey := map[[2]string]int{}
	for text := range bytes.Lines(content) {
		decoded, isValid := decodeLine(text)
		if decoded.FormatVersion > FormatVersion {
			return nil, nil, fmt.Errorf("%s: format version %d is newer than %d; install a newer sketchmix",
				path, decoded.FormatVersion, FormatVersion)
		}
		if !isValid {
			loaded.isDamaged = loaded.isDamaged || len(text) > 1
			continue
		}
		for _, record := range decoded.Records {
			sizeByKey[[2]string{record.Table, record.Key}] = len(text) / len(decoded.Records)
		}
		records = append(records, decoded.Records...)
	}
	for _, sizeBytes := range sizeByKey {
		loaded.liveBytes += int64(sizeBytes)
	}
	return loaded, records, nil
}

// EncodeFile returns the contents of a file that holds records.
func EncodeFile(records []Record) ([]byte, error) {
	lines := []line{{FormatVersion: baseFormatVersion}}
	for record := range slices.Chunk(records, 1) {
		lines = append(lines, line{Records: record})
	}
	return encodeLines(lines...)
}

// rewrite atomically replaces the file with one that holds records.
func (f *file) rewrite(records []Record) error {
	f.isOutdated = true
	content, err := EncodeFile(records)
	if err := errors.Join(err, atomicfile.CreateDirectory(filepath.Dir(f.path), 0o700)); err != nil {
		return err
	}
	if err := atomicfile.WriteFile(f.path, slices.Concat(content, make([]byte, 2*reserveBytes))); err != nil {
		f.usedBytes = 0 // The rename may have succeeded, so the end of the last line is read again.
		if loaded, _, loadErr := loadFile(f.path); loadErr == nil {
			f.usedBytes = loaded.usedBytes
		}
		return err
	}
	f.usedBytes, f.liveBytes, f.isOutdated = int64(len(content)), int64(len(content)), false
	return nil
}

// commit makes writes durable in the file. If the file needs a rewrite for which the disk has no space, it still appends them.
func (f *file) commit(writes []Record, batch *Batch) error {
	if _, err := os.Stat(f.path); err != nil {
		f.usedBytes = 0
	}
	if f.usedBytes == 0 || f.isOutdated || f.usedBytes > max(2*f.liveBytes, minCompactionBytes) {
		if err := f.rewrite(append(batch.committed.listSorted(), writes...)); err == nil || f.usedBytes == 0 {
			return err
		}
	}
	err := f.appendBatch(writes, batch)
	f.isOutdated = f.isOutdated || err != nil
	return err
}

func (f *file) appendBatch(writes []Record, batch *Batch) error {
	content, err := encodeLines(line{Records: writes})
	if err != nil {
		return err
	}
	if f.isOutdated {
		content = slices.Concat([]byte("\n"), content) // The last line may be incomplete.
	}
	output, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer output.Close()
	end := f.usedBytes + int64(len(content))
	err = allocateSpace(output, end+reserveBytes+outerReserveBytes)
	if err != nil && batch.usesOuterReserve {
		err = allocateSpace(output, end+reserveBytes)
	}
	if err != nil && !batch.usesReserve && len(writes) > 0 {
		return err
	}
	if _, err := output.WriteAt(content, f.usedBytes); err != nil {
		return err
	}
	if !batch.skipsSync {
		if err := output.Sync(); err != nil {
			return err
		}
	}
	f.usedBytes = end
	return nil
}

// allocateSpace extends output with zeros if it is smaller than minSizeBytes.
func allocateSpace(output *os.File, minSizeBytes int64) error {
	info, err := output.Stat()
	if err == nil && info.Size() < minSizeBytes {
		_, err = output.WriteAt(make([]byte, minSizeBytes+reserveBytes-info.Size()), info.Size())
	}
	return err
}
