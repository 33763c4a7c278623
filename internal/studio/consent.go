package studio

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// pendingSharingFile exists in the identity directory while the coordinator may not have the owner's latest consent. The
// agent widens the coordinator's copy only then, so that an agent restored from an old backup cannot undo a withdrawal.
const pendingSharingFile = "sharing-pending"

// consent is the owner's decision, which the agent enforces whatever the coordinator asks.
type consent struct {
	sharing   *apiv1.Sharing
	isPending bool
}

// isApprovalPending reports that the coordinator may start other studios' mixes without the approval that the owner requires.
func (c consent) isApprovalPending() bool { return c.isPending && c.sharing.GetRequiresApproval() }

func (a *Agent) getPendingSharingPath() string {
	return filepath.Join(pki.GetIdentityDirectory(a.config.Home), pendingSharingFile)
}

func (a *Agent) readConsent() (consent, error) {
	_, err := os.Stat(a.getPendingSharingPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return consent{}, err
	}
	return consent{sharing: a.credentials.GetProfile().Sharing, isPending: err == nil}, nil
}

func (a *Agent) getConsent() consent {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.consent
}

// applyConsent aborts, before it returns, all training and uploads that the consent forbids.
func (a *Agent) applyConsent(next consent) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.consent = next
	for _, mix := range a.liveMixes {
		mix.reconcileWork()
	}
}

// changeConsent stores and enforces sharing without the coordinator.
func (a *Agent) changeConsent(sharing *apiv1.Sharing) error {
	a.consentMutex.Lock()
	defer a.consentMutex.Unlock()
	return a.storeConsent(sharing)
}

// storeConsent requires consentMutex.
func (a *Agent) storeConsent(sharing *apiv1.Sharing) error {
	if err := atomicfile.WriteFile(a.getPendingSharingPath(), nil); err != nil {
		return err
	}
	if err := a.credentials.UpdateProfile(func(profile *pki.Profile) { profile.Sharing = sharing }); err != nil {
		return err
	}
	a.applyConsent(consent{sharing: sharing, isPending: true})
	return nil
}

// synchronizeConsent leaves the agent and the coordinator with one consent. Without a pending change, the two differ only
// if one was restored from a backup. Either may be the outdated one, so both get what both allow.
// Only runHistoryLoop calls it, so two consents are never in flight together.
func (a *Agent) synchronizeConsent(ctx context.Context) error {
	if held := a.getConsent(); !held.isPending {
		remote, err := a.client.GetSharing(ctx)
		if err == nil {
			err = a.narrowConsent(held, remote.GetSharing())
		}
		if err != nil {
			return err
		}
	}
	return a.pushConsent(ctx)
}

func (a *Agent) narrowConsent(held consent, remote *apiv1.Sharing) error {
	a.consentMutex.Lock()
	defer a.consentMutex.Unlock()
	if a.getConsent() != held || proto.Equal(held.sharing, remote) {
		return nil
	}
	common := intersectSharing(held.sharing, remote)
	a.logger.Warn("the agent and the coordinator had different consents, and now share only what both allowed; check `sketchmix studio status`",
		"agent", held.sharing, "coordinator", remote)
	return a.storeConsent(common)
}

func intersectSharing(first, second *apiv1.Sharing) *apiv1.Sharing {
	common := &apiv1.Sharing{
		IsSharedWithAll:  first.GetIsSharedWithAll() && second.GetIsSharedWithAll(),
		RequiresApproval: first.GetRequiresApproval() || second.GetRequiresApproval(),
	}
	for _, studio := range slices.Concat(first.GetStudios(), second.GetStudios()) {
		if first.IsSharedWith(studio) && second.IsSharedWith(studio) && !common.IsSharedWith(studio) {
			common.Studios = append(common.Studios, studio)
		}
	}
	return common
}

// pushConsent sends the consent until the coordinator has the latest one.
func (a *Agent) pushConsent(ctx context.Context) error {
	for sent := a.getConsent(); sent.isPending; sent = a.getConsent() {
		if err := a.client.SetSharing(ctx, sent.sharing); err != nil {
			return err
		}
		if err := a.confirmConsent(sent); err != nil {
			return err
		}
	}
	return nil
}

func (a *Agent) confirmConsent(sent consent) error {
	a.consentMutex.Lock()
	defer a.consentMutex.Unlock()
	if a.getConsent() != sent {
		return nil
	}
	if err := os.Remove(a.getPendingSharingPath()); err != nil {
		return err
	}
	a.applyConsent(consent{sharing: sent.sharing})
	return nil
}
