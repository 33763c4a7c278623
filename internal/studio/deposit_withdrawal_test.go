package studio

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestDepositEndsWhileAnotherUploadIsBlocked(t *testing.T) {
	s := newDepositScenario(t)
	requester, upload := s.addRequester("b"), newBarrier()
	var isBlocked atomic.Bool
	s.owner.config.Observer = &payloadRecorder{beforeFirstUpload: func() {
		if isBlocked.Load() {
			_ = upload.waitUntilOpen(s.owner.ctx)
		}
	}}
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	isBlocked.Store(true)
	s.addChildStyle()
	upload.waitUntilReached(t)
	defer close(upload.opened)
	// A failing scan records no restriction, so only the publisher can end the deposit.
	require.NoError(t, os.Rename(s.directory, filepath.Join(t.TempDir(), "moved")))
	coordinatortest.WaitUntil(t, "the deposit has ended", func() bool { return len(s.owner.getStatus().GetDeposits()) == 0 })
	requireNeed(t, requester.createMix(""), apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT)
}
