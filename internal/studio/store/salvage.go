package store

// This file reads the files of a database without opening it.

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble's log consists of blocks, and a batch that crosses a block boundary continues after a chunk header.
const (
	logBlockBytes       = 32 << 10
	logChunkHeaderBytes = 19
	// readUnitBytes is what one unreadable disk sector costs.
	readUnitBytes = 4 << 10
)

func isLogFile(name string) bool      { return strings.HasSuffix(name, ".log") }
func isTableFile(name string) bool    { return strings.HasSuffix(name, ".sst") }
func isManifestFile(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }

// visitFiles visits the contents of the selected files in directory, which need not exist.
func (d *database) visitFiles(directory string, isSelected func(name string) bool, visit func(contents []byte)) error {
	names, err := d.fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if isSelected(name) {
			contents, err := d.readFile(d.fileSystem.PathJoin(directory, name))
			if err != nil {
				return err
			}
			visit(contents)
		}
	}
	return nil
}

// readFile returns zeros for the parts of the file that the disk cannot read.
func (d *database) readFile(path string) ([]byte, error) {
	file, err := d.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	contents := make([]byte, info.Size())
	if _, err := file.ReadAt(contents, 0); err != nil {
		for offset := 0; offset < len(contents); offset += readUnitBytes {
			_, _ = file.ReadAt(contents[offset:min(offset+readUnitBytes, len(contents))], int64(offset))
		}
	}
	return contents, nil
}

// joinLogBlocks removes the chunk header at the start of each block, which makes every batch contiguous.
func joinLogBlocks(contents []byte) (joined []byte) {
	for block := range slices.Chunk(contents, logBlockBytes) {
		joined = append(joined, block[min(logChunkHeaderBytes, len(block)):]...)
	}
	return joined
}

// salvageRecords returns the newest intact value of each record that cannot be downloaded or computed again. It does not
// see deletions, so a pruned event or ledger entry can return.
func (d *database) salvageRecords(directory string) (map[string]envelope, error) {
	newest := map[string]envelope{}
	collectRecords := func(contents []byte) {
		for found := range findEnvelopes(contents) {
			if slices.Contains([]byte{prefixMix, prefixLedger, prefixEvent, prefixEventState, prefixUnreplicatedEnd}, found.key[0]) {
				keepNewest(newest, found)
			}
		}
	}
	return newest, errors.Join(
		d.visitFiles(directory, isTableFile, collectRecords),
		d.visitFiles(directory, isLogFile, func(contents []byte) { collectRecords(joinLogBlocks(contents)) }))
}

func keepNewest(newest map[string]envelope, found envelope) {
	if found.sequence >= newest[string(found.key)].sequence {
		newest[string(found.key)] = envelope{sequence: found.sequence, value: slices.Clone(found.value)}
	}
}

// isTailDamaged reports damage near the end of a manifest or a log. Pebble takes that for an interrupted write, and silently
// drops all later records.
func (d *database) isTailDamaged() (isDamaged bool, err error) {
	var writtenSequence uint64
	err = errors.Join(
		d.visitFiles(d.directory, isManifestFile, func(contents []byte) { isDamaged = isDamaged || !isManifestIntact(contents) }),
		d.visitFiles(d.directory, isLogFile, func(contents []byte) {
			writtenSequence = max(writtenSequence, findLastSequence(joinLogBlocks(contents)))
		}))
	if err != nil || isDamaged || writtenSequence == 0 {
		return isDamaged, err
	}
	var readableSequence uint64
	err = d.visitReadableBatches(
		d.directory,
		func(batch []byte) { readableSequence = max(readableSequence, findLastSequence(batch)) },
	)
	return writtenSequence > readableSequence, err
}

func findLastSequence(data []byte) (sequence uint64) {
	for found := range findEnvelopes(data) {
		sequence = max(sequence, found.sequence)
	}
	return sequence
}

func isManifestIntact(contents []byte) bool {
	reader := record.NewReader(bytes.NewReader(contents), 0)
	for {
		offset := reader.Offset()
		edit, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if err != nil {
			return errors.Is(err, io.EOF) && len(bytes.TrimLeft(contents[offset:], "\x00")) == 0
		}
	}
}

// visitReadableBatches visits the batches of each log up to the first one that Pebble cannot read.
func (d *database) visitReadableBatches(directory string, visit func(batch []byte)) error {
	logs, err := wal.Scan(wal.Dir{FS: d.fileSystem, Dirname: directory})
	for _, log := range logs {
		reader := log.OpenForRead()
		for batch, _, readErr := reader.NextRecord(); readErr == nil; batch, _, readErr = reader.NextRecord() {
			if contents, err := io.ReadAll(batch); err == nil {
				visit(contents)
			}
		}
		err = errors.Join(err, reader.Close())
	}
	return err
}
