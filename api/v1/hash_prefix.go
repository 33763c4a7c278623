package apiv1

import "encoding/binary"

// GetHashPrefix returns the value of Hello.hash_prefixes for a version's hash, which may be empty.
func GetHashPrefix(hash []byte) uint32 {
	var prefix [4]byte
	copy(prefix[:], hash)
	return binary.LittleEndian.Uint32(prefix[:])
}
