package safetensors

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model"
)

func buildFile(header string, data ...byte) []byte {
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), data)
}

var mixedFile = buildFile(`{"__metadata__":{"format":"pt"},
	"half":{"dtype":"F16","shape":[2,2],"data_offsets":[10,18]},
	"double":{"dtype":"F64","shape":[],"data_offsets":[0,8]},
	"brain":{"dtype":"BF16","shape":[1],"data_offsets":[8,10]}}  `,
	0, 0, 0, 0, 0, 0, 0xf8, 0x3f, 0x20, 0xc0, 0x00, 0x3c, 0xff, 0xfb, 0x01, 0x00, 0x00, 0x7c)

func TestEachFloatTypeIsConverted(t *testing.T) {
	tensors, err := DecodeTensors(mixedFile)
	require.NoError(t, err)
	require.Equal(t, []model.NamedTensor{
		{Name: "double", Shape: []int{}, Values: []float32{1.5}},
		{Name: "brain", Shape: []int{1}, Values: []float32{-2.5}},
		{Name: "half", Shape: []int{2, 2}, Values: []float32{1, -65504, 0x1p-24, float32(math.Inf(1))}},
	}, tensors)
}

func TestEncodingKeepsOrderAndValues(t *testing.T) {
	tensors := []model.NamedTensor{
		{Name: "z.weight", Shape: []int{1, 2}, Values: []float32{0.1, -3e38}},
		{Name: "empty", Shape: []int{3, 0}, Values: []float32{}},
		{Name: "a.scalar", Shape: []int{}, Values: []float32{7}},
	}
	file, err := EncodeTensors(tensors, map[string]string{"mix": "autumn"})
	require.NoError(t, err)
	require.Contains(t, string(file), `"__metadata__":{"mix":"autumn"}`)
	decoded, err := DecodeTensors(file)
	require.NoError(t, err)
	require.Equal(t, tensors, decoded)

	_, err = EncodeTensors(append(tensors, tensors[0]), nil)
	require.ErrorContains(t, err, `"z.weight" is repeated`)
	_, err = EncodeTensors([]model.NamedTensor{{Name: "a", Shape: []int{2}}}, nil)
	require.ErrorContains(t, err, "shape [2] and 0 values")
}

func TestInvalidFileIsRefusedWithItsCause(t *testing.T) {
	const entry = `"a":{"dtype":"F16","shape":[1],"data_offsets":[0,2]}`
	for expected, file := range map[string][]byte{
		"convert a PyTorch checkpoint": []byte("PK\x03\x04 a zip archive"),
		"header declares":              mixedFile[:30],
		"not valid JSON":               buildFile(`{"a":`),
		"is repeated":                  buildFile("{"+entry+","+entry+"}", 0, 0),
		"lacks its two data_offsets":   buildFile(`{"a":null}`),
		"truncated or damaged":         mixedFile[:len(mixedFile)-1],
		"expected a range from 2":      buildFile("{"+entry+`,"b":{"dtype":"F16","shape":[1],"data_offsets":[0,2]}}`, 0, 0),
		"1 bytes after":                buildFile("{"+entry+"}", 0, 0, 0),
		`dtype is "I64"`: buildFile(`{"bn.num_batches_tracked":{"dtype":"I64","shape":[],"data_offsets":[0,8]}}`,
			make([]byte, 8)...),
		"does not match its 0 bytes": buildFile(`{"a":{"dtype":"F32","shape":[65536,65536,65536,65536],"data_offsets":[0,0]}}`),
		"does not fit a float32": buildFile(`{"a":{"dtype":"F64","shape":[],"data_offsets":[0,8]}}`,
			0, 0, 0, 0, 0, 0, 0, 0x7f),
	} {
		_, err := DecodeTensors(file)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeTensors(f *testing.F) {
	f.Add(mixedFile)
	f.Fuzz(func(t *testing.T, file []byte) {
		tensors, err := DecodeTensors(file)
		if err != nil {
			return
		}
		encoded, err := EncodeTensors(tensors, nil)
		require.NoError(t, err)
		decoded, err := DecodeTensors(encoded)
		require.NoError(t, err)
		require.Len(t, decoded, len(tensors))
	})
}
