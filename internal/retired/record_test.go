package retired

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzLoadGenerator appends the right checksum, so that the input reaches the header and the values.
func FuzzLoadGenerator(f *testing.F) {
	valid, err := encodeGenerator(generatorHeader{Model: DefaultModelName, Members: []member{{Studio: "own", Weight: 1}}}, newStyle(16))
	require.NoError(f, err)
	f.Add(valid[:len(valid)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if generator, err := LoadGenerator(binary.LittleEndian.AppendUint32(body[:len(body):len(body)], crc32.ChecksumIEEE(body))); err == nil {
			_, err = encodeGenerator(generator.header, generator.styles...)
			require.NoError(t, err)
		}
	})
}
