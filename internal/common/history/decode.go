package history

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
)

const (
	maxLineBytes = 16 << 20
	// batchBytes is the amount of text that is decoded at once, in parallel.
	batchBytes = 8 << 20
)

// Location is the position of a line in a history. Number counts from 1.
type Location struct {
	Offset            int64
	SizeBytes, Number int32
}

type decodedLine[Value any] struct {
	text     []byte
	location Location
	value    Value
	err      error
}

// DecodeLines decodes each line of input as a Value, on all cores, and calls visit for the lines in order. The value
// is valid only during the call.
func DecodeLines[Value any](ctx context.Context, input io.Reader, visit func(value *Value, location Location) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 1<<20), maxLineBytes)
	var offset, nextOffset int64
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		advance, line, err := bufio.ScanLines(data, isAtEnd)
		offset, nextOffset = nextOffset, nextOffset+int64(advance)
		return advance, line, err
	})
	var lineCount int32
	var batch []decodedLine[Value]
	for hasMore := true; hasMore && ctx.Err() == nil; batch = batch[:0] {
		for endOffset := nextOffset + batchBytes; nextOffset < endOffset; {
			if hasMore = scanner.Scan(); !hasMore {
				break
			}
			lineCount++
			text := bytes.Clone(scanner.Bytes())
			batch = append(batch, decodedLine[Value]{text: text, location: Location{offset, int32(len(text)), lineCount}})
		}
		if err := visitBatch(batch, visit); err != nil {
			return err
		}
	}
	if err := errors.Join(scanner.Err(), ctx.Err()); err != nil {
		return fmt.Errorf("after line %d: %w", lineCount, err)
	}
	return nil
}

func visitBatch[Value any](batch []decodedLine[Value], visit func(*Value, Location) error) error {
	var group sync.WaitGroup
	for part := range slices.Chunk(batch, len(batch)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() {
			for i := range part {
				part[i].err = json.Unmarshal(part[i].text, &part[i].value)
			}
		})
	}
	group.Wait()
	for i := range batch {
		line := &batch[i]
		if line.err == nil {
			line.err = visit(&line.value, line.location)
		}
		if line.err != nil {
			return fmt.Errorf("line %d is not a valid record: %w", line.location.Number, line.err)
		}
	}
	return nil
}
