package styles

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

// maxPairBytes bounds the pixels that one trainer holds in memory: 4,096 pairs at 128 pixels. One-time training takes fewer
// samples than that.
const maxPairBytes = 256 << 20

func (l *Library) readPairs(ctx context.Context, current run, entries []dataset.Entry) (*dataset.Pairs, []uint64, error) {
	size := current.model.ImageSize
	options := l.buildLoadOptions(size, dataset.GetModelChannelCount(size), &current.activity, StageLoad)
	pairs, entries, err := current.revision.snapshot.ReadPairs(ctx, entries, options)
	return pairs, dataset.ListIDs(entries), err
}

// loadBase returns nil if the stored base cannot be used.
func (l *Library) loadBase(ctx context.Context, current run) (*Base, error) {
	stored, err := l.readStoredBase(current.preparation, baseExtension)
	if stored == nil {
		return nil, err
	}
	entriesByID := map[uint64]dataset.Entry{}
	for _, entry := range current.revision.index.Entries {
		entriesByID[entry.ID] = entry
	}
	var entries []dataset.Entry
	for _, id := range stored.GetPairIds() {
		if entry, isPresent := entriesByID[id]; isPresent {
			entries = append(entries, entry)
		}
	}
	pairs, ids, err := l.readPairs(ctx, current, entries)
	if err != nil || !slices.Equal(ids, stored.GetPairIds()) {
		return nil, err
	}
	base, err := newBase(current, stored, pairs)
	if err != nil {
		l.config.Logger.Warn("a stored one-time training is unusable and runs again", "style", current.style.name, "error", err)
	}
	return base, nil
}

func newBase(current run, stored *apiv1.StoredBase, pairs *dataset.Pairs) (*Base, error) {
	trainer, err := current.model.NewTrainer(pairs, stored.GetResult().GetBase())
	if err != nil {
		return nil, err
	}
	return &Base{
		Model: current.model.GetName(), Style: current.style.name, Version: stored.GetVersion(),
		Sources: stored.GetSources(), Pairs: pairs, Result: stored.GetResult(), Trainer: trainer,
	}, nil
}

// trainBase runs the one-time training, from its checkpoint if that has the same inputs, and stores the result.
func (l *Library) trainBase(ctx context.Context, current run, previous, parent *Base) (*Base, error) {
	size := current.model.ImageSize
	maxPairCount := maxPairBytes / (size * size * (dataset.GetModelChannelCount(size) + 1))
	pairs, ids, err := l.readPairs(ctx, current, current.revision.index.SelectEntries(maxPairCount))
	if err == nil {
		err = checkSketchCount(pairs.CountDistinctSketches())
	}
	if err != nil {
		return nil, err
	}
	task, stored := &apiv1.PretrainTask{Seed: rand.Uint64()}, &apiv1.StoredBase{Sources: current.sources, PairIds: ids}
	if previous != nil {
		task.PreviousBase, stored.OriginVersion = previous.Result.GetBase(), previous.Version
		for index := range previous.Pairs.GetCount() {
			task.PreviousPairIds = append(task.PreviousPairIds, previous.Pairs.ComputeID(index))
		}
	} else if parent != nil {
		task.ParentBase, stored.OriginVersion = parent.Result.GetBase(), parent.Version
	}
	checkpoint, _ := l.readStoredBase(current.preparation, checkpointExtension) // Without it, the training starts again.
	if checkpoint != nil && checkpoint.GetOriginVersion() == stored.GetOriginVersion() && slices.Equal(checkpoint.GetPairIds(), ids) {
		task.Seed, task.Checkpoint = checkpoint.GetSeed(), checkpoint.GetCheckpoint()
	}
	l.reportProgress(&current.activity, StageTraining, 0)
	stored.Result, err = current.model.Pretrain(ctx, pairs, task, func(progress *apiv1.PretrainProgress) {
		l.reportProgress(&current.activity, StageTraining, progress.GetCompletedFraction())
		if len(progress.GetCheckpoint()) == 0 || ctx.Err() != nil {
			return
		}
		err := l.writeStoredBase(current.preparation, checkpointExtension, &apiv1.StoredBase{
			Sources: current.sources, PairIds: ids, OriginVersion: stored.GetOriginVersion(),
			Seed: task.GetSeed(), Checkpoint: progress.GetCheckpoint(),
		})
		if err != nil {
			l.config.Logger.Warn("cannot store a checkpoint of the one-time training", "error", err)
		}
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("one-time training of model %s: %w", current.model.GetName(), err)
	}
	stored.Version = cryptorand.Text()
	base, err := newBase(current, stored, pairs)
	if err != nil {
		return nil, err
	}
	if err := l.writeStoredBase(current.preparation, baseExtension, stored); err != nil {
		l.config.Logger.Warn("cannot store the one-time training; it runs again after a restart", "error", err)
	}
	l.config.Logger.Info("one-time training finished", "style", base.Style, "model", base.Model, "revision", base.GetRevision())
	return base, removeFile(l.getBasePath(base.Style, base.Model, checkpointExtension))
}
