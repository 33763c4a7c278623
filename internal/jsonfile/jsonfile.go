// Package jsonfile stores a JSON object that has the field "format_version" in a file, and decodes the files that users write.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
)

// ErrNewerFormat is wrapped by the error of a file whose format_version is too high.
var ErrNewerFormat = errors.New("install a newer sketchmix")

// ReadFile decodes path into value, and refuses a format_version above maxFormatVersion. It accepts the byte order mark
// that some editors add. If path does not exist, the error wraps fs.ErrNotExist.
func ReadFile(path string, maxFormatVersion int, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	encoded = bytes.TrimPrefix(encoded, []byte("\ufeff"))
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(encoded, &header) == nil && header.FormatVersion > maxFormatVersion {
		return fmt.Errorf("%s has format_version %d, and this release reads up to %d: %w",
			path, header.FormatVersion, maxFormatVersion, ErrNewerFormat)
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteFile durably replaces path with value as indented JSON.
func WriteFile(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, append(encoded, '\n'))
}
