package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// writeJSON writes value as indented JSON. A protobuf message has its schema's field names and all its fields.
func writeJSON(output io.Writer, value any) error {
	if message, isMessage := value.(proto.Message); isMessage {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// getProgressOutput returns the standard output, or the standard error if --json reserves that.
func getProgressOutput(command *cobra.Command) io.Writer {
	if isJSONRequested(command) {
		return command.ErrOrStderr()
	}
	return command.OutOrStdout()
}

// writeTable writes aligned columns. header is the column names, separated by tabs.
func writeTable(output io.Writer, header string, rows [][]any) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = replaceControlCharacters(fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// replaceControlCharacters keeps a user's text from acting as a terminal command, and from reordering the rest of its line.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		isDirectionMark := character < '\u202a' // It acts like one invisible letter, and right-to-left text needs it.
		if unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character) && !isDirectionMark {
			return unicode.ReplacementChar
		}
		return character
	}, text)
}
