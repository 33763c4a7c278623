package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// InitializeMemory creates the file Schedule.MemoryPath unless it exists. usedDirectory is the directory that the node may have used
// before it had that file, or "".
func InitializeMemory(path, usedDirectory string) (err error) {
	if _, statErr := os.Stat(path); !errors.Is(statErr, fs.ErrNotExist) {
		return nil
	} else if usedDirectory != "" {
		if usedDirectory, err = filepath.Abs(usedDirectory); err != nil {
			return err
		}
	}
	return atomicfile.WriteFile(path, []byte(usedDirectory))
}

// hasOwnFiles reports whether the directory holds a roster or a backup that this node has written.
func (s *Scheduler) hasOwnFiles() bool {
	times, _ := s.listBackupTimes() // An unreadable directory shows none.
	return len(times) > 0 || s.isOwnFile(s.nodeName+rosterSuffix)
}

// prepareDirectory creates the directory for its first use. Afterwards it fails while the directory has neither the node's marker nor its
// files, so that nothing is written below the mount point of an absent disk.
func (s *Scheduler) prepareDirectory() error {
	directory, err := filepath.Abs(s.schedule.Directory)
	if err != nil {
		return err
	} else if s.schedule.MemoryPath == "" {
		return os.MkdirAll(directory, 0o700)
	}
	usedDirectory, _ := os.ReadFile(s.schedule.MemoryPath) // Without the file, this is the first use.
	isRemembered := string(usedDirectory) == directory
	wasUsed := isRemembered || s.hasUsedDirectory.Load()
	markerPath := filepath.Join(directory, "."+s.nodeName+".directory")
	if _, err = os.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		if wasUsed && !s.hasOwnFiles() {
			return fmt.Errorf("%s is missing; mount its disk, or create that file on a new one", markerPath)
		} else if err = atomicfile.CreateDirectory(directory, 0o700); err == nil {
			err = atomicfile.WriteFile(markerPath, nil)
		}
	}
	if err != nil {
		return err
	}
	if s.hasUsedDirectory.Store(true); !isRemembered {
		_ = atomicfile.WriteFile(s.schedule.MemoryPath, []byte(directory)) // A full home must not prevent a backup.
	}
	return nil
}
