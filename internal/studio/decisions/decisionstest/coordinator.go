// Package decisionstest provides a decision log without a cluster.
package decisionstest

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// Coordinator is a decisions.Coordinator for homes that run one at a time. It accepts every commit.
type Coordinator struct {
	mutex           sync.Mutex // guards withdrawnStyles, and point, which is immutable
	point           *apiv1.CommitPoint
	withdrawnStyles []string
}

// NewCoordinator returns that of a studio which shares its default style with all.
func NewCoordinator() *Coordinator {
	return &Coordinator{point: &apiv1.CommitPoint{Token: 1, Sharing: &apiv1.Sharing{IsSharedWithAll: true}}}
}

// GetCommitPoint implements decisions.Coordinator.
func (c *Coordinator) GetCommitPoint(context.Context, *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.point.CloneVT(), nil
}

// CommitDecisions implements decisions.Coordinator.
func (c *Coordinator) CommitDecisions(_ context.Context, _ *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest) (*apiv1.CommitPoint, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.withdrawnStyles = append(c.withdrawnStyles, request.GetWithdrawnStyles()...)
	log := cmp.Or(c.point.GetLog(), &apiv1.CommittedLog{}).CloneVT()
	log.Ids, log.Digests = append(log.Ids, request.GetIds()...), request.GetDigests()
	c.point = &apiv1.CommitPoint{Token: c.point.GetToken() + 1, Log: log, Sharing: request.GetSharing(), IsReported: true}
	return c.point.CloneVT(), nil
}

// TakeWithdrawnStyles returns the styles whose deposits the commits since its previous call have ended.
func (c *Coordinator) TakeWithdrawnStyles() (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	names, c.withdrawnStyles = c.withdrawnStyles, nil
	return names
}

// OpenLog returns the log of a home that has joined. It has no session.
func (c *Coordinator) OpenLog(t testing.TB, store *records.Store) *decisions.Log {
	log, err := decisions.Open(decisions.Config{Studio: "own", Store: store, Coordinator: c, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, log.ImportEnrollment([]byte("key fingerprint"), &apiv1.Sharing{IsSharedWithAll: true}, time.Unix(1, 0)))
	return log
}
