package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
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
