package policy

import (
	"strconv"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// ComputeRestrictionTag returns a text that changes with each restriction of an owner.
func (p *Policy) ComputeRestrictionTag() string {
	var idSum uint64
	for id, record := range p.Records {
		if record.GetKind() == policypb.Kind_KIND_RESTRICTION && record.GetAuthor() != "" {
			idSum += id
		}
	}
	return strconv.FormatUint(idSum, 16)
}
