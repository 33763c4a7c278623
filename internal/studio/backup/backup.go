// Package backup writes and restores the archive of a studio: its identity, its store and its workspaces, but not its pairs.
//
// An archive is a sequence of size-delimited storepb.BackupRecord messages. The commands encrypt it with age, which also
// detects a truncated or altered file.
package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

const (
	stagingPrefix  = ".restore-"
	maxRecordBytes = 1 << 30
	// maxConcurrentWriteBytes bounds the memory of each generator that is written in the background.
	maxConcurrentWriteBytes = 4 << 20
)

// OmissionError describes the unreadable files that an otherwise complete archive lacks.
type OmissionError []string

func (e OmissionError) Error() string {
	return "the backup holds everything except these unreadable files:\n  " + strings.Join(e, "\n  ")
}

// WriteArchive writes the identity in home, without excludedFiles, its workspaces, and the contents of records. The archive is
// also valid if the error is an OmissionError.
func WriteArchive(output io.Writer, home string, tables *records.Store, records *store.Store, excludedFiles ...string) error {
	var omissions OmissionError
	reportOmission := func(cause error) { omissions = append(omissions, strings.ToValidUTF8(cause.Error(), "?")) }
	digest := sha256.New()
	output = io.MultiWriter(output, digest)
	writeRecord := func(record *storepb.BackupRecord) error {
		_, err := protodelim.MarshalTo(output, record)
		return err
	}
	if err := writeRecord(&storepb.BackupRecord{FormatVersion: store.FormatVersion, Owner: records.GetOwner()}); err != nil {
		return err
	}
	err := visitIdentityFiles(home, excludedFiles, func(name string, content []byte) error {
		return writeRecord(&storepb.BackupRecord{FileName: name, Value: content})
	}, reportOmission)
	if err := errors.Join(err, reportMissingKeyring(home, records, reportOmission)); err != nil {
		return err
	}
	err = workspace.VisitStoredFiles(home, tables, func(name string, content []byte) error {
		return writeRecord(&storepb.BackupRecord{FileName: name, Value: content})
	}, reportOmission)
	if err != nil {
		return err
	}
	// A generator is stored before its record shows it, so the archive has the generator of each of its records.
	err = records.ExportRecords(
		func(key, value []byte) error { return writeRecord(&storepb.BackupRecord{Key: key, Value: value}) },
	)
	if err != nil {
		return err
	}
	err = records.Generators.VisitGenerators(func(record *storepb.MixRecord, generator []byte) error {
		return writeRecord(&storepb.BackupRecord{GeneratorRecord: record, Value: generator})
	}, reportOmission)
	if err == nil {
		err = records.ReportMissingGenerators(reportOmission)
	}
	if err == nil {
		// A home that is not writable still needs its backup. Without the entry, a restore shares less.
		_ = addToHistory(home, hex.EncodeToString(digest.Sum(nil)))
	}
	if err == nil && len(omissions) > 0 {
		return omissions
	}
	return err
}

// RestoreResult describes what RestoreArchive has done.
type RestoreResult struct {
	// IsIdentityRestored is false if the home has kept its own key, and IsStoreKept is true if it has kept its own store.
	IsIdentityRestored, IsStoreKept bool
	// DamagedFiles names the identity files that were damaged before the backup.
	DamagedFiles []string
	// RepairedFiles names the home's damaged identity files that were replaced or set aside, and UnrepairedFiles the others.
	RepairedFiles, UnrepairedFiles []string
	// RenamedAccounts has the new names of the removed accounts that have given their names to the backup's.
	RenamedAccounts []string
	// IsConsentWithdrawn is true if the home shares nothing, because its latest consent is unknown.
	IsConsentWithdrawn bool
	// IsConsentRestricted is true if the backup's consent has narrowed the home's.
	IsConsentRestricted bool
	// IsOrderUnknown is true if the backup may be a later state of the home, which has kept only the access that both allow.
	IsOrderUnknown bool
}

// RestoreArchive restores an archive into home, and merges it with the identity and the store that home has.
// If the studio has enrolled again in home, that identity is kept. A failure while the archive is read leaves home unchanged.
func RestoreArchive(input io.Reader, home string) (result RestoreResult, err error) {
	lock, err := store.Lock(store.GetDirectory(home))
	if err != nil {
		return result, err
	}
	defer lock.Close()
	if err := RemoveStagingDirectories(home); err != nil {
		return result, err
	}
	staging, err := os.MkdirTemp(home, stagingPrefix)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, RemoveStagingDirectories(home)) }()
	digest := sha256.New()
	header, err := extractArchive(bufio.NewReader(io.TeeReader(input, digest)), staging, store.GetDirectory(staging))
	if err != nil {
		return result, fmt.Errorf("read the backup: %w", err)
	}
	archive := archiveInfo{digest: hex.EncodeToString(digest.Sum(nil))}
	if err := checkRestoreMarker(staging, home, archive.digest); err != nil {
		return result, err
	}
	owner, err := adoptStoreOwner(staging, home, header.GetOwner())
	if err != nil {
		return result, err
	}
	var homeOwner string
	if existing, err := pki.OpenCredentials(home); err == nil {
		homeOwner = store.FormatOwner(existing)
	}
	if err := store.CheckOwner(store.GetDirectory(home), owner, homeOwner); err != nil {
		return result, err
	}
	source, err := store.OpenLocked(store.GetDirectory(staging), header.GetOwner())
	if err != nil {
		return result, err
	}
	defer source.Close()
	_, statErr := os.Stat(store.GetDirectory(home))
	result.IsStoreKept = statErr == nil
	destination, err := store.OpenLocked(store.GetDirectory(home), owner)
	if err != nil {
		return result, err
	}
	defer func() {
		if err = errors.Join(err, destination.Close()); err != nil && !result.IsStoreKept {
			err = errors.Join(err, os.RemoveAll(store.GetDirectory(home)))
		}
	}()
	if err := destination.CheckMerge(source); err != nil {
		return result, err
	}
	if result.DamagedFiles, err = renameDamagedFiles(staging); err != nil {
		return result, err
	}
	archivedRecords, err := extractTableRecords(staging)
	if err != nil {
		return result, err
	}
	if err := result.repairAndInstallIdentity(staging, home, owner, archive); err != nil {
		return result, err
	}
	if err := mergeTableRecords(staging, home, archivedRecords, source, destination); err != nil {
		return result, err
	}
	return result, recordRestoredArchive(staging, home, archive.digest)
}

// RemoveStagingDirectories deletes the copies of keys, generators and photos that interrupted restores have left. The caller holds
// the lock of the store of home.
func RemoveStagingDirectories(home string) (err error) {
	for _, directory := range []string{home, pki.GetStateDirectory(home)} {
		names, globErr := fs.Glob(os.DirFS(directory), stagingPrefix+"*")
		err = errors.Join(err, globErr)
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
		}
	}
	return err
}

// newSyncGroup returns a group for durable writes. A file system commits concurrent ones together.
func newSyncGroup() *errgroup.Group {
	const maxWriteCount = 32
	group := new(errgroup.Group)
	group.SetLimit(maxWriteCount)
	return group
}

// extractArchive returns the first record, which has the format version and the owner of the archived store.
func extractArchive(input *bufio.Reader, home, storeDirectory string) (header *storepb.BackupRecord, err error) {
	options := protodelim.UnmarshalOptions{MaxSize: maxRecordBytes}
	record := &storepb.BackupRecord{}
	if err := options.UnmarshalFrom(input, record); err != nil {
		return header, err
	}
	if version := record.GetFormatVersion(); version == 0 || version > store.FormatVersion {
		return header, fmt.Errorf(
			"its format version is %d, expected 1 to %d; a newer backup needs a newer sketchmix",
			version,
			store.FormatVersion,
		)
	}
	if err := os.Mkdir(pki.GetIdentityDirectory(home), 0o700); err != nil {
		return header, err
	}
	header = proto.CloneOf(record)
	records, err := store.Open(vfs.Default, storeDirectory, header.GetOwner(), slog.New(slog.DiscardHandler))
	if err != nil {
		return header, err
	}
	generatorWrites := newSyncGroup()
	defer func() { err = errors.Join(err, generatorWrites.Wait(), records.Close()) }()
	err = records.SkipLostEventSequences()
	isVersion1, version1Values := record.GetFormatVersion() == 1, map[string][]byte{}
	for err == nil {
		if _, err := input.Peek(1); err == io.EOF { // A wrapped io.EOF reports a truncated file.
			return header, records.ImportVersion1Records(version1Values)
		}
		if err = options.UnmarshalFrom(input, record); isVersion1 && len(record.GetKey()) > 0 {
			version1Values[string(record.GetKey())] = record.GetValue()
		} else if err == nil {
			err = extractRecord(record, home, records, generatorWrites)
		}
	}
	return header, err
}

func extractRecord(record *storepb.BackupRecord, home string, records *store.Store, generatorWrites *errgroup.Group) error {
	switch name := record.GetFileName(); {
	case len(record.GetKey()) > 0:
		return records.ImportRecord(record.GetKey(), record.GetValue())
	case record.GetGeneratorRecord() != nil:
		mix := record.GetGeneratorRecord()
		generator := &storepb.Generator{Info: mix.GetGenerator(), Generator: record.GetValue()}
		if len(record.GetValue()) > maxConcurrentWriteBytes {
			return records.Generators.PutGenerator(mix, generator)
		}
		generatorWrites.Go(func() error { return records.Generators.PutGenerator(mix, generator) })
		return nil
	case strings.HasPrefix(name, "workspaces/") && name == path.Clean(name) && filepath.IsLocal(name):
		if err := os.MkdirAll(filepath.Dir(filepath.Join(home, name)), 0o700); err != nil {
			return err
		}
		return atomicfile.WriteFile(filepath.Join(home, name), record.GetValue())
	case !filepath.IsLocal(name) || name != filepath.Base(name):
		return fmt.Errorf("file name %q is not allowed", name)
	default:
		return atomicfile.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), name), record.GetValue())
	}
}
