// Package record stores the weights of a built-in model. Integers and floats are little-endian.
//
//	magic           4 bytes   "SMGN"
//	format version  uint32    a reader refuses a newer one
//	header length   uint32
//	header          JSON      determines the number and meaning of the values
//	values          float32s
//	checksum        uint32    CRC-32 (IEEE) of all preceding bytes
package record

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	recordMagic       = "SMGN"
	recordVersion     = 1
	recordPrefixBytes = 12
)

// Encode refuses non-finite values, so that diverged training is never stored.
func Encode(header any, values []float32) ([]byte, error) {
	if err := CheckValues(values, len(values)); err != nil {
		return nil, fmt.Errorf("training diverged: %w", err)
	}
	encodedHeader, err := json.Marshal(header)
	if err != nil {
		return nil, err
	}
	record := append(make([]byte, 0, recordPrefixBytes+len(encodedHeader)+4*len(values)+crc32.Size), recordMagic...)
	record = binary.LittleEndian.AppendUint32(record, recordVersion)
	record = binary.LittleEndian.AppendUint32(record, uint32(len(encodedHeader)))
	record = append(record, encodedHeader...)
	for _, value := range values {
		record = binary.LittleEndian.AppendUint32(record, math.Float32bits(value))
	}
	return binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(record)), nil
}

// Decode fills header and returns the values.
func Decode(record []byte, header any) ([]float32, error) {
	if len(record) < recordPrefixBytes+crc32.Size || string(record[:len(recordMagic)]) != recordMagic {
		return nil, fmt.Errorf("the %d bytes are not a generator record", len(record))
	}
	if version := binary.LittleEndian.Uint32(record[4:]); version != recordVersion {
		return nil, fmt.Errorf("the format version is %d, and this release reads version %d; install a newer sketchmix",
			version, recordVersion)
	}
	end := len(record) - crc32.Size
	if stored, computed := binary.LittleEndian.Uint32(record[end:]), crc32.ChecksumIEEE(record[:end]); stored != computed {
		return nil, fmt.Errorf("the record is corrupt: its checksum is %08x, expected %08x", computed, stored)
	}
	body, headerLength := record[recordPrefixBytes:end], int64(binary.LittleEndian.Uint32(record[8:]))
	if valueBytes := int64(len(body)) - headerLength; valueBytes < 0 || valueBytes%4 != 0 {
		return nil, fmt.Errorf("the header length %d does not fit a body of %d bytes", headerLength, len(body))
	}
	if err := json.Unmarshal(body[:headerLength], header); err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	body = body[headerLength:]
	values := make([]float32, len(body)/4)
	for i := range values {
		values[i] = math.Float32frombits(binary.LittleEndian.Uint32(body[4*i:]))
	}
	return values, nil
}

// CheckValues returns an error unless values holds expectedCount finite numbers.
func CheckValues(values []float32, expectedCount int) error {
	if len(values) != expectedCount {
		return fmt.Errorf("got %d values, expected %d", len(values), expectedCount)
	}
	for i, value := range values {
		if !(value >= -math.MaxFloat32 && value <= math.MaxFloat32) {
			return fmt.Errorf("value %d is %g, expected a finite number", i, value)
		}
	}
	return nil
}

// GatherValues concatenates the values of tensors.
func GatherValues(tensors []model.NamedTensor) (values []float32) {
	for _, tensor := range tensors {
		values = append(values, tensor.Values...)
	}
	return values
}

// ScatterValues is the inverse of GatherValues.
func ScatterValues(tensors []model.NamedTensor, values []float32) error {
	expectedCount := 0
	for _, tensor := range tensors {
		expectedCount += len(tensor.Values)
	}
	if err := CheckValues(values, expectedCount); err != nil {
		return err
	}
	for _, tensor := range tensors {
		values = values[copy(tensor.Values, values):]
	}
	return nil
}
