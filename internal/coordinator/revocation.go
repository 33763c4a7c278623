package coordinator

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// revocationPollInterval bounds how long a node serves after it has learned of its own revocation.
	revocationPollInterval = 200 * time.Millisecond
	// announcementInterval bounds how long a replaced node can serve once it is reachable again.
	announcementInterval = 2 * time.Second
)

func checkOwnRevocation(credentials *pki.Credentials) error {
	if err := credentials.CheckOwnRevocation(); err != nil {
		return fmt.Errorf("%w; this home cannot run again, and `sketchmix cluster backup --offline` still reads its data", err)
	}
	return nil
}

// watchRevocations adopts the replicated revocation list, and fails once the node itself is revoked.
func (n *node) watchRevocations(ctx context.Context) error {
	var checkedLists [][]byte
	for clock.Sleep(ctx, revocationPollInterval) == nil {
		var replicated *statepb.RevocationList
		// The replica reports a failed read, and a list that cannot be stored is adopted again after a restart.
		_ = n.stateMachine.View(func(_ *state.Machine, store kv.Reader) (err error) {
			replicated, err = state.ReadRevocationList(store)
			return err
		})
		_ = n.credentials.InstallRevocationLists(state.ListSignedForms(replicated))
		if current := n.credentials.GetRevocationList().ListSignedForms(); !slices.EqualFunc(current, checkedLists, bytes.Equal) {
			if err := checkOwnRevocation(n.credentials); err != nil {
				return err
			}
			checkedLists = current
		}
	}
	return nil
}

// runRevocationReplication is separate from watchRevocations, because a proposal can wait for a leader.
func (n *node) runRevocationReplication(ctx context.Context) error {
	for clock.Sleep(ctx, revocationPollInterval) == nil {
		_ = n.adminServer.ReplicateRevocations(ctx) // The next iteration repeats a failed proposal.
	}
	return nil
}

// announceRestore hands the revocation list to the nodes that a restore has replaced, which stops any that resume.
// That includes the addresses that this cluster reuses, because an old node may run there before its successor does.
func (n *node) announceRestore(ctx context.Context) error {
	profile := n.credentials.GetProfile()
	ctx, cancel := context.WithDeadline(ctx, profile.RestoreTime.Add(pki.ReplacementPeriod))
	defer cancel()
	var group sync.WaitGroup
	for _, address := range profile.ReplacedAddresses {
		group.Go(func() {
			for ; ctx.Err() == nil; _ = clock.Sleep(ctx, announcementInterval) {
				_ = n.credentials.ExchangeRevocationList(ctx, n.config.dialAddress, address) // Usually no node runs there.
			}
		})
	}
	group.Wait()
	return nil
}
