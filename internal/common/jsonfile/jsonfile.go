// Package jsonfile stores a JSON object that has the field "format_version" in a file, and decodes the files that users write.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// ErrNewerFormat is wrapped by the error of a file whose format_version is too high.
var ErrNewerFormat = errors.New("install a newer sketchmix")

type header struct {
	FormatVersion int `json:"format_version"`
	// Checksum is empty in a file of an earlier release.
	Checksum string `json:"checksum"`
}

// ReadFile decodes path into value, and refuses a format_version above maxFormatVersion and a wrong checksum. It accepts the byte
// order mark that some editors add. If path does not exist, the error wraps fs.ErrNotExist.
func ReadFile(path string, maxFormatVersion int, value any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	encoded = bytes.TrimPrefix(encoded, []byte("\ufeff"))
	var stored header
	if err = json.Unmarshal(encoded, &stored); stored.FormatVersion > maxFormatVersion {
		advice := ErrNewerFormat
		// A newer format may compute its checksum differently, so callers must not treat the file as damaged and replace it.
		if stored.Checksum != "" && verifyChecksum(encoded, stored.Checksum) != nil {
			advice = fmt.Errorf("its checksum does not match, so it is probably damaged and must be restored; otherwise %w", ErrNewerFormat)
		}
		return fmt.Errorf("%s has format_version %d, and this release reads up to %d: %w", path, stored.FormatVersion, maxFormatVersion, advice)
	}
	if err == nil && stored.Checksum != "" {
		err = verifyChecksum(encoded, stored.Checksum)
	}
	if err == nil {
		err = json.Unmarshal(encoded, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// CheckFile returns an error unless path holds an intact object of any format version.
func CheckFile(path string) error { return ReadFile(path, math.MaxInt, &struct{}{}) }

// ReadAndMigrateFile is ReadFile for the only writer of path. A file without a checksum gets one, and formatVersion, in which the
// fields of the earlier versions must have the same meaning.
func ReadAndMigrateFile(path string, formatVersion int, value any) error {
	if err := ReadFile(path, formatVersion, value); err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	if ReadFile(path, formatVersion, &fields) == nil && fields["format_version"] != nil && fields[ChecksumField] == nil {
		fields["format_version"] = fmt.Append(nil, formatVersion)
		_ = WriteFile(path, fields) // After a failure, the file is still valid and the next call migrates it.
	}
	return nil
}

// WriteFile durably replaces path with value, an object that has a field, as indented JSON, and adds ChecksumField.
func WriteFile(path string, value any) error {
	compact, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFileWithoutChecksum(path, addChecksum(compact))
}

// WriteFileWithoutChecksum is WriteFile for a format without ChecksumField.
func WriteFileWithoutChecksum(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, append(encoded, '\n'))
}
