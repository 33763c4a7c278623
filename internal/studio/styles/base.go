package styles

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/zstd"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lru"
	"github.com/sketchmix/sketchmix/internal/training"
)

// maxLoadedBaseBytes admits three bases of 256 pixels. Loading another takes about 0.1 seconds.
const maxLoadedBaseBytes = 112 << 20

// Base is the one-time training of one model on one revision of a style. It is immutable, and holds its result compressed.
type Base struct {
	Model, Style string
	// Version identifies this run of the one-time training, also across restarts.
	Version string
	// Sources lists the revisions that shaped the base. The first is that of PairIDs.
	Sources []*apiv1.PairSource
	// PairIDs are the results of dataset.Pairs.ComputeID.
	PairIDs []uint64

	// compressed is as in StoredBase.result.
	compressed *apiv1.PretrainResult
	model      training.Model
	// loadedBases is by Version, and common to a library's bases.
	loadedBases *lru.Cache[string, *LoadedBase]
}

// LoadedBase is the content of a Base. It is immutable.
type LoadedBase struct {
	Result  *apiv1.PretrainResult
	Trainer training.Trainer
}

// GetRevision returns the revision of the style's pairs on which the base was trained.
func (b *Base) GetRevision() uint64 { return b.Sources[0].GetRevision() }

// LoadContent has succeeded once for every base that a library hands out.
func (b *Base) LoadContent() (*LoadedBase, error) {
	return b.loadedBases.LoadValue(b.Version, func() (_ *LoadedBase, cost int, err error) {
		loaded := &LoadedBase{}
		if loaded.Result, err = DecompressResult(b.compressed); err == nil {
			loaded.Trainer, err = b.model.LoadTrainer(loaded.Result.GetBase())
		}
		if err != nil {
			return nil, 0, fmt.Errorf("load the one-time training of model %s: %w", b.Model, err)
		}
		return loaded, len(loaded.Result.GetBase()), nil
	})
}

// newBase fails unless the model can load stored.
func (s *state) newBase(current run, stored *apiv1.StoredBase) (*Base, error) {
	base := &Base{
		Model: current.model.GetName(), Style: current.styleName, Version: stored.GetVersion(), Sources: stored.GetSources(),
		PairIDs: stored.GetPairIds(), compressed: stored.GetResult(), model: current.model, loadedBases: s.loadedBases,
	}
	if _, err := base.LoadContent(); err != nil {
		return nil, err
	}
	return base, nil
}

func compressResult(result *apiv1.PretrainResult) (*apiv1.PretrainResult, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		return nil, err
	}
	compressed := bytes.Clone(encoder.EncodeAll(result.GetBase(), nil)) // The copy has no spare capacity.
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
