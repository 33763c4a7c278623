package pairfiles

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/parallel"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// LoadOptions selects the form of the images and how they are read.
type LoadOptions struct {
	// Size is the width and height in pixels, and ChannelCount is that of the photos: 1 or 3.
	Size, ChannelCount int
	// Cache may be nil.
	Cache *importing.Cache
	// RunParallel calls process for each index below count until one fails. If it is nil, every core is used.
	RunParallel func(ctx context.Context, count int, process func(ctx context.Context, index int) error) error
}

// Entry is one usable pair.
type Entry struct {
	// ID is a hash of the content of both files. It survives a rename, and is equal at every image size.
	ID uint64
	// Path is that of the photo, relative to the data set's directory.
	Path string
	// FileDigests holds the hashes of the photo's and the sketch's file. It is zero for a pair without files.
	FileDigests [2]uint64
	// PixelDigests is in the same order.
	PixelDigests [2]decoding.PixelDigest
	// ContentID is that of IdentifiedPair.
	ContentID uint64
	// IsRetained marks a pair of RoleRetained, which has no PixelDigests.
	IsRetained bool

	files filePair
}

// Index describes the pairs of a style after each has been decoded or hashed once. It holds no pixels.
type Index struct {
	// Entries is in the order of the pairs' names.
	Entries []Entry
	// DistinctSketchCount is the number of sketches that differ in at least one pixel.
	DistinctSketchCount int
	// Problems lists the style's files that are not used, sorted by path.
	Problems []Problem
	// SidesProblem is the reason of one of Problems if a layout lacks the declaration of its photo side.
	SidesProblem string
	// Warnings lists the files that are used but may be wrong.
	Warnings []Problem
	// ReadErrorCount is the number of Problems that are file system errors. Another Import may read those files.
	ReadErrorCount int
	// UnreadablePaths holds, by photo, the problem of each pair with a file that is unreadable or may be half-written.
	UnreadablePaths map[string]Problem
	// OmittedPairCount is the number of pairs of RoleRetained that have turned out to be spare.
	OmittedPairCount int
	// DecodedFileCount is the number of files that were decoded and not taken from the cache.
	DecodedFileCount int
}

// loadedPair holds an image or a failure for each side.
type loadedPair struct {
	images           [sideCount]*importing.Image
	failures         [sideCount]error
	decodedFileCount int
	// looksSwapped is set by checkSides.
	looksSwapped bool
	selectedPair
}

func loadPair(ctx context.Context, directory string, files filePair, options LoadOptions) (pair loadedPair) {
	for side, file := range files {
		var isDecoded bool
		if pair.images[side], isDecoded, pair.failures[side] = file.loadImage(ctx, directory, side, options); isDecoded {
			pair.decodedFileCount++
		}
	}
	return pair
}

func (p *loadedPair) isComplete() bool {
	return p.images[photoSide] != nil && p.images[sketchSide] != nil
}

func (p *loadedPair) computeID() uint64 {
	return computeEntryID(p.images[photoSide].Digest, p.images[sketchSide].Digest)
}

func computeEntryID(photoDigest, sketchDigest uint64) uint64 {
	hash := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, photoDigest), sketchDigest))
	return binary.LittleEndian.Uint64(hash[:])
}

// Import decodes the pairs that options.Cache lacks. An unusable file is a Problem and not an error.
func (s *Style) Import(ctx context.Context, options LoadOptions) (*Index, error) {
	files, layoutProblems := s.listDeclaredPairs()
	index := &Index{UnreadablePaths: map[string]Problem{}, Problems: append(layoutProblems, s.problems...)}
	if len(layoutProblems) > 0 {
		index.SidesProblem = layoutProblems[0].Reason
	}
	pairs, sketchDigests := make([]loadedPair, len(files)), make([][sha256.Size]byte, len(files))
	hasExchangedFormats := s.buildFormatMatcher()
	err := options.processPairs(ctx, len(files), func(ctx context.Context, position int) error {
		var pair loadedPair
		if s.selection.isRetained(files[position]) {
			pair = s.hashRetainedPair(files[position])
		} else {
			pair = loadPair(ctx, s.directory, files[position], options)
			if pair.checkSides(options, hasExchangedFormats(files[position])); pair.isComplete() {
				sketchDigests[position] = sha256.Sum256(pair.images[sketchSide].Pixels)
			}
		}
		if pair.selectedPair = s.selection.findPair(files[position]); s.selection == nil {
			pair.contentID = s.computeContentID(files[position])
		}
		for _, loaded := range pair.images {
			if loaded != nil {
				loaded.Pixels = nil
			}
		}
		pairs[position] = pair
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	rejectSwappedPairs(files, pairs, s.releasedPaths)
	distinctSketches := map[[sha256.Size]byte]bool{}
	for position, pair := range pairs {
		if pair.role == RoleRetained && pair.isComplete() && !s.selection.isRetainedID(pair.computeID()) {
			index.OmittedPairCount++
		} else if index.addPair(files[position], pair); pair.isComplete() && pair.role == RoleSampled {
			distinctSketches[sketchDigests[position]] = true
		}
	}
	index.DistinctSketchCount = len(distinctSketches)
	slices.SortFunc(index.Problems, func(left, right Problem) int { return strings.Compare(left.Path, right.Path) })
	index.Problems = slices.Compact(index.Problems) // Both halves of a side-by-side file fail alike.
	return index, nil
}

func (i *Index) addPair(files filePair, pair loadedPair) {
	// maxAspectRatioQuotient tolerates rounding and a slightly different crop.
	const maxAspectRatioQuotient = 1.05
	i.DecodedFileCount += pair.decodedFileCount
	for side, failure := range pair.failures {
		if failure != nil {
			i.Problems = append(i.Problems, newProblem(files[side].path, failure))
		}
		if importing.IsReadError(failure) {
			i.ReadErrorCount++
		}
		if importing.IsReadError(failure) || importing.IsDecodeError(failure) {
			i.UnreadablePaths[files[photoSide].path] = newProblem(files[side].path, failure)
		}
	}
	if !pair.isComplete() {
		return
	}
	photo, sketch, sketchPath := pair.images[photoSide], pair.images[sketchSide], files[sketchSide].path
	i.Entries = append(i.Entries, Entry{
		ID: pair.computeID(), Path: files[photoSide].path, FileDigests: [...]uint64{photo.Digest, sketch.Digest}, files: files,
		PixelDigests: [...]decoding.PixelDigest{photo.PixelDigest, sketch.PixelDigest}, ContentID: pair.contentID, IsRetained: pair.role == RoleRetained,
	})
	if pair.role == RoleRetained {
		return
	}
	photoRatio, sketchRatio := float64(photo.Width)/float64(photo.Height), float64(sketch.Width)/float64(sketch.Height)
	if photo.Digest == sketch.Digest {
		i.Warnings = append(i.Warnings, Problem{sketchPath, "the sketch is a copy of its photo; " +
			"cut side-by-side files in two, or put them in one directory named train, with no photos and sketches directories"})
	} else if max(photoRatio/sketchRatio, sketchRatio/photoRatio) > maxAspectRatioQuotient {
		i.Warnings = append(i.Warnings, Problem{sketchPath, fmt.Sprintf(
			"aspect ratio %.2f differs from the photo's %.2f, so the two may be misaligned; crop them alike",
			sketchRatio, photoRatio)})
	}
}

// ReadPairs returns the pixels of entries, and the entries that they belong to. It omits a pair that is unusable at this
// image size. If a file cannot be read or has changed, it fails, so that no trainer receives part of a data set.
func (s *Style) ReadPairs(ctx context.Context, entries []Entry, options LoadOptions) (*dataset.Pairs, []Entry, error) {
	if err := decoding.ValidateSize(options.Size); err != nil {
		return nil, nil, err
	}
	pairs, isComplete := dataset.NewPairsWithChannels(len(entries), options.Size, options.ChannelCount), make([]bool, len(entries))
	err := options.processPairs(ctx, len(entries), func(ctx context.Context, position int) error {
		entry := entries[position]
		pair := loadPair(ctx, s.directory, entry.files, options)
		if side := slices.IndexFunc(pair.failures[:], importing.IsReadError); side >= 0 {
			return fmt.Errorf("read %q: %w", entry.files[side].path, pair.failures[side])
		}
		if isComplete[position] = pair.isComplete(); isComplete[position] {
			if pair.computeID() != entry.ID {
				return fmt.Errorf("read the pair of %q: %w", entry.Path, importing.ErrFileChanged)
			}
			copy(pairs.GetPhoto(position), pair.images[photoSide].Pixels)
			copy(pairs.GetSketch(position), pair.images[sketchSide].Pixels)
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, nil, err
	}
	var positions []int
	var kept []Entry
	for position, entry := range entries {
		if isComplete[position] {
			positions, kept = append(positions, position), append(kept, entry)
		}
	}
	if len(kept) < len(entries) {
		pairs = pairs.SelectPairs(positions)
	}
	return pairs, kept, nil
}

// SelectEntries returns at most maxCount of the decoded entries, in their order. It selects the lowest content IDs, as an agent does
// before decoding, so the sample is unbiased and changes little when pairs are added.
func (i *Index) SelectEntries(maxCount int) []Entry {
	entries := slices.DeleteFunc(slices.Clone(i.Entries), func(entry Entry) bool { return entry.IsRetained })
	if len(entries) <= maxCount {
		return entries
	}
	ids := slices.Compact(ListIDs(slices.SortedFunc(slices.Values(entries), func(first, second Entry) int {
		return cmp.Or(cmp.Compare(first.ContentID, second.ContentID), cmp.Compare(first.ID, second.ID))
	})))
	isPending := map[uint64]bool{}
	for _, id := range ids[:min(len(ids), maxCount)] {
		isPending[id] = true
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool {
		defer delete(isPending, entry.ID)
		return !isPending[entry.ID]
	})
}

// ListIDs returns the ID of each entry.
func ListIDs(entries []Entry) []uint64 {
	ids := make([]uint64, len(entries))
	for position, entry := range entries {
		ids[position] = entry.ID
	}
	return ids
}

// LoadPairs returns every usable pair of a style of the data set in directory, without a cache. photoSides holds
// declarations in the form of FormatPhotoSide.
func LoadPairs(ctx context.Context, directory, styleName string, size, channelCount int, photoSides ...string) (*dataset.Pairs, error) {
	listing, err := Scan(ctx, directory)
	if err != nil {
		return nil, err
	}
	sides, err := listing.ResolveSides(photoSides, nil)
	if err != nil {
		return nil, err
	}
	listing.DeclareSides(sides)
	style := listing.FindStyle(styleName)
	if style == nil {
		return nil, fmt.Errorf("data set %q has no style %q", directory, styleName)
	}
	options := LoadOptions{Size: size, ChannelCount: channelCount}
	index, err := style.Import(ctx, options)
	if err != nil {
		return nil, err
	} else if index.SidesProblem != "" {
		return nil, errors.New(index.SidesProblem)
	}
	pairs, _, err := style.ReadPairs(ctx, index.Entries, options)
	return pairs, err
}

func (o LoadOptions) processPairs(ctx context.Context, count int, process func(ctx context.Context, index int) error) error {
	if err := decoding.ValidateSize(o.Size); err != nil {
		return err
	}
	if o.RunParallel != nil {
		return o.RunParallel(ctx, count, process)
	}
	return runOnAllCores(ctx, count, process)
}

func runOnAllCores(ctx context.Context, count int, process func(ctx context.Context, index int) error) error {
	return parallel.RunUntilError(ctx, count, count, process)
}
