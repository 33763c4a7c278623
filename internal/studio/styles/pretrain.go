package styles

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

// maxPairBytes bounds the pixels that a one-time training holds in memory, if its sample has had to grow.
const maxPairBytes = 256 << 20

func (p *preparer) readPairs(ctx context.Context, current run) (pairs *dataset.Pairs, ids []uint64, err error) {
	size := current.model.ImageSize
	options := p.buildLoadOptions(size, current.meter, StageLoad)
	pairCount := max(p.config.countSamplePairs(size), p.getView().findStyle(current.styleName).minSamplePairCount)
	entries := current.revision.index.SelectEntries(min(pairCount, maxPairBytes/(size*size*(options.ChannelCount+1))))
	if pairs, _, err = current.revision.snapshot.ReadPairs(ctx, entries, options); err != nil {
		return nil, nil, err
	}
	for index := range pairs.GetCount() {
		ids = append(ids, pairs.ComputeID(index))
	}
	return pairs, ids, checkSketchCount(pairs.CountDistinctSketches())
}

// loadBase returns nil if the stored base cannot be used.
func (p *preparer) loadBase(_ context.Context, current run) (*Base, error) {
	stored, err := p.config.readStoredBase(current.baseKey, baseExtension)
	if stored == nil {
		return nil, err
	}
	var base *Base
	result, err := DecompressResult(stored.GetResult())
	if p.config.isDiscarded(current.modelName, stored.GetSources()) {
		err = errors.New("an earlier release shortened it by starting from another style")
	}
	if err == nil {
		base, err = p.newBase(current, stored, result)
	}
	if err != nil {
		p.config.Logger.Warn("a stored one-time training is unusable and runs again", "style", current.styleName, "error", err)
	}
	return base, nil
}

// trainBase runs the one-time training, from its checkpoint if that has the same inputs, and stores the result.
func (p *preparer) trainBase(ctx context.Context, current run, previous, parent *Base) (*Base, error) {
	pairs, ids, err := p.readPairs(ctx, current)
	if err != nil {
		return nil, err
	}
	task, stored := &apiv1.PretrainTask{Seed: rand.Uint64()}, &apiv1.StoredBase{Sources: current.sources, PairIds: ids}
	if origin := cmp.Or(previous, parent); origin != nil {
		loaded, err := origin.LoadContent()
		if err != nil {
			return nil, err
		}
		if stored.OriginVersion = origin.Version; previous != nil {
			task.PreviousBase, task.PreviousPairIds = loaded.Result.GetBase(), previous.PairIDs
		} else {
			task.ParentBase = loaded.Result.GetBase()
		}
	}
	checkpoint, _ := p.config.readStoredBase(current.baseKey, checkpointExtension) // Without it, the training starts again.
	if checkpoint != nil && checkpoint.GetOriginVersion() == stored.GetOriginVersion() &&
		slices.Equal(checkpoint.GetPairIds(), ids) {
		task.Seed, task.Checkpoint = checkpoint.GetSeed(), checkpoint.GetCheckpoint()
	}
	current.meter.reportProgress(StageTraining, 0)
	seed := task.GetSeed() // A reference to task would keep its bases in memory.
	result, err := current.model.Pretrain(ctx, pairs, task, func(progress *apiv1.PretrainProgress) {
		current.meter.reportProgress(StageTraining, progress.GetCompletedFraction())
		if len(progress.GetCheckpoint()) == 0 || ctx.Err() != nil {
			return
		}
		err := p.config.writeStoredBase(current.baseKey, checkpointExtension, &apiv1.StoredBase{
			Sources: current.sources, PairIds: ids, OriginVersion: stored.GetOriginVersion(),
			Seed: seed, Checkpoint: progress.GetCheckpoint(),
		})
		if err != nil {
			p.config.Logger.Warn("cannot store a checkpoint of the one-time training", "error", err)
		}
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("one-time training of model %s: %w", current.model.GetName(), err)
	}
	stored.Version = cryptorand.Text()
	if stored.Result, err = compressResult(result); err != nil {
		return nil, err
	}
	base, err := p.newBase(current, stored, result)
	if err != nil {
		return nil, err
	}
	if err := p.config.writeStoredBase(current.baseKey, baseExtension, stored); err != nil {
		base.unstored = stored.GetResult()
		p.config.Logger.Warn("cannot store the one-time training; it runs again after a restart", "error", err)
	}
	p.config.Logger.Info("one-time training finished", "style", base.Style, "model", base.Model, "revision", base.GetRevision())
	return base, atomicfile.RemoveAll(p.config.getBasePath(base.Style, base.Model, checkpointExtension))
}
