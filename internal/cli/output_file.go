package cli

// This file keeps commands from overwriting a file that is not their own earlier output.

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// hasContent reports whether writing to path would destroy data.
func hasContent(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && info.Size() > 0 && !atomicfile.IsStream(path)
}

// readPrefix returns the start of a file, or nil if that is unreadable or not regular. Reading a pipe would consume it.
func readPrefix(path string) []byte {
	if !hasContent(path) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	prefix, _ := io.ReadAll(io.LimitReader(file, drawing.SketchPrefixBytes)) // A partial prefix matches less.
	return prefix
}

// checkEarlierOutput refuses a file at path unless its start matches signature. kind names the command's output.
func checkEarlierOutput(path, kind string, signature *regexp.Regexp) error {
	if hasContent(path) && !signature.Match(readPrefix(path)) {
		return fmt.Errorf("%s exists and is not %s, so it is not replaced; choose another file name", path, kind)
	}
	return nil
}

// formatNumberedPath returns path for number 1, and otherwise a path such as coat-2.png.
func formatNumberedPath(path string, number int) string {
	if number == 1 {
		return path
	}
	return fmt.Sprintf("%s-%d%s", removeExtension(path), number, filepath.Ext(path))
}

// writeContactSheet replaces only an unedited sheet. Beside any other file it writes to a numbered path, which it returns.
func writeContactSheet(path string, rows []dataset.SheetRow, size, columnCount int) (string, error) {
	var sheet bytes.Buffer
	if err := dataset.WriteContactSheet(&sheet, rows, size, columnCount); err != nil {
		return "", err
	}
	for number := 1; ; number++ {
		if candidate := formatNumberedPath(path, number); !hasContent(candidate) || isUneditedSheet(candidate) {
			return candidate, atomicfile.WriteFile(candidate, drawing.AddDigest(sheet.Bytes()))
		}
	}
}

func printSheetNotice(command *cobra.Command, requestedPath, writtenPath string) {
	if requestedPath != "" && writtenPath != "" && writtenPath != requestedPath {
		command.PrintErrf("The sheet is %q, because %q exists and is not an earlier sheet.\n", writtenPath, requestedPath)
	}
}

func isUneditedSheet(path string) bool {
	content, err := readBoundedFile(path, drawing.MaxPhotoBytes)
	return err == nil && drawing.IsUnedited(content) && !drawing.IsSketch(content)
}
