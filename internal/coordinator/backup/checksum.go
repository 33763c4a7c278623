package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// checksumPrefix begins the last field of an unencrypted roster: number 1000, with 9 bytes that end in the CRC-32 of all that
// precedes the field. Earlier releases skip it, and write none. Damage to the prefix leaves the preceding fields intact.
const checksumPrefix = "\xc2\x3e\x09crc32"

// EncodeRoster returns the contents of an unencrypted roster file.
func EncodeRoster(roster *apiv1.Roster) ([]byte, error) {
	encoded, err := proto.Marshal(roster)
	checksum := crc32.ChecksumIEEE(encoded)
	return binary.BigEndian.AppendUint32(append(encoded, checksumPrefix...), checksum), err
}

// removeChecksum returns contents without its checksum, if it has one.
func removeChecksum(contents []byte) ([]byte, error) {
	checksumOffset := max(len(contents)-crc32.Size, 0)
	encoded, hasChecksum := bytes.CutSuffix(contents[:checksumOffset], []byte(checksumPrefix))
	if !hasChecksum {
		return contents, nil
	} else if crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(contents[checksumOffset:]) {
		return nil, errors.New("the roster is damaged: it fails its checksum")
	}
	return encoded, nil
}
