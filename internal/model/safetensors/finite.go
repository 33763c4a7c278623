package safetensors

import (
	"fmt"
	"math"
)

// CheckFiniteValues returns an error unless file is well formed and all its floating-point values are finite. It copies no
// tensor.
func CheckFiniteValues(file []byte) error {
	header, data, err := splitFile(file)
	if err != nil {
		return err
	}
	entries, err := parseHeader(header)
	if err != nil {
		return fmt.Errorf("safetensors header: %w", err)
	}
	for _, entry := range entries {
		start, end := entry.Offsets[0], entry.Offsets[1]
		if start < 0 || end < start || end > int64(len(data)) {
			return fmt.Errorf("tensor %.140q has data_offsets %v, expected a range within %d bytes",
				entry.name, entry.Offsets, len(data))
		}
		dtype, isFloat := dtypes[entry.Dtype]
		for values := data[start:end]; isFloat && len(values) >= dtype.sizeBytes; values = values[dtype.sizeBytes:] {
			if value := dtype.decodeValue(values); math.IsNaN(value) || math.IsInf(value, 0) {
				return fmt.Errorf("tensor %.140q holds the value %v, expected finite values", entry.name, value)
			}
		}
	}
	return nil
}
