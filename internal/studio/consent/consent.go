// Package consent holds what the studio's owner shares of each style, enforces it without the coordinator, and publishes it to
// the coordinator together with the studio's entry in the catalogue.
package consent

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// PendingSharingFile exists in the identity directory while the coordinator may not have the owner's latest consent. The
// agent widens the coordinator's copy only then, so that an agent restored from an old backup cannot undo a withdrawal.
const PendingSharingFile = "sharing-pending"

// State is the owner's decision, which the agent enforces whatever the coordinator asks. It is immutable.
type State struct {
	Sharing *apiv1.Sharing
	// IsPending is set while the coordinator may not have Sharing.
	IsPending bool
	// replaced is closed when another state replaces this one.
	replaced chan struct{}
}

// Decision is what the consent says about the studio's part in one mix. The zero value allows it.
type Decision struct {
	// Refusal, if set, is why the studio leaves the mix. The coordinator and the cohort read it.
	Refusal string
	// IsApprovalPending is set if the coordinator may have started the mix without the approval that the owner requires.
	IsApprovalPending bool
}

// DecideMix applies the consent of studio to a mix of which it is a member.
func (s State) DecideMix(studio string, spec *apiv1.MixSpec) Decision {
	cohort, isRequester := spec.GetRequest().GetCohort(), spec.GetRequester() == studio
	style := s.Sharing.FindStyle(cohort[spec.FindMember(studio)].GetStyle())
	isShared := style.FindForbiddenStudio(studio, cohort) == ""
	switch {
	case !isShared && (!isRequester || s.Sharing.GetForbidsPrivateRequests()):
		// Naming the studio would tell the cohort whom the owner shares with.
		return Decision{Refusal: "it does not share its style with this whole cohort"}
	case isRequester:
		return Decision{}
	}
	return Decision{IsApprovalPending: s.IsPending && style.GetRequiresApproval()}
}

// Config holds the dependencies of a Registry.
type Config struct {
	Home        string
	Credentials *pki.Credentials
	Client      *client.Client
	Logger      *slog.Logger
	// OnChange aborts, before it returns, all training and uploads that DecideMix now forbids.
	OnChange func()
	// BuildProfile returns a new profile with the studio's models, its key, and the revisions of all its styles.
	BuildProfile func() *apiv1.StudioProfile
}

// Registry holds the consent and the catalogue's texts. It is safe for concurrent use.
type Registry struct {
	config                         Config
	studio                         string
	consentTrigger, profileTrigger chan struct{}
	// published belongs to RunSynchronizationLoop. It is the profile last sent, or nil before the first synchronization.
	published *apiv1.StudioProfile
	// mutex orders the changes of state, of descriptions and of their files. Config.OnChange is called with it held.
	mutex        sync.Mutex
	state        atomic.Pointer[State]
	descriptions atomic.Pointer[descriptions]
}

func getPendingSharingPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), PendingSharingFile)
}

// Open reads the consent from the studio's home.
func Open(config Config) (*Registry, error) {
	registry := &Registry{
		config: config, studio: config.Credentials.GetIdentity().Name,
		consentTrigger: make(chan struct{}, 1), profileTrigger: make(chan struct{}, 1),
	}
	_, err := os.Stat(getPendingSharingPath(config.Home))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	registry.state.Store(&State{Sharing: registry.readSharing(), IsPending: err == nil, replaced: make(chan struct{})})
	return registry, registry.loadDescriptions()
}

func (r *Registry) readSharing() *apiv1.Sharing {
	if sharing := r.config.Credentials.GetProfile().Sharing; sharing != nil {
		return sharing
	}
	return &apiv1.Sharing{}
}

// StoreSharing stores an owner's decision in home, for the agent to send to the coordinator.
func StoreSharing(home string, credentials *pki.Credentials, sharing *apiv1.Sharing) error {
	if err := atomicfile.WriteFile(getPendingSharingPath(home), nil); err != nil {
		return err
	}
	return credentials.UpdateProfile(func(profile *pki.Profile) { profile.Sharing = sharing })
}

// GetState returns the current consent.
func (r *Registry) GetState() State { return *r.state.Load() }

// DecideMix applies the consent to a mix of which the studio is a member. It takes no lock.
func (r *Registry) DecideMix(spec *apiv1.MixSpec) Decision {
	return r.GetState().DecideMix(r.studio, spec)
}

// UpdateSharing applies update to a copy of the consent. Unless update fails, it stores and enforces the result, and has it
// sent to the coordinator.
func (r *Registry) UpdateSharing(update func(*apiv1.Sharing) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sharing := proto.CloneOf(r.readSharing())
	if err := update(sharing); err != nil {
		return err
	}
	return r.storeConsent(sharing)
}

// ReloadSharing adopts a consent that `studio join` has stored while the agent runs.
func (r *Registry) ReloadSharing() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stored := r.readSharing(); !proto.Equal(stored, r.GetState().Sharing) {
		return r.storeConsent(stored)
	}
	return nil
}

// storeConsent requires mutex.
func (r *Registry) storeConsent(sharing *apiv1.Sharing) error {
	if err := StoreSharing(r.config.Home, r.config.Credentials, sharing); err != nil {
		return err
	}
	r.applyConsent(State{Sharing: sharing, IsPending: true})
	r.RequestSynchronization()
	return nil
}

func (r *Registry) applyConsent(next State) {
	next.replaced = make(chan struct{})
	close(r.state.Swap(&next).replaced)
	r.config.OnChange()
}
