package pairfiles

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

var errNotDownloaded = errors.New("iCloud Drive has only a placeholder of the file on this machine; download it")

// parsePlaceholder returns the name of the image that iCloud Drive has replaced with the file .NAME.icloud, or "".
func parsePlaceholder(entryName string) (imageName string) {
	name, hasPrefix := strings.CutPrefix(entryName, ".")
	if name, hasSuffix := strings.CutSuffix(name, ".icloud"); hasPrefix && hasSuffix && hasImageExtension(name) && !strings.HasPrefix(name, ".") {
		return name
	}
	return ""
}

// listPlaceholders returns the names of the images that entries has only as placeholders.
func listPlaceholders(entries []os.DirEntry) (imageNames []string) {
	var isListed map[string]bool
	for _, entry := range entries {
		name := parsePlaceholder(entry.Name())
		if name != "" && isListed == nil {
			isListed = map[string]bool{}
			for _, other := range entries {
				isListed[other.Name()] = true
			}
		}
		if name != "" && !isListed[name] {
			imageNames = append(imageNames, name)
		}
	}
	return imageNames
}

// openFile fails with a read error for a placeholder, so that its pair counts as unreadable and not as deleted.
func (f imageFile) openFile(directory string) (*os.File, error) {
	if f.isPlaceholder {
		return nil, &fs.PathError{Op: "open", Path: f.path, Err: errNotDownloaded}
	}
	return os.Open(filepath.Join(directory, f.path))
}
