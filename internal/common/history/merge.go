package history

import (
	"bytes"
	"encoding/json"
	"io"
	"os"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// Merge writes the histories at inputPaths, one after another, to outputPath, and their large payloads to the store
// beside it. It drops the torn last line of each input, and encloses them in an open and an end record without a source.
func Merge(outputPath string, inputPaths ...string) error {
	outputStore := NewPayloadStore(outputPath)
	isImported := map[PayloadStore]bool{outputStore: true}
	return atomicfile.WriteStream(outputPath, func(output io.Writer) error {
		var recordCount lineCounter
		output = io.MultiWriter(output, &recordCount)
		if err := json.NewEncoder(output).Encode(Envelope{Kind: KindOpen, FormatVersion: FormatVersion}); err != nil {
			return err
		}
		for _, path := range inputPaths {
			if err := copyWholeLines(output, path); err != nil {
				return err
			}
			if store := NewPayloadStore(path); !isImported[store] {
				isImported[store] = true
				if err := outputStore.importFiles(store); err != nil {
					return err
				}
			}
		}
		return json.NewEncoder(output).Encode(Envelope{Kind: KindEnd, RecordCount: int(recordCount)})
	})
}

func copyWholeLines(output io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := measureWholeLines(file)
	if err == nil {
		_, err = io.CopyN(output, file, sizeBytes)
	}
	return err
}

type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte{'\n'}))
	return len(data), nil
}
