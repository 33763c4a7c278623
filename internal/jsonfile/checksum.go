package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
)

// ChecksumField is the first field of a stored object. Its value is the CRC-32 of the other fields as an object without whitespace.
const ChecksumField = "checksum"

// ErrChecksumMismatch is wrapped by the error of a file that decodes, but has changed since it was written.
var ErrChecksumMismatch = errors.New(`the contents do not match the checksum (after an intended edit, delete the line "checksum")`)

func computeChecksum(compact []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(compact)) }

func formatChecksumField(checksum string) []byte {
	return fmt.Appendf(nil, "%q:%q,", ChecksumField, checksum)
}

// addChecksum requires that compact is an object without whitespace that has a field.
func addChecksum(compact []byte) json.RawMessage {
	return fmt.Appendf(nil, "{%s%s", formatChecksumField(computeChecksum(compact)), compact[1:])
}

// HasDamagedVersion reports whether the checksum of path proves that it was written with formatVersion, although it states another.
func HasDamagedVersion(path string, formatVersion int) bool {
	encoded, err := os.ReadFile(path)
	var stored header
	if err != nil || json.Unmarshal(encoded, &stored) != nil || stored.FormatVersion == formatVersion {
		return false
	}
	const fieldFormat = `"format_version": %d`
	original := bytes.Replace(encoded, fmt.Appendf(nil, fieldFormat, stored.FormatVersion), fmt.Appendf(nil, fieldFormat, formatVersion), 1)
	return verifyChecksum(original, stored.Checksum) == nil
}

func verifyChecksum(encoded []byte, checksum string) error {
	var compact bytes.Buffer
	if err := json.Compact(&compact, encoded); err != nil {
		return err
	}
	if computeChecksum(bytes.Replace(compact.Bytes(), formatChecksumField(checksum), nil, 1)) != checksum {
		return ErrChecksumMismatch
	}
	return nil
}
