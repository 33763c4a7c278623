package pairfiles

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
)

// Fingerprints caches what identifies each version of a data set's files. It holds no pixels, and is safe for concurrent use.
type Fingerprints struct {
	mutex sync.RWMutex // guards the fields below
	files map[fingerprintKey]fingerprint
	// hashers holds the state of each file whose hashing was interrupted. It is not stored.
	hashers map[fingerprintKey]*importing.ContentHasher
}

type fingerprintKey struct {
	Version importing.VersionKey
	Side    int
}

// undeclaredSide is the fingerprintKey.Side of both files of a pair whose sides are not declared.
const undeclaredSide = sideCount

func (s *Style) buildFingerprintKey(pair filePair, side int) fingerprintKey {
	if s.findLayout(pair).isUndeclared {
		return fingerprintKey{pair[side].computeVersionKey(), undeclaredSide}
	}
	return fingerprintKey{pair[side].computeVersionKey(), side}
}

// fingerprint describes one file. Only its exported fields are stored.
type fingerprint struct {
	ContentDigest uint64
	// FileDigest is zero until the file is hashed, and the next fields until it is decoded. Only a possible sketch has a Signature.
	FileDigest  uint64
	PixelDigest string
	Signature   *resemblance.Signature
	// NeedsNoSignature marks a decoded possible sketch that is too small for a Signature, or is no sketch. 2f407166 never sets it.
	NeedsNoSignature bool
	failure          error
	failureTime      time.Time
	stamp            fileStamp
}

// DecodeFingerprints returns an empty cache unless encoded is a result of Encode.
func DecodeFingerprints(encoded []byte) *Fingerprints {
	fingerprints := &Fingerprints{}
	if importing.DecodeGob(encoded, &fingerprints.files) != nil || fingerprints.files == nil {
		fingerprints.files = map[fingerprintKey]fingerprint{}
	}
	return fingerprints
}

// DiscardIncompleteDecodings makes each possible sketch pending that may lack its Signature only because 2f407166 used a small model.
func (f *Fingerprints) DiscardIncompleteDecodings() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key, known := range f.files {
		if key.Side != photoSide && known.Signature == nil && !known.NeedsNoSignature {
			known.PixelDigest = ""
			f.files[key] = known
		}
	}
}

// Encode returns the stored form.
func (f *Fingerprints) Encode() []byte {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return importing.EncodeGob(f.files)
}

func (f *Fingerprints) getFingerprint(key fingerprintKey) fingerprint {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.files[key]
}

func (f *Fingerprints) putFingerprint(key fingerprintKey, value fingerprint) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.files[key] = value
}

// takeHasher removes and returns the file's interrupted hasher, or returns a new one.
func (f *Fingerprints) takeHasher(key fingerprintKey) *importing.ContentHasher {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if hasher := f.hashers[key]; hasher != nil {
		delete(f.hashers, key)
		return hasher
	}
	return importing.NewContentHasher()
}

func (f *Fingerprints) putHasher(key fingerprintKey, hasher *importing.ContentHasher) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hashers == nil {
		f.hashers = map[fingerprintKey]*importing.ContentHasher{}
	}
	f.hashers[key] = hasher
}

// listVanishedFiles returns the ContentDigest of each hashed file that is not in isPresent.
func (f *Fingerprints) listVanishedFiles(isPresent map[importing.VersionKey]bool) map[fileStamp]uint64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	digests := map[fileStamp]uint64{}
	for key, known := range f.files {
		if known.FileDigest != 0 && !isPresent[key.Version] {
			digests[known.stamp] = known.ContentDigest
		}
	}
	return digests
}

// copyDecodings gives each moved, copied or touched file the decoding of another with the same bytes and side. It omits a possible
// sketch without a Signature, which it may get at another style's image size.
func (f *Fingerprints) copyDecodings() {
	type contentKey struct {
		fileDigest uint64
		side       int
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	decodedKeys := map[contentKey]fingerprintKey{}
	for key, known := range f.files {
		if known.PixelDigest != "" && (key.Side == photoSide || known.Signature != nil) {
			decodedKeys[contentKey{known.FileDigest, key.Side}] = key
		}
	}
	for key, known := range f.files {
		if decodedKey, isDecoded := decodedKeys[contentKey{known.FileDigest, key.Side}]; isDecoded && known.PixelDigest == "" && known.failure == nil {
			known.PixelDigest, known.Signature = f.files[decodedKey].PixelDigest, f.files[decodedKey].Signature
			f.files[key] = known
		}
	}
}

func (f *Fingerprints) retainKeys(keys []fingerprintKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hashers = nil                                  // Every present file is hashed.
	if len(keys) == 0 || len(keys) >= len(f.files) { // A data set without files is usually an unmounted share.
		return
	}
	isRetained := make(map[fingerprintKey]bool, len(keys))
	for _, key := range keys {
		isRetained[key] = true
	}
	maps.DeleteFunc(f.files, func(key fingerprintKey, _ fingerprint) bool { return !isRetained[key] })
}

// PendingFile is a file without a complete fingerprint.
type PendingFile struct {
	file imageFile
	key  fingerprintKey
}

// MayBeSketch is true for both files of a pair whose sides are not declared.
func (f PendingFile) MayBeSketch() bool { return f.key.Side != photoSide }

// DecodeFiles completes the fingerprints of files, which are from the style's IdentifiedPairs, and fills options.Cache for an Import.
// It calls onDecoded after each, on any goroutine.
func (s *Style) DecodeFiles(ctx context.Context, files []PendingFile, fingerprints *Fingerprints, options LoadOptions, onDecoded func(PendingFile)) error {
	return options.processPairs(ctx, len(files), func(ctx context.Context, index int) error {
		if result := fingerprints.getFingerprint(files[index].key); result.ContentDigest != 0 && result.PixelDigest == "" {
			if result = s.completeFingerprint(ctx, files[index], result, options); ctx.Err() != nil {
				return ctx.Err()
			}
			fingerprints.putFingerprint(files[index].key, result)
		}
		onDecoded(files[index])
		return nil
	})
}

// signatureImageSize is that of the smallest built-in model with a Signature. It is the default for files of three quarters of that size.
const signatureImageSize = 2 * resemblance.MinSidePixels

func (s *Style) completeFingerprint(ctx context.Context, pending PendingFile, hashed fingerprint, options LoadOptions) fingerprint {
	photoOptions := options
	if options.Cache == nil { // Nothing keeps the photo's pixels, and its digest is the same at every size.
		photoOptions.Size, photoOptions.ChannelCount = 1, 1
	}
	var loaded *importing.Image
	var err error
	if pending.MayBeSketch() {
		loaded, _, err = pending.file.loadImage(ctx, s.directory, sketchSide, options)
	}
	// The owner can prepare a small model for large files, whose edits must still be recognized.
	if loaded != nil && options.Size < resemblance.MinSidePixels && max(loaded.Width, loaded.Height) >= signatureImageSize*3/4 {
		options = LoadOptions{Size: signatureImageSize}
		loaded, _, err = pending.file.loadImage(ctx, s.directory, sketchSide, options)
	}
	isSketch := loaded != nil
	if !isSketch && pending.key.Side != sketchSide { // A dark image of an undeclared side is no sketch.
		loaded, _, err = pending.file.loadImage(ctx, s.directory, photoSide, photoOptions)
	}
	result := fingerprint{ContentDigest: hashed.ContentDigest, FileDigest: hashed.FileDigest, stamp: hashed.stamp, failure: err, failureTime: time.Now()}
	if err == nil {
		result.FileDigest, result.PixelDigest = loaded.Digest, string(loaded.PixelDigest[:])
	}
	if isSketch && min(options.Size, max(loaded.Width, loaded.Height)) >= resemblance.MinSidePixels {
		result.Signature = resemblance.ComputeSignature(loaded.Pixels, options.Size)
	}
	result.NeedsNoSignature = err == nil && pending.MayBeSketch() && result.Signature == nil
	return result
}
