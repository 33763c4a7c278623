// Package migrate is the only reader of the homes and backups that earlier releases wrote.
//
// A migration reads the old files into one batch, makes earlier releases refuse the home, commits the batch, which renames the
// new record files into position, and deletes the old files. The batch includes a marker. So after a crash, the next attempt
// either finds all old files unchanged, or finds the marker and only deletes the rest.
package migrate

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// Old files have no times. Their values get these versions, so a home's beat a backup's, and any later write beats both.
const (
	backupBaseVersion = 1 << 20
	homeBaseVersion   = 1 << 30
)

func isBackup(batch *records.Batch) bool { return batch.GetBaseVersion() < homeBaseVersion }

// step migrates one domain.
type step struct {
	name string
	// run reads the old files of home, of which any may be missing, and changes none. It also runs on a new, empty home, and on
	// an extracted backup, whose records are then merged with a home's. So equal facts must get equal keys, and defaults none.
	run func(home string, batch *records.Batch) error
	// oldFiles are the patterns of fs.Glob, relative to the home, whose matches are deleted after the commit.
	oldFiles []string
}

// steps is in the order of their writes, on which the versions depend.
var steps = []step{
	{"accounts", migrateAccounts, []string{accountsFile}},
	// The last two files ordered a home and its backups, which a union does not need.
	{"consent", migrateConsent, []string{
		pendingSharingFile, "identity/.sharing-pending-marker", "identity/sharing-revision.json", "identity/backup-history.json", "identity/restored-tokens-1",
	}},
	{"mix decisions", migrateMixDecisions, []string{mixDecisionsFile}},
	{"unconfirmed join", migrateUnconfirmedJoin, []string{expectedRevisionsFile}},
	{"pinned keys", migratePins, nil},
	{"descriptions", migrateDescriptions, []string{descriptionsFile}},
	{"limits", migrateLimits, []string{limitsFile}},
	{"facts of mixes", migrateMixFacts, []string{endLogFile, versionLogFile, deletionsFile}},
	{"own styles", migrateOwnStyles, []string{ownStylesFile}},
	{"local mixes", migrateLocalMixes, []string{localMixPattern}},
	{"models", migrateModels, nil},
	{"photo sides", migratePhotoSides, nil},
	{"style membership", migrateMembership, []string{
		"identity" + membershipFile, "identity" + definitionsFile, "state" + membershipFile, "state" + definitionsFile, "state/content-digests-v1",
	}},
	{"style revisions", migrateRevisions, []string{historyPrefix + "*" + historyExtension}},
	{"workers", migrateWorkers, []string{workersFile}},
	{"workspaces", migrateWorkspaces, []string{"workspaces/*/index-1"}},
}

// completedSteps has the name of each step that has run.
var completedSteps = records.NewTable[bool]("migrations")

// OpenHome opens and locks the records of a home of any release. The home need not exist, nor have credentials.
func OpenHome(home string, logger *slog.Logger) (*records.Store, error) {
	return openAndMigrate(home, homeBaseVersion, logger)
}

// OpenExtractedBackup is OpenHome for the directory into which a backup was extracted.
func OpenExtractedBackup(directory string, logger *slog.Logger) (*records.Store, error) {
	return openAndMigrate(directory, backupBaseVersion, logger)
}

func openAndMigrate(home string, baseVersion uint64, logger *slog.Logger) (*records.Store, error) {
	store, err := records.Open(home, logger)
	if err != nil {
		return nil, err
	}
	err = store.Update(func(batch *records.Batch) error {
		batch.SetBaseVersion(baseVersion)
		if err := runSteps(home, batch); err != nil {
			return err
		}
		return pki.MigrateStudioProfile(home)
	})
	if err == nil {
		err = removeOldFiles(home)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func runSteps(home string, batch *records.Batch) error {
	completed, err := completedSteps.List(batch)
	if err != nil {
		return err
	}
	for _, next := range steps {
		if completed[next.name] {
			continue
		}
		if err := next.run(home, batch); err != nil {
			return fmt.Errorf("migrate the %s of %s (`sketchmix studio restore` repairs a damaged file): %w", next.name, home, err)
		}
		completedSteps.Put(batch, next.name, true)
	}
	return nil
}

func removeOldFiles(home string) (err error) {
	for _, completed := range steps {
		for _, pattern := range completed.oldFiles {
			names, globErr := fs.Glob(os.DirFS(home), pattern)
			err = errors.Join(err, globErr)
			for _, name := range names {
				err = errors.Join(err, atomicfile.RemoveAll(filepath.Join(home, name)))
			}
		}
	}
	return err
}

// readOldFile decodes the JSON file with the slash-separated name in home. A missing file leaves value unchanged.
func readOldFile(home, name string, maxFormatVersion int, value any) error {
	if err := jsonfile.ReadFile(filepath.Join(home, name), maxFormatVersion, value); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// putDecision adds record to the decision log. Its ID is a hash of its contents, so equal copies of a home get equal records. Its
// order, unless it has one, places a backup's baseline below a home's.
func putDecision(batch *records.Batch, record *policypb.Record) error {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	hash := sha256.Sum256(encoded)
	record.Id, record.Order = max(1, binary.BigEndian.Uint64(hash[:])), cmp.Or(record.GetOrder(), batch.GetBaseVersion())
	decisions.PutRecord(batch, record)
	return err
}
