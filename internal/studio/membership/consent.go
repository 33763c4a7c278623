package membership

import apiv1 "github.com/sketchmix/sketchmix/api/v1"

// Consent holds every restriction of one style that a moved pair must not escape. The zero value is private.
type Consent struct {
	Sharing           *apiv1.Sharing
	ForbidsOfflineUse bool
}

// IsShared reports whether any studio may use the style.
func (c Consent) IsShared() bool { return c.Sharing.IsShared() }

// IsWiderThan reports whether c allows something that other does not. A style that requires approval has no offline use.
func (c Consent) IsWiderThan(other Consent) bool {
	allowsOfflineUse := c.IsShared() && !c.ForbidsOfflineUse && !c.Sharing.GetRequiresApproval()
	return c.Sharing.IsWiderThan(other.Sharing) || (allowsOfflineUse && other.ForbidsOfflineUse)
}

// IsRestricted reports whether another style could be shared more widely than one with c, and so hold copies of its sketches.
func (c Consent) IsRestricted() bool {
	return Consent{Sharing: &apiv1.Sharing{IsSharedWithAll: true}}.IsWiderThan(c)
}
