// Package outputfile keeps commands from overwriting a file that is not their own earlier output.
package outputfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// hasContent reports whether writing to path would destroy data.
func hasContent(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && info.Size() > 0 && !atomicfile.IsStream(path)
}

// readBytes returns nil if the file is unreadable or not regular. Reading a pipe would consume it.
func readBytes(path string, maxBytes int64) []byte {
	if !hasContent(path) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	prefix, _ := io.ReadAll(io.LimitReader(file, maxBytes)) // A partial prefix matches less.
	return prefix
}

// ReadPrefix returns the start of a regular file, or nil.
func ReadPrefix(path string) []byte { return readBytes(path, drawing.SketchPrefixBytes) }

// CheckContent refuses an existing file at path unless isOutput accepts its content. kind names the command's output.
func CheckContent(path, kind string, isOutput func(content []byte) bool) error {
	return checkFile(path, kind, drawing.MaxPhotoBytes, isOutput)
}

// CheckSignature refuses an existing file at path unless its start matches signature.
func CheckSignature(path, kind string, signature *regexp.Regexp) error {
	return checkFile(path, kind, drawing.SketchPrefixBytes, signature.Match)
}

func checkFile(path, kind string, maxBytes int64, isOutput func([]byte) bool) error {
	if hasContent(path) && !isOutput(readBytes(path, maxBytes)) {
		return fmt.Errorf("%s exists and is not %s, so it is not replaced; move it, or choose another output path", path, kind)
	}
	return nil
}

// FormatNumberedPath returns path for number 1, and otherwise a path such as coat-2.png.
func FormatNumberedPath(path string, number int) string {
	if number == 1 {
		return path
	}
	extension := filepath.Ext(path)
	return fmt.Sprintf("%s-%d%s", strings.TrimSuffix(path, extension), number, extension)
}

// WritePNG replaces only its own unedited output. Beside any other file it writes to a numbered path, which it returns.
func WritePNG(path string, content []byte) (string, error) {
	for number := 1; ; number++ {
		candidate := FormatNumberedPath(path, number)
		if existing := readBytes(candidate, drawing.MaxPhotoBytes); !hasContent(candidate) || drawing.IsUnedited(existing) && !drawing.IsSketch(existing) {
			return candidate, atomicfile.WriteFile(candidate, drawing.AddDigest(content))
		}
	}
}

// WriteContactSheet is dataset.WriteContactSheet through WritePNG.
func WriteContactSheet(path string, rows []dataset.SheetRow, size, columnCount int) (string, error) {
	var sheet bytes.Buffer
	if err := dataset.WriteContactSheet(&sheet, rows, size, columnCount); err != nil {
		return "", err
	}
	return WritePNG(path, sheet.Bytes())
}
