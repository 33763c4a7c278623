package pairfiles

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// hashStepBytes bounds what each core reads after a hashing has run out of time, because a large file on a slow disk takes minutes.
const hashStepBytes = 1 << 20

// UnhashedPairs holds the pairs of a listing whose digests are not cached.
type UnhashedPairs struct {
	fingerprints *Fingerprints
	// Each list has one element per style. An urgent pair is required, or may be a moved one from which a deposit has learned. A pair
	// of sameSize may be a touched or copied one, because each of its files is hashed or has the size of one that has vanished.
	urgent, sameSize, others [][]unhashedPair
}

type unhashedPair struct {
	style *Style
	files filePair
	// rank is the expected content ID, and then the pair's index in the order of those.
	rank uint64
}

// ListUnhashedPairs reads no file. isRequired selects the pairs that are urgent although they are new.
func (l *Listing) ListUnhashedPairs(fingerprints *Fingerprints, isRequired func(photoPath string) bool) UnhashedPairs {
	unhashed := UnhashedPairs{fingerprints: fingerprints}
	listVanished := sync.OnceValue(func() map[fileStamp]uint64 { return fingerprints.listVanishedFiles(l.ListVersionKeys()) })
	listVanishedSizes := sync.OnceValue(func() map[int64]bool {
		sizes := map[int64]bool{}
		for stamp := range listVanished() {
			sizes[stamp.sizeBytes] = true
		}
		return sizes
	})
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		var urgent, sameSize, others []unhashedPair
		for _, files := range style.pairs {
			if style.findEntryID(files, fingerprints) != 0 {
				continue
			}
			pair, hasKnownSizes := unhashedPair{style: style, files: files}, true
			for side, file := range files {
				pair.rank += listVanished()[file.getStamp()]
				hasKnownSizes = hasKnownSizes &&
					(listVanishedSizes()[file.status.sizeBytes] || fingerprints.getFingerprint(style.buildFingerprintKey(files, side)).FileDigest != 0)
			}
			switch {
			case pair.rank != 0 || isRequired(files[photoSide].path):
				urgent = append(urgent, pair)
			case hasKnownSizes:
				sameSize = append(sameSize, pair)
			default:
				others = append(others, pair)
			}
		}
		if len(urgent) > 0 {
			unhashed.urgent = append(unhashed.urgent, urgent)
		}
		unhashed.sameSize, unhashed.others = append(unhashed.sameSize, sameSize), append(unhashed.others, others)
	}
	return unhashed
}

// HasUrgentPair reports whether HashUrgentFiles has any work.
func (u UnhashedPairs) HasUrgentPair() bool { return len(u.urgent) > 0 }

// HashUrgentFiles caches the urgent pairs' digests, and returns the number of files that it has read for that. It reads no further
// hashStepBytes once isExpired is true. It begins with each style's lowest content IDs, because training has read those pairs.
func (u UnhashedPairs) HashUrgentFiles(ctx context.Context, isExpired func() bool) (readCount int, err error) {
	return u.readFiles(ctx, interleaveByRank(u.urgent), true, isExpired)
}

// HashOtherFiles is HashUrgentFiles for the remaining pairs, whose content IDs need a short read of each file first. It calls beforeNewFiles
// if only pairs remain that cannot have the bytes of a vanished one. ListHashedPairs then shows every deletion and edit.
func (u UnhashedPairs) HashOtherFiles(ctx context.Context, isExpired func() bool, beforeNewFiles func()) (readCount int, err error) {
	if readCount, err = u.hashByContentID(ctx, u.sameSize, isExpired); err != nil {
		return readCount, err
	}
	if slices.ContainsFunc(u.others, func(pairs []unhashedPair) bool { return len(pairs) > 0 }) {
		beforeNewFiles()
	}
	otherCount, err := u.hashByContentID(ctx, u.others, isExpired)
	return readCount + otherCount, err
}

func (u UnhashedPairs) hashByContentID(ctx context.Context, lists [][]unhashedPair, isExpired func() bool) (readCount int, err error) {
	if readCount, err = u.readFiles(ctx, slices.Concat(lists...), false, isExpired); err != nil {
		return readCount, err
	}
	for _, pairs := range lists {
		for index, pair := range pairs {
			for side := range sideCount {
				pairs[index].rank += u.fingerprints.getFingerprint(pair.style.buildFingerprintKey(pair.files, side)).ContentDigest
			}
		}
	}
	completedCount, err := u.readFiles(ctx, interleaveByRank(lists), true, isExpired)
	return readCount + completedCount, err
}

// interleaveByRank returns the lowest pair of each list, then the second lowest of each, and so on.
func interleaveByRank(lists [][]unhashedPair) []unhashedPair {
	compareRanks := func(first, second unhashedPair) int { return cmp.Compare(first.rank, second.rank) }
	for _, pairs := range lists {
		slices.SortFunc(pairs, compareRanks)
		for index := range pairs {
			pairs[index].rank = uint64(index)
		}
	}
	interleaved := slices.Concat(lists...)
	slices.SortFunc(interleaved, compareRanks)
	return interleaved
}

// readFiles passes isComplete to identifyFile.
func (u UnhashedPairs) readFiles(ctx context.Context, pairs []unhashedPair, isComplete bool, isExpired func() bool) (readCount int, err error) {
	var count atomic.Int64
	err = runOnAllCores(ctx, len(pairs), func(_ context.Context, index int) error {
		for side := 0; side < sideCount && !isExpired(); side++ {
			if _, isRead := pairs[index].style.identifyFile(pairs[index].files, side, u.fingerprints, isComplete, isExpired); isRead {
				count.Add(1)
			}
		}
		return nil
	})
	if isComplete && count.Load() > 0 {
		u.fingerprints.copyDecodings()
	}
	return int(count.Load()), err
}

// ListHashedPairs returns, by style name, the set of the entry IDs of the pairs whose digests are cached. It reads no file.
func (l *Listing) ListHashedPairs(fingerprints *Fingerprints) map[string]map[uint64]bool {
	idsByStyle := map[string]map[uint64]bool{}
	for _, style := range l.Styles {
		if idsByStyle[style.Name] = style.hashedIDs; style.hashedIDs != nil {
			continue
		}
		idsByStyle[style.Name] = map[uint64]bool{}
		for _, files := range style.pairs {
			if id := style.findEntryID(files, fingerprints); id != 0 {
				idsByStyle[style.Name][id] = true
			}
		}
	}
	return idsByStyle
}

// HashStyle returns the set of the entry IDs of a style's pairs. Of those that fingerprints lacks, it omits the ones that isSkipped selects or
// that are unread once isExpired is true.
func (l *Listing) HashStyle(
	ctx context.Context, name string, fingerprints *Fingerprints, isSkipped func(photoPath string) bool, isExpired func() bool,
) (map[uint64]bool, error) {
	unhashed, pairs := UnhashedPairs{fingerprints: fingerprints}, []unhashedPair{}
	if style := l.FindStyle(name); style != nil {
		for _, files := range style.pairs {
			if !isSkipped(files[photoSide].path) {
				pairs = append(pairs, unhashedPair{style: style, files: files})
			}
		}
	}
	_, err := unhashed.readFiles(ctx, pairs, true, isExpired)
	return l.ListHashedPairs(unhashed.fingerprints)[name], err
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
// error, which is not cached, the fingerprint has only that failure. isRead is set if the cache has gained a digest, or a part of one.
// isExpired may be nil, and is as in resumeFileDigest.
func (s *Style) identifyFile(files filePair, side int, fingerprints *Fingerprints, isComplete bool, isExpired func() bool) (_ fingerprint, isRead bool) {
	file, key := files[side], s.buildFingerprintKey(files, side)
	result := fingerprints.getFingerprint(key)
	var err error
	if result.ContentDigest == 0 {
		result.ContentDigest, err = file.computeContentDigest(s.directory)
		isRead = true
	}
	if err == nil && isComplete && result.FileDigest == 0 {
		hasher := fingerprints.takeHasher(key)
		if result.FileDigest, err = file.resumeFileDigest(s.directory, hasher, isExpired); err == nil && result.FileDigest == 0 {
			fingerprints.putHasher(key, hasher)
		}
		isRead = true
	}
	if err != nil {
		return fingerprint{failure: err}, false
	} else if isRead || result.stamp != file.getStamp() {
		result.stamp = file.getStamp()
		fingerprints.putFingerprint(key, result)
	}
	return result, isRead
}

// computeFileDigest hashes all of the file's bytes.
func (f imageFile) computeFileDigest(directory string) (digest uint64, err error) {
	return f.resumeFileDigest(directory, importing.NewContentHasher(), nil)
}

// resumeFileDigest returns 0 if isExpired, which may be nil, is true before the file's last hashStepBytes.
func (f imageFile) resumeFileDigest(directory string, hasher *importing.ContentHasher, isExpired func() bool) (digest uint64, err error) {
	err = f.readContent(directory, func(content *io.SectionReader) error {
		for {
			if err := hasher.HashNextBytes(content, hashStepBytes); err != nil {
				return err
			} else if hasher.HashedBytes == content.Size() {
				digest = hasher.GetDigest(f.part)
				return nil
			} else if isExpired != nil && isExpired() {
				return nil
			}
		}
	})
	return digest, err
}
