// Package migrate is the only reader of the homes and backups that earlier releases wrote. Each file registers the step of one
// domain.
//
// A migration reads the old files into one batch, makes earlier releases refuse the home, commits the batch, which renames the
// new record files into position, and deletes the old files. The batch includes a marker. So after a crash, the next attempt
// either finds all old files unchanged, or finds the marker and only deletes the rest.
package migrate

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// Old files have no times. Their values get these versions, so a home's beat a backup's, and any later write beats both.
const (
	backupBaseVersion = 1 << 20
	homeBaseVersion   = 1 << 30
)

func isBackup(batch *records.Batch) bool { return batch.GetBaseVersion() < homeBaseVersion }

// step migrates one domain. Steps run in the order of their files' names.
type step struct {
	name string
	// oldFiles are the patterns of fs.Glob, relative to the home, whose matches are deleted after the commit.
	oldFiles []string
	// run reads the old files of home, of which any may be missing, and changes none. It also runs on a new, empty home, and on
	// an extracted backup, whose records are then merged with a home's. So equal facts must get equal keys, and defaults none.
	run func(home string, batch *records.Batch) error
}

var (
	steps []step
	// completedSteps has the name of each step that has run.
	completedSteps = records.NewTable[bool]("migrations")
)

func registerStep(added step) { steps = append(steps, added) }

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
