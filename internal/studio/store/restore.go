package store

// This file holds what a restore or a join needs of a store that is not open.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// Lock locks the store in directory against agents and restores.
func Lock(directory string) (io.Closer, error) {
	store := &Store{fileSystem: vfs.Default, directory: directory}
	err := store.lockDirectory()
	return store.lock, err
}

// CheckUnlocked fails if a process uses the store in directory, whether or not that process responds. It creates no directory.
func CheckUnlocked(directory string) error {
	if _, err := os.Stat(filepath.Dir(directory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := Lock(directory)
	if err != nil {
		return err
	}
	return lock.Close()
}

// RestoreTarget describes the store of the home into which a backup is restored.
type RestoreTarget struct {
	// Exists is true if MergeRecords must add the backup's records to a store.
	Exists bool
	// IsLaterState is true if that store has every mix and the newest ledger entry of the backup. A store that was filled again
	// from the coordinator has the mixes, but neither their names nor that entry.
	IsLaterState bool
}

// CheckRestoreTarget fails unless directory is absent, or has a store into which the closed one of owner in sourceDirectory can be
// merged. It also fails for a directory that the next start would rebuild the database from, or would delete. The caller holds the
// Lock of directory. homeOwner is FormatOwner of the home's credentials, or empty if it has none.
func CheckRestoreTarget(sourceDirectory, directory, owner, homeOwner string) (target RestoreTarget, err error) {
	for _, path := range []string{directory + sourceSuffix, directory + removedSuffix} {
		if _, err := os.Stat(path); err == nil {
			return target, fmt.Errorf("%s exists and may hold generators and a ledger; start the agent once if it has left that "+
				"directory, and otherwise move it out of %s", path, filepath.Dir(directory))
		}
	}
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return target, nil
	}
	// A rebuild would give owner to a damaged database of any studio. Without an owner record, the credentials decide, as in Open.
	records, isIntact, err := newClosedStore(directory, owner).readRawRecords(directory)
	if err != nil {
		return target, err
	}
	if actual := cmp.Or(string(records[string(prefixOwner)].value), homeOwner); actual != owner && (len(records) > 0 || !isIntact) {
		return target, fmt.Errorf("the backup is of %s, but %s belongs to %s; restore into another --home, and if the authority "+
			"has been replaced, join there with --new-authority", owner, directory, cmp.Or(actual, "an unknown studio"))
	}
	target.Exists = true
	err = useStorePair(sourceDirectory, directory, owner, func(source, destination *Store) (err error) {
		target.IsLaterState, err = destination.isLaterState(source)
		return err
	})
	return target, err
}

// isLaterState returns RestoreTarget.IsLaterState. It fails if s and source use one number for different mixes.
func (s *Store) isLaterState(source *Store) (bool, error) {
	hasMix, hasEveryMix := false, true
	err := source.VisitMixes(func(archived *storepb.MixRecord) error {
		spec := archived.GetMix().GetSpec()
		existing, err := s.GetMix(spec.GetNumber())
		if existing != nil && !bytes.Equal(existing.GetMix().GetSpec().GetGenesisHash(), spec.GetGenesisHash()) {
			return fmt.Errorf("%s has another mix than the backup under the number %d; restore into another --home",
				s.directory, spec.GetNumber())
		}
		hasMix, hasEveryMix = true, hasEveryMix && existing != nil
		return err
	})
	if err != nil || !hasEveryMix {
		return false, err
	}
	isLater, keys := !hasMix, makePrefixRange(prefixLedger)
	keys.isReversed = true
	err = source.visitRange(keys, func(key, value []byte) (err error) {
		isLater, err = s.hasLedgerEntry(key, value)
		return cmp.Or(err, ErrStop)
	})
	return isLater, err
}

// ListMixesWithoutDesignerID returns the specs of the mixes in the closed store of owner in directory whose requests identify their
// account only by name, as those of a release do.
func ListMixesWithoutDesignerID(directory, owner string) (specs []*apiv1.MixSpec, err error) {
	err = useClosedStore(directory, owner, func(records *Store) error {
		return records.VisitMixes(func(record *storepb.MixRecord) error {
			if spec := record.GetMix().GetSpec(); spec.GetRequest().GetDesignerId() == "" {
				specs = append(specs, spec)
			}
			return nil
		})
	})
	return specs, err
}

// ChangeOwner gives the extracted store of owner in directory, and its generators, to newOwner. It is not safe against a crash.
func ChangeOwner(directory, owner, newOwner string) error {
	return useClosedStore(directory, owner, func(records *Store) error {
		records.owner = newOwner
		var readErr error
		err := records.VisitGenerators(func(record *storepb.MixRecord, generator []byte) error {
			return records.PutGenerator(record, &storepb.Generator{Info: record.GetGenerator(), Generator: generator})
		}, func(cause error) { readErr = cause })
		return errors.Join(err, readErr, records.writeHeader(records.database))
	})
}

func newClosedStore(directory, owner string) *Store {
	return &Store{fileSystem: vfs.Default, directory: directory, owner: owner, logger: slog.New(slog.DiscardHandler)}
}

// useClosedStore opens the database in directory for the duration of use, and migrates or rebuilds it as Open does. It takes no Lock.
func useClosedStore(directory, owner string, use func(*Store) error) error {
	records := newClosedStore(directory, owner)
	if err := records.openDatabase(); err != nil {
		return fmt.Errorf("state directory %s: %w", directory, err)
	}
	return errors.Join(use(records), records.Sync(), records.database.Close())
}

func useStorePair(sourceDirectory, directory, owner string, use func(source, destination *Store) error) error {
	return useClosedStore(sourceDirectory, owner, func(source *Store) error {
		return useClosedStore(directory, owner, func(destination *Store) error { return use(source, destination) })
	})
}
