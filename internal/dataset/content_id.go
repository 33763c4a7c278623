package dataset

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// contentSampleBytes is the length of the middle part of a file that its content digest covers. One short read per file lets a
// scan identify a large archive without a compute slot. Stored content IDs depend on it.
const contentSampleBytes = 32 << 10

// IdentifiedPair is a pair of files that need not be usable.
type IdentifiedPair struct {
	// ContentID is a hash of the size and the middle of both files. It survives a rename and a copy. Unlike Entry.ID, it needs
	// no decoding.
	ContentID uint64
	// SketchID is the part of ContentID that depends on the second file alone.
	SketchID uint64
	// Paths holds the photo's and the sketch's path. They may be swapped if the layout does not name the sides.
	Paths [sideCount]string
}

// GetPairingKey returns the part of a file's path that matches it with the other side, which a conversion to another format keeps.
func GetPairingKey(filePath string) string {
	return foldName(strings.TrimSuffix(filePath, path.Ext(filePath)))
}

// DigestCache holds the content digest of each version of a file.
type DigestCache map[versionKey]uint64

// IdentifyPairs returns the pairs by style, and the digests of their files. It reads only the files that previous lacks, and
// turns a pair that it cannot read into a problem of its style. A definition with an invalid name is listed under its path.
func (l *Listing) IdentifyPairs(ctx context.Context, previous DigestCache) (map[string][]IdentifiedPair, DigestCache, error) {
	identified, current := map[string][]IdentifiedPair{}, make(DigestCache, len(previous))
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		type fileDigest struct {
			key     versionKey
			digest  uint64
			failure error
		}
		digests := make([][sideCount]fileDigest, len(style.pairs))
		err := runOnAllCores(ctx, len(style.pairs), func(_ context.Context, index int) error {
			for side, file := range style.pairs[index] {
				result, isCached := fileDigest{key: file.computeVersionKey()}, false
				if result.digest, isCached = previous[result.key]; !isCached {
					result.digest, result.failure = file.computeContentDigest(style.directory)
				}
				digests[index][side] = result
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		var readablePairs []filePair
		identified[style.Name] = nil
		for index, files := range style.pairs {
			pair, isReadable := IdentifiedPair{SketchID: digests[index][sketchSide].digest}, true
			for side, result := range digests[index] {
				if result.failure != nil {
					style.problems, isReadable = append(style.problems, newProblem(files[side].path, result.failure)), false
					continue
				}
				// The sum does not depend on the order of the sides.
				pair.ContentID, pair.Paths[side], current[result.key] = pair.ContentID+result.digest, files[side].path, result.digest
			}
			if isReadable {
				identified[style.Name], readablePairs = append(identified[style.Name], pair), append(readablePairs, files)
			}
		}
		style.pairs = readablePairs
	}
	return identified, current, nil
}

func (f imageFile) computeContentDigest(directory string) (uint64, error) {
	file, err := os.Open(filepath.Join(directory, f.path))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	sample := make([]byte, min(f.status.sizeBytes, contentSampleBytes))
	if _, err := file.ReadAt(sample, (f.status.sizeBytes-int64(len(sample)))/2); errors.Is(err, io.EOF) {
		return 0, errFileChanged
	} else if err != nil {
		return 0, err
	}
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(sample, uint64(f.status.sizeBytes)))
	return binary.LittleEndian.Uint64(digest[:]), nil
}

// ExcludePairs removes the pairs whose IdentifiedPair.Paths begin with one of paths.
func (s *Style) ExcludePairs(paths map[string]bool) {
	s.pairs = slices.DeleteFunc(s.pairs, func(pair filePair) bool {
		if paths[pair[photoSide].path] {
			s.excludedPairs = append(s.excludedPairs, pair)
		}
		return paths[pair[photoSide].path]
	})
}

// ExcludeNewPairs is ExcludePairs for a style around an unmatched line. It reports each pair as a problem.
func (s *Style) ExcludeNewPairs(paths map[string]bool) {
	s.ExcludePairs(paths)
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		s.problems = append(s.problems, Problem{name, fmt.Sprintf("the new pair may be a renamed one of %q, "+
			"where a line matches no pair; correct or remove that line", s.unmatchedDefinition.path)})
	}
}

// ComputeEntryIDs returns, by path, the Entry.ID that each selected photo's pair has with either order of its sides, without
// decoding it. It covers excluded pairs. If the layout does not name the sides, each file counts as a photo.
func (l *Listing) ComputeEntryIDs(ctx context.Context, isSelected func(photoPath string) bool) (map[string][]uint64, error) {
	ids := map[string][]uint64{}
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		for _, files := range slices.Concat(style.pairs, style.excludedPairs) {
			orientations := []filePair{files}
			if style.findLayout(files).isUndeclared {
				orientations = append(orientations, filePair{files[sketchSide], files[photoSide]})
			}
			if !slices.ContainsFunc(orientations, func(pair filePair) bool { return isSelected(pair[photoSide].path) }) {
				continue
			}
			pair, err := hashPair(style.directory, files)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return nil, err
			}
			var pairIDs []uint64
			for range sideCount {
				pairIDs = append(pairIDs, pair.computeID())
				slices.Reverse(pair.images[:])
			}
			for _, oriented := range orientations {
				ids[oriented[photoSide].path] = pairIDs
			}
		}
	}
	return ids, nil
}

// hashPair returns a pair whose images have only their digests.
func hashPair(directory string, files filePair) (pair loadedPair, err error) {
	for side, file := range files {
		pair.images[side] = &loadedImage{}
		err := file.readContent(directory, func(content *io.SectionReader) (err error) {
			pair.images[side].digest, err = file.hashContent(content)
			return err
		})
		if err != nil {
			return pair, err
		}
	}
	return pair, nil
}

// IsDefinition reports whether the style is a file styles/NAME.txt and not a directory.
func (s *Style) IsDefinition() bool { return s.root == "" }

// HasUnmatchedLine reports whether a line of the style's definition matches no pair.
func (s *Style) HasUnmatchedLine() bool { return s.hasUnmatchedLine }

// GetNestedUnmatchedStyle returns the name of a definition with a line inside the style that matches no pair, or "".
func (s *Style) GetNestedUnmatchedStyle() string { return s.unmatchedDefinition.name }
