// Package consent holds what the studio's owner shares of each style, enforces it without the coordinator, and publishes it to
// the coordinator together with the studio's entry in the catalogue.
package consent

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/pki"
)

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
	// RequiresApproval is set if the studio takes part only with its owner's approval of this mix.
	RequiresApproval bool
	// IsPrivate is set if the studio is the requester, and may upload nothing that it has learned from its style.
	IsPrivate bool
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
		return Decision{IsPrivate: !isShared}
	}
	return Decision{RequiresApproval: style.GetRequiresApproval()}
}

// Config holds the dependencies of a Registry.
type Config struct {
	Home        string
	Credentials *pki.Credentials
	Client      *client.Client
	Logger      *slog.Logger
	// PrepareChange runs before next is stored. Its error prevents the change.
	PrepareChange func(previous, next State) error
	// OnChange aborts, before it returns, all training and uploads that DecideMix now forbids.
	OnChange func()
	// BuildProfile returns a new profile with the studio's models, its key, and the revisions of all its styles. It returns
	// nil while those are unknown, and the published profile then stays until RequestPublication.
	BuildProfile func() *apiv1.StudioProfile
}

// Registry holds the consent and the catalogue's texts. It is safe for concurrent use.
type Registry struct {
	config                         Config
	studio                         string
	consentTrigger, profileTrigger chan struct{}
	// published belongs to RunSynchronizationLoop. It is the profile last sent, or nil before the first synchronization.
	published *apiv1.StudioProfile
	// imageSizes belongs to RunSynchronizationLoop. It holds each style's last known image size, by name. hasFetchedImageSizes is
	// set once it includes those that earlier processes have published.
	imageSizes           map[string]uint32
	hasFetchedImageSizes bool
	// mutex orders the changes of state, of descriptions and of their files. Config's callbacks are called with it held.
	mutex        sync.Mutex
	state        atomic.Pointer[State]
	descriptions atomic.Pointer[descriptions]
	// sessionCount counts the calls of BeginSession. comparedSession is its value at the start of the latest successful comparison.
	sessionCount, comparedSession atomic.Uint64
	// openChanges requires mutex.
	openChanges map[*Change]bool
	// comparisonError is the result of the latest comparison.
	comparisonError atomic.Pointer[error]
}

// Open reads the consent from the studio's home.
func Open(config Config) (*Registry, error) {
	registry := &Registry{
		config: config, studio: config.Credentials.GetIdentity().Name, openChanges: map[*Change]bool{}, imageSizes: map[string]uint32{},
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

// GetState returns the current consent.
func (r *Registry) GetState() State { return *r.state.Load() }

// DecideMix applies the consent to a mix of which the studio is a member. It takes no lock.
func (r *Registry) DecideMix(spec *apiv1.MixSpec) Decision {
	return r.GetState().DecideMix(r.studio, spec)
}

// UpdateSharing applies update to a copy of the consent. Unless update fails, it stores and enforces the result, and has it
// sent to the coordinator. Whatever update widens counts as the owner's choice, and so do the lists of statedStyles.
func (r *Registry) UpdateSharing(update func(*apiv1.Sharing) error, statedStyles ...string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, err := r.updateSharing(update, choices{Lists: statedStyles})
	return err
}

// MakeStylePrivate is UpdateSharing with WithdrawStyle, for a style that is removed or replaced. It also deletes the description,
// which a later style of that name would publish.
func (r *Registry) MakeStylePrivate(style string) error {
	err := r.UpdateSharing(func(sharing *apiv1.Sharing) error {
		WithdrawStyle(sharing, style)
		return nil
	})
	if err != nil || r.descriptions.Load().Styles[style] == "" {
		return err
	}
	return r.updateDescriptions(&apiv1.StudioPolicy{StyleDescriptions: map[string]string{style: ""}})
}

// updateSharing returns the parts that update has widened. It requires mutex.
func (r *Registry) updateSharing(update func(*apiv1.Sharing) error, stated choices) (choices, error) {
	previous := r.readSharing()
	sharing := proto.CloneOf(previous)
	if err := update(sharing); err != nil {
		return choices{}, err
	}
	widened := findChoices(previous, sharing)
	return widened, r.storeConsent(sharing, stated.mergeChoices(widened))
}

// ReloadSharing adopts a consent that `studio join` has stored while the agent runs.
func (r *Registry) ReloadSharing() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reloadSharing()
}

// reloadSharing requires mutex.
func (r *Registry) reloadSharing() error {
	if stored := r.readSharing(); !proto.Equal(stored, r.GetState().Sharing) {
		return r.storeConsent(stored, choices{})
	}
	return nil
}

// storeConsent requires mutex.
func (r *Registry) storeConsent(sharing *apiv1.Sharing, added choices) error {
	next := State{Sharing: sharing, IsPending: true}
	err := r.config.PrepareChange(r.GetState(), next)
	if err == nil {
		err = storeSharing(r.config.Home, r.config.Credentials, sharing, added)
	}
	if err != nil {
		r.config.OnChange() // PrepareChange may have left mixes.
		return err
	}
	r.applyConsent(next)
	r.RequestSynchronization()
	return nil
}

func (r *Registry) applyConsent(next State) {
	next.replaced = make(chan struct{})
	close(r.state.Swap(&next).replaced)
	r.config.OnChange()
}
