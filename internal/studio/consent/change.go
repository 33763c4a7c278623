package consent

// This file orders the owner's choices and the changes of other homes, which have no common clock. A change that a comparison
// finds at the coordinator precedes the end of each call that is still open, so only the choices of those calls are later.

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ConfirmationTimeout is how long a decision that the agent already enforces waits for the coordinator. It covers an election.
const ConfirmationTimeout = 5 * time.Second

// Change is a stored change of the consent whose caller has not been answered yet.
type Change struct {
	registry *Registry
	choices  choices
	deadline time.Time
	// isUnordered is set if the change widens the consent of a home that knows no revision.
	isUnordered bool
}

// BeginChange is UpdateSharing for an owner who waits for the result. The caller must call EndChange before it answers.
func (r *Registry) BeginChange(update func(*apiv1.Sharing) error, statedStyles ...string) (*Change, error) {
	return r.beginChange(update, choices{Lists: statedStyles})
}

func (r *Registry) beginChange(update func(*apiv1.Sharing) error, stated choices) (*Change, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	widened, err := r.updateSharing(update, stated)
	if err != nil {
		return nil, err
	}
	change := &Change{
		registry: r, choices: stated.mergeChoices(widened), deadline: time.Now().Add(ConfirmationTimeout),
		isUnordered: !widened.isEmpty() && !HasRevision(r.config.Home),
	}
	r.openChanges[change] = true
	return change, nil
}

// isExpired covers a process that was stopped for longer than its caller waits.
func (c *Change) isExpired() bool { return !time.Now().Before(c.deadline) }

// WaitForConfirmation reports whether the coordinator has the change within ConfirmationTimeout. It fails for an unconfirmed
// change that the next comparison would discard even if the studio has no other home.
func (c *Change) WaitForConfirmation(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithDeadline(ctx, c.deadline)
	defer cancel()
	// After the deadline, the confirmed consent may lack the choices.
	isConfirmed := c.registry.WaitForConfirmation(ctx) && !c.isExpired()
	if !isConfirmed && c.isUnordered {
		return false, apiv1.NewInvalidRequest("any restriction is saved and in force, but the wider consent may be discarded: " +
			"this home has not read the coordinator's consent since its upgrade; repeat the change when the agent is connected")
	}
	return isConfirmed, nil
}

// EndChange makes the choices of c, if they are unconfirmed, count as earlier than any change of another home.
func (c *Change) EndChange() {
	c.registry.mutex.Lock()
	defer c.registry.mutex.Unlock()
	delete(c.registry.openChanges, c)
}

// getOpenChoices returns the choices that count as later than any consent of the coordinator. It requires mutex.
func (r *Registry) getOpenChoices() (open choices) {
	for change := range r.openChanges {
		if !change.isExpired() {
			open = open.mergeChoices(change.choices)
		}
	}
	return open
}
