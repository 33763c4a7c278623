package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

const stagingPrefix = ".restore-"

// RestoreResult describes what RestoreArchive has done.
type RestoreResult struct {
	// IsIdentityRestored is false if the home has kept its own key. HasArchivedKey is false if that is not the backup's.
	IsIdentityRestored, HasArchivedKey bool
	// DamagedFiles names the identity files that were damaged before the backup, and RepairedFiles those of the home that were
	// damaged and are set aside.
	DamagedFiles, RepairedFiles []string
	// hasLaterKey is set if the backup is from after a join that has revoked the home's key.
	hasLaterKey bool
}

// RestoreArchive makes home the union of its contents and an archive. It checks the whole archive before it changes home, and can be
// repeated after an interruption.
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
	archivedOwner, err := extractArchive(bufio.NewReader(input), staging)
	if err != nil {
		return result, fmt.Errorf("read the backup: %w", err)
	}
	owner, err := resolveOwner(staging, home, archivedOwner)
	if err != nil {
		return result, err
	}
	source, err := store.OpenLocked(store.GetDirectory(staging), archivedOwner)
	if err != nil {
		return result, err
	}
	defer source.Close()
	destination, err := store.OpenLocked(store.GetDirectory(home), owner)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, destination.Close()) }()
	if err := destination.CheckMerge(source); err != nil {
		return result, err
	}
	if err := errors.Join(markNewHome(home), markNewLedger(destination)); err != nil {
		return result, err
	}
	if err := result.mergeRecords(staging, home, source, destination); err != nil {
		return result, err
	}
	err = result.installIdentityFiles(staging, home, owner)
	return result, err
}

// markNewLedger precedes the merge. A ledger that has only a backup's entries lacks the uploads since that backup.
func markNewLedger(destination *store.Store) error {
	isEmpty := true
	err := destination.VisitLedger(0, func(*apiv1.LedgerEntry) error {
		isEmpty = false
		return store.ErrStop
	})
	if err != nil || !isEmpty {
		return err
	}
	return destination.MarkLedgerGap()
}

func (r *RestoreResult) mergeRecords(staging, home string, source, destination *store.Store) (err error) {
	logger := slog.New(slog.DiscardHandler)
	if r.DamagedFiles, err = setAsideDamagedFiles(staging); err != nil {
		return err
	}
	archived, err := migrate.OpenExtractedBackup(staging, logger)
	if err != nil {
		return err
	}
	defer archived.Close()
	if r.RepairedFiles, err = setAsideDamagedFiles(home); err != nil {
		return err
	}
	tables, err := migrate.OpenHome(home, logger)
	if err != nil {
		return err
	}
	defer tables.Close()
	// Two summaries of a mix merge by field. So each store first takes its own, and destination then writes the latest.
	if err := errors.Join(source.AttachTables(archived), destination.AttachTables(tables),
		migrate.AttributeMixes(archived, source, true), migrate.AttributeMixes(tables, destination, false)); err != nil {
		return err
	}
	mayHaveRevoked := !IsRestoredCopy(home)
	err = tables.Update(func(batch *records.Batch) error {
		for _, record := range archived.ListRecords() {
			isOmitted := record.Table == store.SummaryTable.GetName() || (mayHaveRevoked && migrate.MayBeRevoked(record, batch))
			if !isOmitted {
				batch.Merge(record)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if r.hasLaterKey, err = hasLaterKey(staging, home, tables); err != nil {
		return err
	}
	if err := omitDisabledModels(staging, home, tables); err != nil {
		return err
	}
	return errors.Join(destination.Merge(source), workspace.RestoreFiles(staging, home, tables),
		workspace.DeleteRemovedFiles(home, tables, archived.ListRecords()))
}

// omitDisabledModels removes the models of an earlier release's backup that home, if it continues that backup, has not recorded.
// Those releases disabled a model by deleting its file.
func omitDisabledModels(staging, home string, tables *records.Store) error {
	names, err := listIdentityFiles(staging)
	for _, name := range names {
		if model, isModel := external.ParseModelPath(name); isModel && external.EnabledTable.IsUnknown(tables, model) && sealing.HasCommonKey(staging, home) {
			err = errors.Join(err, os.Remove(getIdentityPath(staging, name)))
		}
	}
	return err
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
