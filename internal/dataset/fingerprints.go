package dataset

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/resemblance"
)

// Fingerprints caches what identifies each version of a data set's files. It holds no pixels, and is safe for concurrent use.
type Fingerprints struct {
	mutex sync.RWMutex // guards files
	files map[fingerprintKey]fingerprint
}

type fingerprintKey struct {
	Version versionKey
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
	// The next fields are zero until the file is decoded. Only a possible sketch has a Signature.
	FileDigest  uint64
	PixelDigest string
	Signature   *resemblance.Signature
	failure     error
	failureTime time.Time
}

// DecodeFingerprints returns an empty cache unless encoded is a result of Encode.
func DecodeFingerprints(encoded []byte) *Fingerprints {
	fingerprints := &Fingerprints{}
	if decodeGob(encoded, &fingerprints.files) != nil || fingerprints.files == nil {
		fingerprints.files = map[fingerprintKey]fingerprint{}
	}
	return fingerprints
}

// Encode returns the stored form.
func (f *Fingerprints) Encode() []byte {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return encodeGob(f.files)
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

func (f *Fingerprints) retainKeys(keys []fingerprintKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(keys) == 0 || len(keys) >= len(f.files) { // A data set without files is usually an unmounted share.
		return
	}
	isRetained := make(map[fingerprintKey]bool, len(keys))
	for _, key := range keys {
		isRetained[key] = true
	}
	maps.DeleteFunc(f.files, func(key fingerprintKey, _ fingerprint) bool { return !isRetained[key] })
}

// DecodeNewFiles completes the fingerprints of the files that IdentifyPairs has found in the style, and fills options.Cache for the
// Import that follows. It takes the sketches first, and calls onSketchesDecoded after the last one.
func (s *Style) DecodeNewFiles(ctx context.Context, fingerprints *Fingerprints, options LoadOptions, onSketchesDecoded func()) error {
	type task struct {
		file imageFile
		key  fingerprintKey
	}
	var sketches, photos []task
	for _, pair := range slices.Concat(s.pairs, s.excludedPairs) {
		for side, file := range pair {
			key := s.buildFingerprintKey(pair, side)
			if known := fingerprints.getFingerprint(key); known.ContentDigest == 0 || known.PixelDigest != "" {
				continue
			} else if key.Side == photoSide {
				photos = append(photos, task{file, key})
			} else {
				sketches = append(sketches, task{file, key})
			}
		}
	}
	tasks := slices.Concat(sketches, photos)
	var decodedSketchCount atomic.Int64
	return options.processPairs(ctx, len(tasks), func(ctx context.Context, index int) error {
		file, key := tasks[index].file, tasks[index].key
		side := min(key.Side, sketchSide)
		loaded, _, err := file.loadImage(ctx, s.directory, side, options)
		if err != nil && key.Side == undeclaredSide { // A dark image is no sketch.
			side = photoSide
			loaded, _, err = file.loadImage(ctx, s.directory, side, options)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		result := fingerprint{ContentDigest: fingerprints.getFingerprint(key).ContentDigest, failure: err, failureTime: time.Now()}
		if err == nil {
			result.FileDigest, result.PixelDigest = loaded.digest, string(loaded.pixelDigest[:])
			if side == sketchSide && min(options.Size, max(loaded.width, loaded.height)) >= resemblance.MinSidePixels {
				result.Signature = resemblance.ComputeSignature(loaded.pixels, options.Size)
			}
		}
		fingerprints.putFingerprint(key, result)
		if index < len(sketches) && decodedSketchCount.Add(1) == int64(len(sketches)) {
			onSketchesDecoded()
		}
		return nil
	})
}
