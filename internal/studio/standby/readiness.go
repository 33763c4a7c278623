package standby

// A promotion leaves the other home out of sync, and so does a takeover below feature level 5.
// So a home that cannot run the agent must not take the lease, or must return it.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// probeBytes exceeds what an agent writes before it acquires the lease.
const probeBytes = 1 << 20

var errUnwritable = errors.New("this home cannot write to its disk")

func wrapWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errUnwritable, err)
}

// probeDisk returns an error unless home can store probeBytes.
func probeDisk(home string) error {
	path := filepath.Join(pki.GetStateDirectory(home), ".write-probe")
	err := atomicfile.WriteFile(path, make([]byte, probeBytes))
	_ = os.Remove(path) // The next probe replaces it.
	return wrapWriteError(err)
}

// returnLease covers an agent's failure to start. Unless an agent has run since this home became the holder, the previous holder still
// has every confirmed write, and so becomes the synchronized standby of a released lease.
func (h *Home) returnLease() {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	const instance = 1 // No process runs under it.
	if h.previousHolderID.Load() == 0 || h.GetRole() != RoleAgent {
		return
	}
	decide := func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
		request, previousID := &apiv1.UpdateLeaseRequest{Instance: instance}, h.previousHolderID.Load()
		switch {
		case previousID == 0 || !lease.GetHolder().IsSameDirectory(h.describeSelf()):
			return nil
		case lease.Instance == 0 && (!lease.IsSynchronized || lease.AwaitsAgent):
			request.Action = apiv1.LeaseAction_LEASE_ACTION_ACQUIRE
		case lease.Instance != instance:
			return nil
		case !lease.IsSynchronized:
			request.Action, request.Standby = apiv1.LeaseAction_LEASE_ACTION_SET_SYNCHRONIZED, &apiv1.StudioHome{DirectoryId: previousID}
		default:
			request.Action = apiv1.LeaseAction_LEASE_ACTION_RELEASE
		}
		return request
	}
	err := h.runExclusively(ctx, func() error { // As in admitFollower, the candidacy precedes the update.
		return h.updateFile(func(file *leaseFile) { file.CandidateID = h.previousHolderID.Load() })
	})
	for step := 0; step < 3 && err == nil; step++ {
		_, err = h.updateLease(ctx, decide)
	}
	if err != nil {
		h.config.Logger.Warn("cannot return the lease to the other home", "error", err)
	}
}
