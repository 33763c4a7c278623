package dataset

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Contents is the result of loading a Listing.
type Contents struct {
	Pairs *Pairs
	// Names holds the path of each pair's photo, relative to the data set's directory.
	Names []string
	// Problems lists the files that are not used, sorted by path.
	Problems []Problem
	// Warnings lists the files that are used but may be wrong.
	Warnings []Problem
	// DecodedFileCount is the number of files that were decoded and not taken from the cache.
	DecodedFileCount int
}

// slot is the destination of one file's pixels.
type slot struct {
	file        imageFile
	pixels      []uint8 // aliases the Pairs being loaded
	aspectRatio float32 // 0 until pixels is filled
	failure     error
}

func (s *slot) isFilled() bool { return s.aspectRatio != 0 }

var converters = [sideCount]func(*reducedImage) ([]uint8, error){convertToPhoto, convertToSketch}

// Load decodes the listed pairs in parallel, at size×size pixels and in the order of their names. An unusable file is a
// Problem and not an error. If cacheDirectory is not empty, it keeps the decoded images there and decodes only new and
// changed files. Each data set needs its own cacheDirectory. A lost, corrupt or unwritable cache costs only time.
func (l *Listing) Load(ctx context.Context, size int, cacheDirectory string) (*Contents, error) {
	if err := validateSize(size); err != nil {
		return nil, err
	}
	filePairs, unpaired := matchFiles(l.files)
	pairs := NewPairs(len(filePairs), size)
	slots := make([]slot, 0, sideCount*len(filePairs)) // pair i is at [sideCount*i, sideCount*(i+1))
	for index, pair := range filePairs {
		slots = append(slots, slot{file: pair[photoSide], pixels: pairs.GetPhoto(index)}, slot{file: pair[sketchSide], pixels: pairs.GetSketch(index)})
	}
	var recordCount int
	if cacheDirectory != "" {
		recordCount = readCache(cacheDirectory, size, slots)
	}
	cachedCount := countFilledSlots(slots)
	runParallel(ctx, len(slots), func(index int) {
		if target := &slots[index]; !target.isFilled() {
			target.failure = l.fillSlot(ctx, target, index%sideCount, size)
		}
	})
	decodedCount := countFilledSlots(slots) - cachedCount
	// A cancelled load also stores its progress, so that a large import survives restarts.
	if cacheDirectory != "" && (decodedCount > 0 || recordCount != cachedCount) {
		if err := writeCache(cacheDirectory, size, slots); err != nil {
			slog.WarnContext(ctx, "cannot write the data set cache; the next load decodes the files again", "error", err)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	contents := &Contents{Pairs: pairs, Problems: slices.Concat(l.problems, unpaired), DecodedFileCount: decodedCount}
	contents.keepCompletePairs(slots)
	return contents, nil
}

func countFilledSlots(slots []slot) (count int) {
	for index := range slots {
		if slots[index].isFilled() {
			count++
		}
	}
	return count
}

func (l *Listing) fillSlot(ctx context.Context, target *slot, side, size int) error {
	// A file up to this size is read with one system call. A larger one is streamed.
	const maxBufferedBytes = 1 << 20
	file, err := os.Open(filepath.Join(l.directory, target.file.path))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var source io.ReaderAt = file
	sizeBytes := target.file.status.sizeBytes
	if sizeBytes <= maxBufferedBytes {
		content := make([]byte, sizeBytes)
		if _, err := io.ReadFull(file, content); err != nil {
			return err
		}
		source = bytes.NewReader(content)
	}
	reduced, err := decodeImage(ctx, io.NewSectionReader(source, 0, sizeBytes), size)
	if err != nil {
		return err
	}
	pixels, err := converters[side](reduced)
	if err != nil {
		return err
	}
	copy(target.pixels, pixels)
	target.aspectRatio = float32(reduced.aspectRatio)
	return nil
}

// keepCompletePairs compacts c.Pairs to the pairs of which both files were read, and reports the other files.
func (c *Contents) keepCompletePairs(slots []slot) {
	const maxAspectRatioQuotient = 1.05
	for pair := range slices.Chunk(slots, sideCount) {
		for _, failed := range pair {
			if failed.failure != nil {
				c.Problems = append(c.Problems, newProblem(failed.file.path, failed.failure))
			}
		}
		photo, sketch := pair[photoSide], pair[sketchSide]
		if !photo.isFilled() || !sketch.isFilled() {
			continue
		}
		if quotient := photo.aspectRatio / sketch.aspectRatio; max(quotient, 1/quotient) > maxAspectRatioQuotient {
			c.Warnings = append(c.Warnings, Problem{sketch.file.path, fmt.Sprintf(
				"aspect ratio %.2f differs from the photo's %.2f, so the two may be misaligned; crop them alike", sketch.aspectRatio, photo.aspectRatio)})
		}
		copy(c.Pairs.GetPhoto(len(c.Names)), photo.pixels)
		copy(c.Pairs.GetSketch(len(c.Names)), sketch.pixels)
		c.Names = append(c.Names, photo.file.path)
	}
	byteCount := len(c.Names) * c.Pairs.Size * c.Pairs.Size
	c.Pairs.Photos, c.Pairs.Sketches = c.Pairs.Photos[:byteCount], c.Pairs.Sketches[:byteCount]
	slices.SortFunc(c.Problems, func(left, right Problem) int { return strings.Compare(left.Path, right.Path) })
}
