package apiv1

import "slices"

// IsShared reports whether the consent for one style has a recipient.
func (x *Sharing) IsShared() bool { return x.GetIsSharedWithAll() || len(x.GetStudios()) > 0 }

// IsWiderThan reports whether the consent for one style allows something that other, the consent for another style, does not.
func (x *Sharing) IsWiderThan(other *Sharing) bool {
	isExcluded := func(studio string) bool { return !other.IsSharedWith(studio) }
	return (x.GetIsSharedWithAll() && !other.GetIsSharedWithAll()) || slices.ContainsFunc(x.GetStudios(), isExcluded) ||
		(x.IsShared() && (other.GetRequiresApproval() && !x.GetRequiresApproval() || other.GetTerms().IsStricterThan(x.GetTerms())))
}
