package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
)

// mergeFiles adds the contents of the JSON files that match pattern to those of the same names in destinationDirectory.
func mergeFiles(sourceDirectory, destinationDirectory, pattern string) error {
	names, err := fs.Glob(os.DirFS(sourceDirectory), pattern)
	for _, name := range names {
		source, destination := filepath.Join(sourceDirectory, name), filepath.Join(destinationDirectory, name)
		archived, readErr := readObject(source)
		if readErr != nil {
			continue // It was damaged before the backup, which must not cost the rest.
		}
		existing, readErr := readObject(destination)
		if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
			return readErr
		}
		if existing != nil {
			delete(archived, jsonfile.ChecksumField) // The format version of existing decides whether the result has a checksum.
		}
		for key, value := range existing {
			archived[key] = mergeValues(archived[key], value)
		}
		write := jsonfile.WriteFile
		if archived[jsonfile.ChecksumField] == nil {
			write = jsonfile.WriteFileWithoutChecksum
		}
		delete(archived, jsonfile.ChecksumField)
		err = errors.Join(err, write(destination, archived))
	}
	return err
}

// moveMissingFiles moves the files that match pattern, except those that destinationDirectory has.
func moveMissingFiles(sourceDirectory, destinationDirectory, pattern string) error {
	names, err := fs.Glob(os.DirFS(sourceDirectory), pattern)
	for _, name := range names {
		destination := filepath.Join(destinationDirectory, name)
		if _, statErr := os.Stat(destination); errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, atomicfile.MoveFile(filepath.Join(sourceDirectory, name), destination))
		}
	}
	return err
}

func readObject(path string) (object map[string]any, err error) {
	var encoded json.RawMessage
	if err := jsonfile.ReadFile(path, math.MaxInt, &encoded); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber() // Pair IDs have 64 bits.
	err = decoder.Decode(&object)
	return object, err
}

// mergeValues returns the union of two objects, in which existing takes precedence. It concatenates two arrays, unless existing
// continues archived.
func mergeValues(archived, existing any) any {
	switch existing := existing.(type) {
	case map[string]any:
		if merged, isObject := archived.(map[string]any); isObject {
			maps.Copy(merged, existing)
			return merged
		}
	case []any:
		if earlier, _ := archived.([]any); !reflect.DeepEqual(earlier, existing[:min(len(earlier), len(existing))]) {
			return append(earlier, existing...)
		}
	case nil:
		return archived
	}
	return existing
}
