package pairfiles

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc64"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
)

// contentSampleBytes is the length of the middle part of a file that its content digest covers. That digest selects a sample after one
// short read per file, and never shows that a file is unchanged. Stored content IDs and revisions depend on it.
const contentSampleBytes = 32 << 10

var (
	crc64Table   = crc64.MakeTable(crc64.ECMA)
	errNotHashed = errors.New("the agent has not hashed the file yet")
)

// IdentifiedStyle holds the pairs whose paths propose one style.
type IdentifiedStyle struct {
	*Style
	Pairs        []IdentifiedPair
	fingerprints *Fingerprints
	// FileSum is a hash of the paths and the content digests of all of the style's pairs, including the unusable ones. ByteSum is
	// that of their paths and all their bytes.
	FileSum, ByteSum uint64
	// DigestSum is ByteSum without the paths.
	DigestSum uint64
	// IsInvalid marks ConflictStyle, and a definition with an invalid name, which has the path of its file as its name.
	IsDefinition, IsInvalid, HasUnmatchedLine bool
	// Lines are those of a definition with a valid name.
	Lines []string
	// UnmatchedInnerStyles names the definitions that list a directory inside this style which has no pair. If that was renamed,
	// its files are now among this style's.
	UnmatchedInnerStyles []string
	// UnreadableDirectory is one of the style's directories that could not be listed, or "".
	UnreadableDirectory string
}

// IdentifiedPair is a pair of files that need not be decodable.
type IdentifiedPair struct {
	// Path is that of the photo, or of the first file if the sides are not declared.
	Path string
	// ContentID is a hash of the size and the middle of both files, or 0 if one is unreadable. It survives a rename, a copy and some edits.
	ContentID uint64
	// EntryID is Entry.ID, which covers all bytes, or 0 if a file is unreadable. SwappedEntryID is that with the other order of the sides.
	EntryID, SwappedEntryID uint64
	// Each digest is a PixelDigest, or "" until its file is decoded.
	SketchDigest, PhotoDigest string
	Signature                 *resemblance.Signature
	// Candidates replaces the digests and the signature if the sides are not declared. It has each image that may be the sketch.
	Candidates []IdentifiedPair
	// HasFailed is set if a file is damaged, or with HasReadError.
	HasFailed, HasReadError bool
	// PendingFiles are those that DecodeFiles has yet to fingerprint.
	PendingFiles []PendingFile

	files filePair
}

// IdentifyPairs returns every style's pairs without decoding them. It adds each failure to the style's problems, and omits the pairs
// with an image that is intact but unusable. A read error from before retryTime makes its pair undecoded again.
func (l *Listing) IdentifyPairs(ctx context.Context, fingerprints *Fingerprints, retryTime time.Time) ([]IdentifiedStyle, error) {
	return l.identifyPairs(ctx, fingerprints, retryTime, true)
}

// IdentifyHashedPairs is IdentifyPairs without any read. A file that has not been hashed counts as unreadable.
func (l *Listing) IdentifyHashedPairs(ctx context.Context, fingerprints *Fingerprints, retryTime time.Time) ([]IdentifiedStyle, error) {
	return l.identifyPairs(ctx, fingerprints, retryTime, false)
}

func (l *Listing) identifyPairs(ctx context.Context, fingerprints *Fingerprints, retryTime time.Time, mayRead bool) (styles []IdentifiedStyle, err error) {
	var allKeys []fingerprintKey
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		keys, results := make([]fingerprintKey, sideCount*len(style.pairs)), make([][sideCount]fingerprint, len(style.pairs))
		if err := runOnAllCores(ctx, len(style.pairs), func(_ context.Context, index int) error {
			for side := range sideCount {
				keys[sideCount*index+side] = style.buildFingerprintKey(style.pairs[index], side)
				if mayRead || fingerprints.getFingerprint(keys[sideCount*index+side]).FileDigest != 0 {
					results[index][side], _ = style.identifyFile(style.pairs[index], side, fingerprints, true, nil)
				} else {
					results[index][side].failure = &fs.PathError{Op: "read", Path: style.pairs[index][side].path, Err: errNotHashed}
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
		identified := IdentifiedStyle{
			Style: style, IsDefinition: style.root == "", IsInvalid: slices.Contains(l.invalidStyles, style), Lines: style.lines,
			HasUnmatchedLine: style.hasUnmatchedLine, UnmatchedInnerStyles: style.unmatchedInnerStyles,
			UnreadableDirectory: style.unreadableDirectory, fingerprints: fingerprints, Pairs: make([]IdentifiedPair, 0, len(style.pairs)),
		}
		style.hashedIDs = make(map[uint64]bool, len(style.pairs))
		for index, files := range style.pairs {
			if photo, sketch := results[index][photoSide].FileDigest, results[index][sketchSide].FileDigest; photo != 0 && sketch != 0 {
				style.hashedIDs[computeEntryID(photo, sketch)] = true
			}
			for side, file := range files {
				identified.DigestSum += results[index][side].FileDigest
				identified.FileSum += crc64.Update(results[index][side].ContentDigest, crc64Table, []byte(file.path))
				identified.ByteSum += computeEntryID(results[index][side].FileDigest, crc64.Checksum([]byte(file.path), crc64Table))
			}
			if pair, isUsable := l.identifyPair(style, files, keys[sideCount*index:], results[index], retryTime); isUsable {
				identified.Pairs = append(identified.Pairs, pair)
			}
		}
		styles, allKeys = append(styles, identified), append(allKeys, keys...)
	}
	if mayRead { // Until then, an unhashed file may be a moved one.
		fingerprints.retainKeys(allKeys)
	}
	return styles, nil
}

func (l *Listing) identifyPair(
	style *Style, files filePair, keys []fingerprintKey, results [sideCount]fingerprint, retryTime time.Time,
) (_ IdentifiedPair, isUsable bool) {
	photo, sketch := results[photoSide], results[sketchSide]
	buildPair := func(photo, sketch fingerprint) IdentifiedPair {
		return IdentifiedPair{Path: files[photoSide].path, SketchDigest: sketch.PixelDigest, PhotoDigest: photo.PixelDigest, Signature: sketch.Signature}
	}
	pair := buildPair(photo, sketch)
	if style.findLayout(files).isUndeclared {
		pair = IdentifiedPair{Path: pair.Path}
		if photo.PixelDigest != "" && sketch.PixelDigest != "" {
			pair.Candidates = []IdentifiedPair{buildPair(photo, sketch), buildPair(sketch, photo)}
		}
	}
	if photo.ContentDigest != 0 && sketch.ContentDigest != 0 {
		pair.ContentID = photo.ContentDigest + sketch.ContentDigest // The sum does not depend on the order of the sides.
		pair.EntryID, pair.SwappedEntryID = computeEntryID(photo.FileDigest, sketch.FileDigest), computeEntryID(sketch.FileDigest, photo.FileDigest)
	}
	pair.files, isUsable = files, true
	for side, result := range results {
		isDue := result.failure == nil || (importing.IsReadError(result.failure) && !result.failureTime.After(retryTime))
		if isDue && result.ContentDigest != 0 && result.PixelDigest == "" {
			pair.PendingFiles = append(pair.PendingFiles, PendingFile{files[side], keys[side]})
		}
		if result.failure == nil {
			continue
		}
		problem := newProblem(files[side].path, result.failure)
		if style.problems = append(style.problems, problem); importing.IsReadError(result.failure) || importing.IsDecodeError(result.failure) {
			l.UnreadablePaths[pair.Path], pair.HasFailed, pair.HasReadError = problem, true, pair.HasReadError || importing.IsReadError(result.failure)
		} else {
			isUsable = false
		}
	}
	return pair, isUsable
}

// computeContentID is for the order of SelectEntries, so it ignores an unreadable file.
func (s *Style) computeContentID(files filePair) (contentID uint64) {
	for _, file := range files {
		digest, _ := file.computeContentDigest(s.directory)
		contentID += digest
	}
	return contentID
}

func (f imageFile) computeContentDigest(directory string) (uint64, error) {
	file, err := f.openFile(directory)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	sampleBytes := int(min(f.status.sizeBytes, contentSampleBytes))
	sample := fileBuffers.GetSlice(sampleBytes + binary.Size(f.status.sizeBytes))[:sampleBytes]
	defer fileBuffers.PutSlice(sample)
	if _, err := file.ReadAt(sample, (f.status.sizeBytes-int64(len(sample)))/2); errors.Is(err, io.EOF) {
		return 0, importing.ErrFileChanged
	} else if err != nil {
		return 0, err
	}
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(sample, uint64(f.status.sizeBytes)))
	return binary.LittleEndian.Uint64(digest[:]), nil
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
		pair.images[side] = &importing.Image{}
		if pair.images[side].Digest, err = file.computeFileDigest(directory); err != nil {
			return pair, err
		}
	}
	return pair, nil
}
