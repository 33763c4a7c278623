package standby

import (
	"errors"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
)

// identifyDirectory returns a number that is never 0, survives a reboot and a rename of home, and differs in every file-level copy. It
// comes from those attributes of an empty file that no program can set.
func identifyDirectory(home string) (uint64, error) {
	path := filepath.Join(home, "directory-id")
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.WriteFile(path, nil)
	}
	if err != nil {
		return 0, err
	}
	attributes, err := describeFileCreation(path)
	digest := fnv.New64a()
	_, _ = digest.Write([]byte(attributes)) // It never fails.
	return digest.Sum64() | 1, err
}
