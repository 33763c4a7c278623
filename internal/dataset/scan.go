package dataset

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Listing is the state of a data set's files at one time. It holds no pixels.
type Listing struct {
	directory string
	files     fileGroup
	problems  []Problem
	// visited holds the resolved photos and sketches directories and their subdirectories.
	visited map[string]string
}

// Scan lists the image files below directory/photos and directory/sketches without opening them.
func Scan(ctx context.Context, directory string) (*Listing, error) {
	subdirectories, err := findSubdirectories(directory)
	if err != nil {
		return nil, err
	}
	listing := &Listing{directory: directory}
	images := newWalker(directory)
	for side, subdirectory := range subdirectories {
		if err := images.walkDirectory(ctx, subdirectory); err != nil {
			return nil, fmt.Errorf("read subdirectory %q of data set %q: %w", subdirectory, directory, err)
		}
		listing.files[side], images.files = images.files, nil
	}
	listing.problems, listing.visited = images.problems, images.visited
	return listing, nil
}

// ContainsPath reports whether the existing path is a directory that Scan read, or a file directly in one.
func (l *Listing) ContainsPath(path string) bool {
	resolved, err := resolvePath(path)
	if err != nil {
		return false
	}
	return l.visited[resolved] != "" || l.visited[filepath.Dir(resolved)] != ""
}

// CheckLayout returns an error unless directory has the photos and sketches subdirectories. It reads no image.
func CheckLayout(directory string) error {
	_, err := findSubdirectories(directory)
	return err
}

// findSubdirectories returns the names of the photos and sketches directories, which may be in any case.
func findSubdirectories(directory string) (names [sideCount]string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return names, fmt.Errorf("read the data set directory: %w", err)
	}
	for side, expected := range [sideCount]string{PhotosDirectory, SketchesDirectory} {
		for _, entry := range entries {
			if !strings.EqualFold(entry.Name(), expected) {
				continue
			}
			if names[side] != "" {
				return names, fmt.Errorf("data set %q has both %q and %q; merge them into one directory", directory, names[side], entry.Name())
			}
			names[side] = entry.Name()
		}
		if names[side] == "" {
			return names, fmt.Errorf("data set %q has no %q subdirectory; the expected layout is %s/NAME.png and %s/NAME.png",
				directory, expected, PhotosDirectory, SketchesDirectory)
		}
	}
	return names, nil
}

// GetFingerprint returns a string that changes when an image file is added, removed, renamed or rewritten. To follow
// a directory, call Scan periodically and call Load when the fingerprint differs from that of the loaded listing.
func (l *Listing) GetFingerprint() string {
	digest := sha256.New()
	for _, files := range l.files {
		for _, file := range files {
			key := file.computeVersionKey()
			digest.Write(key[:])
		}
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// versionKey identifies one version of one file.
type versionKey [16]byte

func (f imageFile) computeVersionKey() versionKey {
	encoded := make([]byte, 0, 256)
	for _, value := range [...]int64{f.status.sizeBytes, f.status.modifiedNs, f.status.changedNs} {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(value))
	}
	digest := sha256.Sum256(append(encoded, f.path...))
	return versionKey(digest[:])
}
