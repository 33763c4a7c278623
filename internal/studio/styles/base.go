package styles

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// maxLoadedBaseBytes admits two bases of 256 pixels. Loading another takes about 0.1 seconds.
const maxLoadedBaseBytes = 80 << 20

// ErrBaseReplaced means that the caller must wait for the style's base again.
var ErrBaseReplaced = errors.New("the one-time training has been replaced")

// Base is the one-time training of one model on one revision of a style. It is immutable, and its content is in a file.
type Base struct {
	Model, Style string
	// Version identifies this run of the one-time training, also across restarts.
	Version string
	// Sources lists the revisions that shaped the base. The first is that of PairIDs.
	Sources []*apiv1.PairSource
	// PairIDs are the results of dataset.Pairs.ComputeID.
	PairIDs []uint64

	warnings []string
	model    training.Model
	state    *state
	// unstored is nil unless the base could not be written. It is as in StoredBase.result.
	unstored *apiv1.PretrainResult
}

// LoadedBase is the content of a Base. It is immutable.
type LoadedBase struct {
	Result  *apiv1.PretrainResult
	Trainer training.Trainer
}

// GetRevision returns the revision of the style's pairs on which the base was trained.
func (b *Base) GetRevision() uint64 { return b.Sources[0].GetRevision() }

// LoadContent returns ErrBaseReplaced if the base's file has been replaced, removed or damaged. The library then no longer hands it out.
func (b *Base) LoadContent() (*LoadedBase, error) {
	loaded, err := b.loadContent(b.readResult)
	if err == nil {
		return loaded, nil
	}
	b.state.updateView(func(next *view) {
		if prepared := next.findStyle(b.Style).preparations[b.Model]; prepared != nil && prepared.base == b {
			prepared.base, prepared.storedSources, prepared.hasReadStore = nil, nil, false
		}
	})
	return nil, fmt.Errorf("%w: %w", ErrBaseReplaced, err)
}

// loadContent calls readResult unless the content is in memory.
func (b *Base) loadContent(readResult func() (*apiv1.PretrainResult, error)) (*LoadedBase, error) {
	return b.state.loadedBases.LoadValue(b.Version, func() (loaded *LoadedBase, cost int, err error) {
		loaded = &LoadedBase{}
		if loaded.Result, err = readResult(); err == nil {
			loaded.Trainer, err = b.model.LoadTrainer(loaded.Result.GetBase())
		}
		return loaded, len(loaded.Result.GetBase()), err
	})
}

func (b *Base) readResult() (*apiv1.PretrainResult, error) {
	if b.unstored != nil {
		return DecompressResult(b.unstored)
	}
	stored, err := b.state.config.readStoredBase(baseKey{b.Model, b.Style}, baseExtension)
	if stored.GetVersion() != b.Version {
		return nil, cmp.Or(err, fmt.Errorf("the stored version is %q, expected %q", stored.GetVersion(), b.Version))
	}
	return DecompressResult(stored.GetResult())
}

// newBase fails unless the model can load result, which is that of stored without the compression.
func (s *state) newBase(current run, stored *apiv1.StoredBase, result *apiv1.PretrainResult) (*Base, error) {
	base := &Base{
		Model: current.modelName, Style: current.styleName, Version: stored.GetVersion(), Sources: stored.GetSources(),
		PairIDs: stored.GetPairIds(), warnings: result.GetWarnings(), model: current.model, state: s,
	}
	if _, err := base.loadContent(func() (*apiv1.PretrainResult, error) { return result, nil }); err != nil {
		return nil, err
	}
	return base, nil
}

func compressResult(result *apiv1.PretrainResult) (*apiv1.PretrainResult, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		return nil, err
	}
	compressed := encoder.EncodeAll(result.GetBase(), make([]byte, 0, len(result.GetBase())/2))
	return &apiv1.PretrainResult{Base: compressed, Warnings: result.GetWarnings()}, encoder.Close()
}

// DecompressResult returns the result of the one-time training from StoredBase.result.
func DecompressResult(compressed *apiv1.PretrainResult) (*apiv1.PretrainResult, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	base, err := decoder.DecodeAll(compressed.GetBase(), nil)
	return &apiv1.PretrainResult{Base: base, Warnings: compressed.GetWarnings()}, err
}
