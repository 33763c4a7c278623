package history

import (
	"bytes"
	"encoding/json"
	"io"
	"os"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
)

// Merge writes the histories at inputPaths, one after another, to outputPath, and their large payloads to the store
// beside it. It drops the torn last line of each input, and ends the output with the number of its records.
func Merge(outputPath string, inputPaths ...string) error {
	outputStore := NewPayloadStore(outputPath)
	isImported := map[PayloadStore]bool{outputStore: true}
	return atomicfile.WriteStream(outputPath, func(output io.Writer) error {
		var recordCount lineCounter
		for _, path := range inputPaths {
			if err := copyWholeLines(io.MultiWriter(output, &recordCount), path); err != nil {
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
