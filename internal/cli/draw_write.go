package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

// writeSketchFile is durable, and returns the path that it has written. It replaces only an unedited sketch of the same photo.
// Beside the sketch of another photo it takes a numbered path that isReserved, which holds lower-case paths, lacks.
func writeSketchFile(item drawItem, contents []byte, isReserved map[string]bool) (string, error) {
	if err := atomicfile.CreateDirectory(filepath.Dir(item.sketchPath), 0o777); err != nil {
		return "", err
	}
	for number := 1; ; number++ {
		path := outputfile.FormatNumberedPath(item.sketchPath, number)
		if number > 1 && isReserved[strings.ToLower(path)] {
			continue
		}
		if _, err := os.Lstat(path); err != nil {
			if err = writeThroughTemporaryFile(path, contents, renameExclusively); !errors.Is(err, fs.ErrExist) {
				return path, err
			}
		}
		switch prefix := outputfile.ReadPrefix(path); {
		case isSameFile(path, item.photoPath) || (number == 1 && !drawing.IsSketch(prefix)):
			return "", fmt.Errorf("%s exists and is not an earlier sketch of it; choose another --output", path)
		case drawing.IsSketch(prefix) && drawing.HasSamePhoto(prefix, contents):
			return path, replaceSketchFile(path, contents)
		}
	}
}

func replaceSketchFile(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0) // A read-only sketch is not replaced.
	if err != nil {
		return err
	}
	existing, err := readBoundedFile(path, drawing.MaxPhotoBytes)
	target, linkErr := filepath.EvalSymlinks(path)
	if err := cmp.Or(file.Close(), err, linkErr); err != nil {
		return err
	}
	if !drawing.IsUnedited(existing) {
		return fmt.Errorf("%s may have been edited, because its digest is missing or does not match; move it or choose another --output", path)
	}
	return writeThroughTemporaryFile(target, contents, atomicfile.Rename)
}

// writeThroughTemporaryFile differs from atomicfile.WriteFile in that it leaves the permissions of a new file to the umask,
// because colleagues open sketches.
func writeThroughTemporaryFile(path string, contents []byte, rename func(oldPath, newPath string) error) error {
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), "."+rand.Text()+".tmp"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	atomicfile.CopyAccess(path, file)
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// renameExclusively fails with fs.ErrExist if a concurrent command has created newPath. FAT and some shares have no hard links,
// and so lack that guarantee.
func renameExclusively(oldPath, newPath string) error {
	if err := os.Link(oldPath, newPath); errors.Is(err, fs.ErrExist) {
		return err
	} else if err != nil {
		return atomicfile.Rename(oldPath, newPath)
	}
	return atomicfile.RemoveAll(oldPath) // It syncs the directory of both.
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return cmp.Or(firstErr, secondErr) == nil && os.SameFile(first, second)
}
