package pki

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
)

const (
	// PinFile holds the pinned generation in an identity directory. No backup may include it, so that a restored home abstains.
	PinFile          = "generation.json"
	pinFormatVersion = 1
)

// ErrOutdatedNode reports a node that announces a generation below the pinned one.
var ErrOutdatedNode = errors.New("the node lacks the cluster's latest recovery or growth")

type pinRecord struct {
	FormatVersion int    `json:"format_version"`
	Proof         []byte `json:"proof,omitempty"`
	IsWitness     bool   `json:"is_witness,omitempty"`
}

// pin is the highest generation that a node has announced to a studio or an administrator.
type pin struct {
	signedAnnouncement
	// isWitness reports that a serving cluster has recorded this pin or an earlier one of the same home. Until then, the pin may
	// come from a retired node, while an earlier home of the studio counts as having a later one.
	isWitness bool
}

type pinState struct {
	// mutex guards current and isLoaded, and is never held while the home's lock is taken.
	mutex    sync.Mutex
	current  pin
	isLoaded bool
	// alertCount counts the handshakes with nodes that wait or are outdated.
	alertCount atomic.Uint64
}

// mergePin keeps the higher generation. That of a revoked signer yields to any other, because a stolen node can announce anything.
func (c *Credentials) mergePin(held, other pin) pin {
	list := c.GetRevocationList()
	if list.CheckIdentity(other.signer) != nil {
		held, other = other, held
	}
	isHeldRevoked := list.CheckIdentity(held.signer) != nil
	if !isHeldRevoked && !held.Generation.IsBefore(other.Generation) {
		held, other = other, held
	}
	// A restore starts the generations again.
	other.isWitness = other.isWitness ||
		held.isWitness && (!other.Generation.IsBefore(held.Generation) || held.signer.Generation < list.RestoreSequence)
	return other
}

// readPin reports false for a file that is absent, damaged or of a replaced authority. The home then pins anew.
func (c *Credentials) readPin(path string) (stored pin, isValid bool) {
	var record pinRecord
	err := jsonfile.ReadFile(path, pinFormatVersion, &record)
	if err == nil {
		stored.signedAnnouncement, err = c.decodeProof(record.Proof)
	}
	stored.isWitness = err == nil && record.IsWitness
	return stored, err == nil
}

// updatePin merges the home's pin and additions into that of the process, and stores the result if it differs. The result takes
// effect even if it cannot be stored.
func (c *Credentials) updatePin(additions ...pin) (merged pin, err error) {
	home := c.GetHome()
	path := filepath.Join(GetIdentityDirectory(home), PinFile)
	mergeStoredPin := func() (isStored bool) {
		var stored pin
		var hasFile bool
		if home != "" {
			stored, hasFile = c.readPin(path)
		}
		c.pins.mutex.Lock()
		defer c.pins.mutex.Unlock()
		if merged = c.pins.current; hasFile && c.pins.isLoaded {
			merged = c.mergePin(stored, merged)
		} else if hasFile {
			merged = stored
		}
		for _, addition := range additions {
			merged = c.mergePin(merged, addition)
		}
		c.pins.current, c.pins.isLoaded = merged, true
		return home == "" || bytes.Equal(merged.proof, stored.proof) && merged.isWitness == stored.isWitness
	}
	if mergeStoredPin() {
		return merged, nil
	}
	err = c.RunWithHomeLock(func() error {
		if mergeStoredPin() {
			return nil
		}
		return jsonfile.WriteFile(path, pinRecord{FormatVersion: pinFormatVersion, Proof: merged.proof, IsWitness: merged.isWitness})
	})
	return merged, err
}

// GetPin returns the pinned generation, and whether the home may testify. An error says that it is not durable.
func (c *Credentials) GetPin() (pinned *apiv1.Pin, isWitness bool, err error) {
	current, err := c.updatePin()
	pinned = &apiv1.Pin{Epoch: current.Generation.Epoch, PromotionCount: current.Generation.PromotionCount, Proof: current.proof}
	return pinned, current.isWitness, err
}

// MarkAsWitness records that a serving cluster counts the home's pin.
func (c *Credentials) MarkAsWitness() error {
	_, err := c.updatePin(pin{isWitness: true})
	return err
}

// CountPinAlerts returns the number of handshakes with nodes that should be presented the pin.
func (c *Credentials) CountPinAlerts() uint64 { return c.pins.alertCount.Load() }

// pinNode refuses a revoked node, and pins the generation of any other. It returns the node's announcement and the pin.
func (c *Credentials) pinNode(state tls.ConnectionState) (announced signedAnnouncement, current pin, err error) {
	if err = c.checkPeerRevocation(state); err != nil || c.issuer != nil { // A node learns generations from its peers' logs.
		return announced, current, err
	}
	if announced, err = c.findAnnouncement(state.PeerCertificates); err == nil {
		current, _ = c.updatePin(pin{signedAnnouncement: announced}) // GetPin reports a home that is not writable.
	}
	return announced, current, err
}

// checkAnyNode accepts an outdated node, in order to inspect, fence or recover it.
func (c *Credentials) checkAnyNode(state tls.ConnectionState) error {
	_, _, err := c.pinNode(state)
	return err
}

func (c *Credentials) checkCurrentNode(state tls.ConnectionState) error {
	announced, current, err := c.pinNode(state)
	isOutdated := announced.Generation.IsBefore(current.Generation)
	if isOutdated || announced.IsWaiting {
		c.pins.alertCount.Add(1)
	}
	if isOutdated {
		return fmt.Errorf("%w: it has generation %s, and this home has seen %s", ErrOutdatedNode, announced.Generation, current.Generation)
	}
	return err
}
