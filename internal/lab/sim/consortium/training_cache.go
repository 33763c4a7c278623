package consortium

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// computeCacheKey identifies a studio's data. The agent itself verifies that a stored training belongs to its pairs.
func computeCacheKey(dataDirectory, drawnData string) (string, error) {
	digest := sha256.New()
	fmt.Fprintln(digest, drawnData)
	var err error
	if dataDirectory != "" {
		files := os.DirFS(dataDirectory)
		err = fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, err error) error {
			if info, statErr := fs.Stat(files, path); statErr == nil && info.Mode().IsRegular() {
				var content []byte
				content, err = fs.ReadFile(files, path)
				fmt.Fprintf(digest, "%q %x\n", path, sha256.Sum256(content))
			}
			return err
		})
	}
	return hex.EncodeToString(digest.Sum(nil)[:16]), err
}

func (s *Studio) loadCachedTraining() error {
	return copyBases(s.cacheDirectory, styles.GetBaseDirectory(s.Home))
}

func (s *Studio) storeCachedTraining() error {
	return copyBases(styles.GetBaseDirectory(s.Home), s.cacheDirectory)
}

// copyBases writes each file atomically, because concurrent simulations may share a cache.
func copyBases(sourceDirectory, destinationDirectory string) error {
	names, err := fs.Glob(os.DirFS(sourceDirectory), styles.BaseFilePattern)
	if err != nil || len(names) == 0 {
		return err
	}
	if err := os.MkdirAll(destinationDirectory, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		if err == nil {
			err = atomicfile.WriteFile(filepath.Join(destinationDirectory, name), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
