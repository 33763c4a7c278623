package policy

import (
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// ComputeRestrictionTag returns a text that changes with each restriction of an owner, also one that only another home has.
func (p *Policy) ComputeRestrictionTag() string {
	return fmt.Sprintf("%x-%x", p.SumRestrictionIDs(), p.FindLastMissingID())
}

// SumRestrictionIDs returns the sum of the random IDs of the owners' restrictions in this home.
func (p *Policy) SumRestrictionIDs() (idSum uint64) {
	for id, record := range p.Records {
		if record.GetKind() == policypb.Kind_KIND_RESTRICTION && record.GetAuthor() != "" {
			idSum += id
		}
	}
	return idSum
}

// FindLastMissingID returns the last ID of the commit point whose record the home lacks, or 0. That record may be a restriction.
func (p *Policy) FindLastMissingID() uint64 {
	for _, id := range slices.Backward(p.Point.GetLog().GetIds()) {
		if p.LacksRecord(id) {
			return id
		}
	}
	return unknownID
}
