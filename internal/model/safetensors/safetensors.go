// Package safetensors reads and writes the safetensors format: an 8-byte little-endian header size, a JSON header
// that maps each name to a dtype, a shape and a byte range, and the little-endian values.
package safetensors

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	sizeFieldBytes = 8
	maxHeaderBytes = 16 << 20
	metadataKey    = "__metadata__"
)

type headerEntry struct {
	name    string
	Dtype   string  `json:"dtype"`
	Shape   []int   `json:"shape"`
	Offsets []int64 `json:"data_offsets"`
}

var dtypes = map[string]struct {
	sizeBytes   int
	decodeValue func([]byte) float64
}{
	"F64": {8, func(data []byte) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(data)) }},
	"F32": {4, func(data []byte) float64 { return float64(math.Float32frombits(binary.LittleEndian.Uint32(data))) }},
	"BF16": {2, func(data []byte) float64 {
		return float64(math.Float32frombits(uint32(binary.LittleEndian.Uint16(data)) << 16))
	}},
	"F16": {2, decodeFloat16},
}

func decodeFloat16(data []byte) float64 {
	word := binary.LittleEndian.Uint16(data)
	sign, exponent, fraction := 1-2*float64(word>>15), int(word>>10&31), float64(word&1023)
	switch {
	case exponent == 0:
		return sign * math.Ldexp(fraction, -24)
	case exponent < 31:
		return sign * math.Ldexp(1024+fraction, exponent-25)
	case fraction == 0:
		return sign * math.Inf(1)
	}
	return math.NaN()
}

// DecodeTensors returns the tensors of a file, in the order of their data. It converts F16, BF16 and F64 to float32,
// and refuses any other dtype.
func DecodeTensors(file []byte) ([]model.NamedTensor, error) {
	header, data, err := splitFile(file)
	if err != nil {
		return nil, err
	}
	entries, err := parseHeader(header)
	if err != nil {
		return nil, fmt.Errorf("safetensors header: %w", err)
	}
	offset := int64(0)
	tensors := make([]model.NamedTensor, len(entries))
	for i, entry := range entries {
		if entry.Offsets[0] != offset || entry.Offsets[1] < offset || entry.Offsets[1] > int64(len(data)) {
			return nil, fmt.Errorf("tensor %q has data_offsets %v, expected a range from %d within %d bytes: "+
				"the file is truncated or damaged", entry.name, entry.Offsets, offset, len(data))
		}
		if tensors[i], err = decodeTensor(entry, data[offset:entry.Offsets[1]]); err != nil {
			return nil, fmt.Errorf("tensor %q: %w", entry.name, err)
		}
		offset = entry.Offsets[1]
	}
	if offset != int64(len(data)) {
		return nil, fmt.Errorf("the safetensors file has %d bytes after its last tensor", int64(len(data))-offset)
	}
	return tensors, nil
}

func splitFile(file []byte) (header, data []byte, err error) {
	if len(file) <= sizeFieldBytes || file[sizeFieldBytes] != '{' {
		return nil, nil, errors.New("not a safetensors file: " +
			"no JSON header at byte 8; convert a PyTorch checkpoint with safetensors.torch.save_file")
	}
	headerBytes, rest := binary.LittleEndian.Uint64(file), file[sizeFieldBytes:]
	if headerBytes > uint64(min(len(rest), maxHeaderBytes)) {
		return nil, nil, fmt.Errorf("the safetensors header declares %d bytes, but the file has %d and the limit is %d",
			headerBytes, len(file), maxHeaderBytes)
	}
	return rest[:headerBytes], rest[headerBytes:], nil
}

// DecodeMetadata returns the metadata of a file. It may be nil.
func DecodeMetadata(file []byte) (map[string]string, error) {
	header, _, err := splitFile(file)
	if err != nil {
		return nil, err
	}
	var decoded struct {
		Metadata map[string]string `json:"__metadata__"`
	}
	if err := json.Unmarshal(header, &decoded); err != nil {
		return nil, fmt.Errorf("safetensors header: %w", err)
	}
	return decoded.Metadata, nil
}

// AddMetadata returns the two parts of a file that has metadata added to that of file. data aliases file. The tensors may have
// any dtype, and are not decoded.
func AddMetadata(file []byte, metadata map[string]string) (prefix, data []byte, err error) {
	existing, err := DecodeMetadata(file)
	if err != nil {
		return nil, nil, err
	}
	header, data, _ := splitFile(file) // DecodeMetadata has checked that the header is a JSON object.
	var entries map[string]json.RawMessage
	_ = json.Unmarshal(header, &entries)
	merged := map[string]string{}
	maps.Copy(merged, existing)
	maps.Copy(merged, metadata)
	entries[metadataKey], _ = json.Marshal(merged) // cannot fail for strings
	prefix, err = joinFile(entries, nil)
	return prefix, data, err
}

// parseHeader reads the keys one by one, because a map would hide a repeated name.
func parseHeader(header []byte) (entries []headerEntry, err error) {
	if !json.Valid(header) {
		return nil, errors.New("it is not valid JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader(header))
	_, _ = decoder.Token() // The header is valid and begins with a brace, so neither call of Token can fail.
	isSeen := map[string]bool{}
	for decoder.More() {
		key, _ := decoder.Token()
		entry := headerEntry{name: fmt.Sprint(key)}
		if entry.name == metadataKey {
			err = decoder.Decode(new(json.RawMessage))
		} else if err = decoder.Decode(&entry); err == nil && (isSeen[entry.name] || len(entry.Offsets) != 2) {
			err = errors.New("it is repeated or lacks its two data_offsets")
		} else {
			isSeen[entry.name], entries = true, append(entries, entry)
		}
		if err != nil {
			return nil, fmt.Errorf("entry %q: %w", entry.name, err)
		}
	}
	slices.SortStableFunc(entries, func(a, b headerEntry) int { return slices.Compare(a.Offsets, b.Offsets) })
	return entries, nil
}

func decodeTensor(entry headerEntry, data []byte) (model.NamedTensor, error) {
	tensor := model.NamedTensor{Name: entry.name, Shape: entry.Shape}
	dtype, isSupported := dtypes[entry.Dtype]
	if !isSupported {
		return tensor, fmt.Errorf("dtype is %q, expected F32, F16, BF16 or F64; "+
			"save only the trainable parameters, without buffers", entry.Dtype)
	}
	if len(data)%dtype.sizeBytes != 0 || !hasValueCount(entry.Shape, len(data)/dtype.sizeBytes) {
		return tensor, fmt.Errorf("shape %v of %s does not match its %d bytes", entry.Shape, entry.Dtype, len(data))
	}
	tensor.Values = make([]float32, len(data)/dtype.sizeBytes)
	for i := range tensor.Values {
		value := dtype.decodeValue(data[i*dtype.sizeBytes:])
		if math.Abs(value) > math.MaxFloat32 && !math.IsInf(value, 0) {
			return tensor, fmt.Errorf("value %v at index %d does not fit a float32", value, i)
		}
		tensor.Values[i] = float32(value)
	}
	return tensor, nil
}

// hasValueCount reports whether the product of shape is valueCount. It divides, so that nothing overflows.
func hasValueCount(shape []int, valueCount int) bool {
	for _, dimension := range shape {
		if dimension < 0 || dimension > 0 && valueCount%dimension != 0 {
			return false
		}
		valueCount /= cmp.Or(dimension, 1)
	}
	if slices.Contains(shape, 0) {
		return valueCount == 0
	}
	return valueCount == 1
}

// EncodeTensors returns a file of F32 tensors, with their data in the given order. metadata may be nil.
func EncodeTensors(tensors []model.NamedTensor, metadata map[string]string) ([]byte, error) {
	entries := map[string]any{}
	if len(metadata) > 0 {
		entries[metadataKey] = metadata
	}
	var data []byte
	for _, tensor := range tensors {
		if _, isRepeated := entries[tensor.Name]; isRepeated || tensor.Name == metadataKey {
			return nil, fmt.Errorf("tensor name %q is repeated or reserved", tensor.Name)
		}
		if !hasValueCount(tensor.Shape, len(tensor.Values)) {
			return nil, fmt.Errorf("tensor %q has shape %v and %d values", tensor.Name, tensor.Shape, len(tensor.Values))
		}
		start := int64(len(data))
		for _, value := range tensor.Values {
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(value))
		}
		entries[tensor.Name] = headerEntry{
			Dtype: "F32", Shape: append([]int{}, tensor.Shape...), Offsets: []int64{start, int64(len(data))},
		}
	}
	return joinFile(entries, data)
}

func joinFile(entries any, data []byte) ([]byte, error) {
	header, err := json.Marshal(entries)
	if err != nil {
		return nil, err
	}
	// Spaces align the data for readers that map the file.
	header = append(header, bytes.Repeat([]byte{' '}, -len(header)&7)...)
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, data), nil
}
