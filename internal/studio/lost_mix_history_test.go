package studio

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
)

// firstPageCounter counts the recorded pages that begin at the first mix.
type firstPageCounter struct {
	*history.Recorder
	pageCount atomic.Int32
}

func (c *firstPageCounter) ObserveMixList(afterMix uint64, mixes []uint64, requestTime time.Time, receiptRetentionMs uint64) {
	if c.Recorder.ObserveMixList(afterMix, mixes, requestTime, receiptRetentionMs); afterMix == 0 {
		c.pageCount.Add(1)
	}
}

func TestHistoryShowsTheLossOfAMixThatEveryMemberHadListed(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	restore, directory := backUpCluster(t, cluster), t.TempDir()
	var paths []string
	var observers []*firstPageCounter
	for i, studio := range studios {
		name := string(rune('a' + i))
		paths = append(paths, filepath.Join(directory, name+".jsonl"))
		recorder, err := history.OpenRecorder(paths[i], name)
		require.NoError(t, err)
		observers = append(observers, &firstPageCounter{Recorder: recorder})
		studio.config.Observer = observers[i]
	}
	startAgents(studios...)
	selector := getNumberSelector(studios[0].createMix("coats", "b")).GetMix()
	for i, studio := range studios {
		studio.requireFinalState(selector, stateComplete)
		require.NoError(t, studio.agent.mixes.CopyMixList(studio.ctx))
		studio.stopAgent()
		observers[i].pageCount.Store(0)
	}
	restore()
	startAgents(studios...)
	for i, studio := range studios {
		coordinatortest.WaitUntil(t, "the agent lists all mixes", func() bool { return observers[i].pageCount.Load() > 0 })
		studio.stopAgent()
		require.NoError(t, observers[i].Close())
	}
	merged := filepath.Join(directory, "history.jsonl")
	require.NoError(t, history.Merge(merged, paths...))
	result, err := checker.CheckFile(t.Context(), merged)
	require.NoError(t, err)
	require.NotEmpty(t, result.Violations)
	for _, violation := range result.Violations {
		require.Equal(t, checker.RuleLostDelta, violation.Rule)
	}
}
