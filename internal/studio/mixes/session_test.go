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

func newTentativeSession(t *testing.T) *session {
	logger := slog.New(slog.DiscardHandler)
	records, err := store.Open(vfs.Default, t.TempDir(), "b", logger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, records.Close()) })
	instance, err := RegisterInstance(t.TempDir())
	require.NoError(t, err)
	log, err := decisions.Open(decisions.Config{Store: homerecords.NewInMemory()})
	require.NoError(t, err)
	return &session{config: &Config{
		Studio: "b", Store: records, Logger: logger, Group: lifecycle.NewGroup(),
		Decisions: log, Instance: instance, Credentials: pkitest.NewAuthority(t).IssueStudio("b"),
	}}
}

func TestTentativeRefusalIsStoredWithoutAProblem(t *testing.T) {
	tested, refusal := newTentativeSession(t), apiv1.NewFencedRefusal("b")
	tested.recordDisconnect(refusal)
	require.True(t, tested.IsTentativelyFenced())
	require.Empty(t, tested.sessionProblem)
	restarted := &session{config: tested.config}
	require.Equal(t, refusal.GetMessage(), restarted.GetSessionRefusal())
}

func TestDisconnectReportsAFenceOnlyOnceLastHeardMsHasAdvanced(t *testing.T) {
	tested, refusal := newTentativeSession(t), apiv1.NewFencedRefusal("b")
	tested.config.Instance.firstRefusalTime = time.Now().Add(-DefaultConflictCheckInterval)
	refusal.LastHeardMs = 1000
	tested.recordDisconnect(refusal)
	require.Empty(t, tested.sessionProblem)
	refusal.LastHeardMs += minHeardIntervalMs
	tested.recordDisconnect(refusal)
	require.Equal(t, refusal.GetMessage(), tested.sessionProblem)
}
