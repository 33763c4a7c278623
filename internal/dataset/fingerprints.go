package dataset

import (
	"bytes"
	"context"
	"encoding/gob"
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

// fingerprint describes one file. Only its exported fields are stored.
type fingerprint struct {
	ContentDigest uint64
	// The next fields are zero until the file is decoded. Only a sketch has a Signature.
	FileDigest  uint64
	PixelDigest string
	Signature   *resemblance.Signature
	failure     error
	failureTime time.Time
}

// DecodeFingerprints returns an empty cache unless encoded is a result of Encode.
func DecodeFingerprints(encoded []byte) *Fingerprints {
	fingerprints := &Fingerprints{}
	if gob.NewDecoder(bytes.NewReader(encoded)).Decode(&fingerprints.files) != nil || fingerprints.files == nil {
		fingerprints.files = map[fingerprintKey]fingerprint{}
	}
	return fingerprints
}

// Encode returns the stored form.
func (f *Fingerprints) Encode() []byte {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(f.files) // It cannot fail for this type.
	return encoded.Bytes()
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
	var files [sideCount][]imageFile
	for _, pair := range slices.Concat(s.pairs, s.excludedPairs) {
		for side, file := range pair {
			known := fingerprints.getFingerprint(fingerprintKey{file.computeVersionKey(), side})
			if known.ContentDigest != 0 && known.PixelDigest == "" && !s.findLayout(pair).isUndeclared {
				files[side] = append(files[side], file)
			}
		}
	}
	ordered, sketchCount := slices.Concat(files[sketchSide], files[photoSide]), len(files[sketchSide])
	var decodedSketchCount atomic.Int64
	return options.processPairs(ctx, len(ordered), func(ctx context.Context, index int) error {
		key := fingerprintKey{ordered[index].computeVersionKey(), photoSide}
		if index < sketchCount {
			key.Side = sketchSide
		}
		loaded, _, err := ordered[index].loadImage(ctx, s.directory, key.Side, options)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		result := fingerprint{ContentDigest: fingerprints.getFingerprint(key).ContentDigest, failure: err, failureTime: time.Now()}
		if err == nil {
			result.FileDigest, result.PixelDigest = loaded.digest, string(loaded.pixelDigest[:])
			if key.Side == sketchSide && min(options.Size, max(loaded.width, loaded.height)) >= resemblance.MinSidePixels {
				result.Signature = resemblance.ComputeSignature(loaded.pixels, options.Size)
			}
		}
		fingerprints.putFingerprint(key, result)
		if key.Side == sketchSide && decodedSketchCount.Add(1) == int64(sketchCount) {
			onSketchesDecoded()
		}
		return nil
	})
}
