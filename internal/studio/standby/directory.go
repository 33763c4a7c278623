package standby

import (
	"cmp"
	"errors"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func getDirectoryIDPath(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "directory-id")
}

// identifyDirectory returns a number that is never 0, survives a reboot and a rename of home, and differs in every file-level copy. It
// comes from those attributes of an empty file that no program can set, and is lost with the state directory or a restored stamp.
func identifyDirectory(home string) (uint64, error) {
	if directoryID := readStopMarker(home); directoryID != 0 {
		return directoryID, nil
	}
	path := getDirectoryIDPath(home)
	isRestored := isStampRestored(home) // It precedes the Stat, because a renewal removes the stamp after the file.
	if _, err := os.Stat(path); isRestored || err != nil {
		if err := renewDirectoryFile(home, path); err != nil {
			return 0, err
		}
	}
	fileID, err := computeFileID(home)
	return resolveAlias(home, fileID), err
}

func computeFileID(home string) (uint64, error) {
	attributes, err := describeFileCreation(getDirectoryIDPath(home))
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(attributes)) // It never fails.
	return digest.Sum64() | 1, err
}

// renewDirectoryFile creates the file at path if it is missing or outdated. It locks, because a command can run beside the home's process.
func renewDirectoryFile(home, path string) error {
	lock := flock.New(path + ".lock")
	if err := cmp.Or(atomicfile.CreateDirectory(filepath.Dir(path), 0o700), lock.Lock()); err != nil {
		return errors.Join(err, lock.Close())
	}
	defer lock.Close()
	if isStampRestored(home) {
		if err := atomicfile.RemoveAll(path); err != nil {
			return err
		} else if err := atomicfile.RemoveAll(getStampPath(home)); err != nil {
			return err
		}
	}
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return atomicfile.WriteFile(path, nil)
	}
	return err
}
