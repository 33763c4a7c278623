package logwriter

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestStalledReaderCostsOnlyCountedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, droppedCount = 1024, 7
		reader, output := io.Pipe()
		writer := New(output)
		writer.SetDropReporter(func(lineCount uint64) { fmt.Fprintln(writer, "dropped", lineCount) })
		var expected strings.Builder
		for index := range maxQueuedBytes / lineBytes {
			fmt.Fprintf(io.MultiWriter(writer, &expected), "%*d\n", lineBytes-1, index)
		}
		for range droppedCount {
			fmt.Fprintln(writer, "excess")
		}
		writer.Flush()
		require.EqualValues(t, droppedCount, writer.GetDroppedLineCount())

		go func() {
			writer.Flush()
			_ = output.Close()
		}()
		received, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, expected.String()+"dropped 7\n", string(received))
	})
}

func TestRefusedLinesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		require.NoError(t, reader.Close())
		writer := New(output)
		fmt.Fprintln(writer, "line")
		writer.Flush()
		require.EqualValues(t, 1, writer.GetDroppedLineCount())
	})
}
