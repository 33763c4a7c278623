package backup

import (
	"errors"
	"log/slog"
	"os"

	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// extractTableRecords returns the records of the backup in staging, and removes them from its identity directory.
func extractTableRecords(staging string) ([]records.Record, error) {
	archived, err := migrate.OpenExtractedBackup(staging, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	return archived.ListRecords(), errors.Join(archived.Close(), os.RemoveAll(records.ListPaths(staging)[0]))
}

func mergeTableRecords(staging, home string, archived []records.Record, source, destination *store.Store) error {
	existing, err := migrate.OpenHome(home, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	// The first call saves the home's summaries from being replaced, and the second adds the backup's.
	if err := errors.Join(destination.AttachTables(existing), destination.Merge(source)); err != nil {
		return errors.Join(err, existing.Close())
	}
	err = existing.Update(func(batch *records.Batch) error {
		batch.Merge(archived...)
		return nil
	})
	if err == nil {
		err = errors.Join(destination.AttachTables(existing), workspace.RestoreFiles(staging, home, existing))
	}
	return errors.Join(err, existing.Close())
}
