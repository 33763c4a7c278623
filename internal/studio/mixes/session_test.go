package mixes

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	homerecords "github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func newTentativeRunner(t *testing.T) *Runner {
	logger := slog.New(slog.DiscardHandler)
	records, err := store.Open(vfs.Default, t.TempDir(), "b", logger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, records.Close()) })
	instance, err := RegisterInstance(t.TempDir())
	require.NoError(t, err)
	log, err := decisions.Open(decisions.Config{Store: homerecords.NewInMemory()})
	require.NoError(t, err)
	return &Runner{
		studio: "b", store: records, logger: logger, group: lifecycle.NewGroup(),
		config: Config{Decisions: log, Instance: instance, Credentials: pkitest.NewAuthority(t).IssueStudio("b")},
	}
}

func TestTentativeRefusalIsStoredWithoutAProblem(t *testing.T) {
	runner, refusal := newTentativeRunner(t), apiv1.NewFencedRefusal("b")
	runner.HandleDisconnect(refusal)
	require.True(t, runner.IsTentativelyFenced())
	require.Empty(t, runner.sessionProblem)
	restarted := &Runner{store: runner.store, group: runner.group, config: Config{Credentials: runner.config.Credentials}}
	require.Equal(t, refusal.GetMessage(), restarted.GetSessionRefusal())
}

func TestDisconnectReportsAFenceOnlyOnceLastHeardMsHasAdvanced(t *testing.T) {
	runner, refusal := newTentativeRunner(t), apiv1.NewFencedRefusal("b")
	runner.config.Instance.firstRefusalTime = time.Now().Add(-DefaultConflictCheckInterval)
	refusal.LastHeardMs = 1000
	runner.HandleDisconnect(refusal)
	require.Empty(t, runner.sessionProblem)
	refusal.LastHeardMs += minHeardIntervalMs
	runner.HandleDisconnect(refusal)
	require.Equal(t, refusal.GetMessage(), runner.sessionProblem)
}
