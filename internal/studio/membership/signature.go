package membership

import "encoding/binary"

// Signature is a locality-sensitive hash of a sketch.
type Signature [16]uint64

// decodeSignature returns nil unless encoded is a whole signature.
func decodeSignature(encoded []byte) *Signature {
	var signature Signature
	if _, err := binary.Decode(encoded, binary.LittleEndian, signature[:]); err != nil {
		return nil
	}
	return &signature
}
