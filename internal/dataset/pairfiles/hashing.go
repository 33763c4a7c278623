package pairfiles

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync/atomic"

	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// HashFiles caches the digests that IdentifyPairs needs, and returns the number of files that it has read for that. It starts no
// further file once isExpired is true. It begins with each style's lowest content IDs, because training has read those pairs.
func (l *Listing) HashFiles(ctx context.Context, fingerprints *Fingerprints, isExpired func() bool) (readCount int, err error) {
	type rankedPair struct {
		style *Style
		files filePair
		rank  uint64
	}
	var count atomic.Int64
	readFiles := func(pairs []rankedPair, isComplete bool) error {
		return runOnAllCores(ctx, len(pairs), func(_ context.Context, index int) error {
			for side := 0; side < sideCount && !isExpired(); side++ {
				if _, isRead := pairs[index].style.identifyFile(pairs[index].files, side, fingerprints, isComplete); isRead {
					count.Add(1)
				}
			}
			return nil
		})
	}
	compareRanks := func(first, second rankedPair) int { return cmp.Compare(first.rank, second.rank) }
	var pending []rankedPair
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		var pairs []rankedPair
		for _, files := range style.pairs {
			if style.findEntryID(files, fingerprints) == 0 {
				pairs = append(pairs, rankedPair{style: style, files: files})
			}
		}
		if err := readFiles(pairs, false); err != nil {
			return 0, err
		}
		for index := range pairs {
			for side := range sideCount {
				pairs[index].rank += fingerprints.getFingerprint(style.buildFingerprintKey(pairs[index].files, side)).ContentDigest
			}
		}
		slices.SortFunc(pairs, compareRanks)
		for index := range pairs {
			pairs[index].rank = uint64(index)
		}
		pending = append(pending, pairs...)
	}
	slices.SortFunc(pending, compareRanks)
	err = readFiles(pending, true)
	return int(count.Load()), err
}

// ListHashedPairs returns, by style name, the set of the entry IDs of the pairs whose digests are cached. It reads no file.
func (l *Listing) ListHashedPairs(fingerprints *Fingerprints) map[string]map[uint64]bool {
	idsByStyle := map[string]map[uint64]bool{}
	for _, style := range l.Styles {
		idsByStyle[style.Name] = map[uint64]bool{}
		for _, files := range style.pairs {
			if id := style.findEntryID(files, fingerprints); id != 0 {
				idsByStyle[style.Name][id] = true
			}
		}
	}
	return idsByStyle
}

// findEntryID returns 0 unless both digests are cached.
func (s *Style) findEntryID(files filePair, fingerprints *Fingerprints) uint64 {
	photo := fingerprints.getFingerprint(s.buildFingerprintKey(files, photoSide))
	sketch := fingerprints.getFingerprint(s.buildFingerprintKey(files, sketchSide))
	if photo.FileDigest == 0 || sketch.FileDigest == 0 {
		return 0
	}
	return computeEntryID(photo.FileDigest, sketch.FileDigest)
}

// identifyFile returns the fingerprint of one file with its ContentDigest and, if isComplete is set, its FileDigest. After a read
// error, which is not cached, the fingerprint has only that failure. isRead is set if the cache has gained a digest.
func (s *Style) identifyFile(files filePair, side int, fingerprints *Fingerprints, isComplete bool) (_ fingerprint, isRead bool) {
	file, key := files[side], s.buildFingerprintKey(files, side)
	result := fingerprints.getFingerprint(key)
	var err error
	if result.ContentDigest == 0 {
		result.ContentDigest, err = file.computeContentDigest(s.directory)
		isRead = true
	}
	if err == nil && isComplete && result.FileDigest == 0 {
		result.FileDigest, err = file.computeFileDigest(s.directory)
		isRead = true
	}
	if err != nil {
		return fingerprint{failure: err}, false
	} else if isRead {
		fingerprints.putFingerprint(key, result)
	}
	return result, isRead
}

// computeFileDigest hashes all of the file's bytes.
func (f imageFile) computeFileDigest(directory string) (digest uint64, err error) {
	err = f.readContent(directory, func(content *io.SectionReader) (err error) {
		digest, err = importing.HashContent(content, f.part)
		return err
	})
	return digest, err
}
