// Package consent holds what the studio's owner shares, enforces it without the coordinator, and sends it to the coordinator.
package consent

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// PendingSharingFile exists in the identity directory while the coordinator may not have the owner's latest consent. The
// agent widens the coordinator's copy only then, so that an agent restored from an old backup cannot undo a withdrawal.
const PendingSharingFile = "sharing-pending"

// State is the owner's decision, which the agent enforces whatever the coordinator asks. It is immutable.
type State struct {
	Sharing *apiv1.Sharing
	// IsPending is set while the coordinator may not have Sharing.
	IsPending bool
}

// Decision is what the consent says about the studio's part in one mix. The zero value allows it.
type Decision struct {
	// Refusal, if set, is why the studio leaves the mix. The coordinator and the cohort read it.
	Refusal string
	// IsApprovalPending is set if the coordinator may have started the mix without the approval that the owner requires.
	IsApprovalPending bool
}

// Config holds the dependencies of a Registry.
type Config struct {
	Home        string
	Credentials *pki.Credentials
	Client      *client.Client
	Logger      *slog.Logger
	// OnChange aborts, before it returns, all training and uploads that DecideMix now forbids.
	OnChange func()
}

// Registry holds the consent. It is safe for concurrent use.
type Registry struct {
	config  Config
	trigger chan struct{}
	// mutex orders the changes of state and of the consent files. Config.OnChange is called with it held.
	mutex sync.Mutex
	state atomic.Pointer[State]
}

func (r *Registry) getPendingSharingPath() string {
	return filepath.Join(pki.GetIdentityDirectory(r.config.Home), PendingSharingFile)
}

// Open reads the consent from the studio's home.
func Open(config Config) (*Registry, error) {
	registry := &Registry{config: config, trigger: make(chan struct{}, 1)}
	_, err := os.Stat(registry.getPendingSharingPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	registry.state.Store(&State{Sharing: config.Credentials.GetProfile().Sharing, IsPending: err == nil})
	return registry, nil
}

// GetState returns the current consent.
func (r *Registry) GetState() State { return *r.state.Load() }

// DecideMix applies the consent to a mix of which the studio is a member. It takes no lock.
func (r *Registry) DecideMix(spec *apiv1.MixSpec) Decision {
	state, studio := r.GetState(), r.config.Credentials.GetIdentity().Name
	if spec.GetRequester() == studio {
		return Decision{}
	}
	if forbidden := state.Sharing.FindForbiddenStudio(studio, spec.GetRequest().GetCohort()); forbidden != "" {
		return Decision{Refusal: "it does not share its style with " + forbidden}
	}
	return Decision{IsApprovalPending: state.IsPending && state.Sharing.GetRequiresApproval()}
}

// RequestSynchronization makes RunSynchronizationLoop compare the consent with the coordinator's.
func (r *Registry) RequestSynchronization() { lifecycle.SendTrigger(r.trigger) }

// RunSynchronizationLoop serves RequestSynchronization until ctx ends.
func (r *Registry) RunSynchronizationLoop(ctx context.Context) error {
	for lifecycle.WaitForTrigger(ctx, r.trigger) == nil {
		_, err := lifecycle.CallWithRetry(ctx, func() (struct{}, error) { return struct{}{}, r.synchronizeConsent(ctx) })
		if err != nil && ctx.Err() == nil {
			r.config.Logger.Warn("cannot synchronize the consent with the coordinator", "error", err)
		}
	}
	return nil
}

func (r *Registry) applyConsent(next State) {
	r.state.Store(&next)
	r.config.OnChange()
}

// SetSharing stores and enforces sharing without the coordinator.
func (r *Registry) SetSharing(sharing *apiv1.Sharing) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.storeConsent(sharing)
}

// storeConsent requires mutex.
func (r *Registry) storeConsent(sharing *apiv1.Sharing) error {
	if err := atomicfile.WriteFile(r.getPendingSharingPath(), nil); err != nil {
		return err
	}
	if err := r.config.Credentials.UpdateProfile(func(profile *pki.Profile) { profile.Sharing = sharing }); err != nil {
		return err
	}
	r.applyConsent(State{Sharing: sharing, IsPending: true})
	return nil
}

// synchronizeConsent leaves the agent and the coordinator with one consent. Without a pending change, the two differ only
// if one was restored from a backup. Either may be the outdated one, so both get what both allow.
// Only RunSynchronizationLoop calls it, so two consents are never in flight together.
func (r *Registry) synchronizeConsent(ctx context.Context) error {
	if held := r.GetState(); !held.IsPending {
		remote, err := r.config.Client.GetSharing(ctx)
		if err == nil {
			err = r.narrowConsent(held, remote.GetSharing())
		}
		if err != nil {
			return err
		}
	}
	return r.pushConsent(ctx)
}

func (r *Registry) narrowConsent(held State, remote *apiv1.Sharing) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.GetState() != held || proto.Equal(held.Sharing, remote) {
		return nil
	}
	common := intersectSharing(held.Sharing, remote)
	r.config.Logger.Warn("the agent and the coordinator had different consents, and now share only what both allowed; check `sketchmix studio status`",
		"agent", held.Sharing, "coordinator", remote)
	return r.storeConsent(common)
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
func (r *Registry) pushConsent(ctx context.Context) error {
	for sent := r.GetState(); sent.IsPending; sent = r.GetState() {
		if err := r.config.Client.SetSharing(ctx, sent.Sharing); err != nil {
			return err
		}
		if err := r.confirmConsent(sent); err != nil {
			return err
		}
	}
	return nil
}

func (r *Registry) confirmConsent(sent State) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.GetState() != sent {
		return nil
	}
	if err := os.Remove(r.getPendingSharingPath()); err != nil {
		return err
	}
	r.applyConsent(State{Sharing: sent.Sharing})
	return nil
}
