package state

// A requester keeps the generators that it trains in a mix of deposits, which is their origin. Every deposit in the origin's version has
// shaped them. A narrower consent and a withdrawn pair each end a deposit, so the stored deposits decide whether reuse is allowed.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const (
	maxReusingMixCount = 64
	maxOriginCount     = 1024
)

// reuseMember is a partner in a mix's version.
type reuseMember struct {
	studio, style      string
	revision           uint64
	ancestryDigest     uint32
	isActive, hasTerms bool
	// isDepositStored is set while its deposit, and the key for the requester, exist. isStanding is set if that deposit serves any mix.
	isDepositStored, isStanding bool
	// digest is that of its deposit. If isNarrowed is set, the deposit serves only the mixes that have it.
	digest     string
	isNarrowed bool
}

// hasEnded reports whether the member no longer allows any use of what its deposit has shaped.
func (r reuseMember) hasEnded() bool { return !r.isActive || !r.isDepositStored }

// allowsReuse reports whether the generator of target, which is one of later, may be that of a mix with the partners in origin.
func allowsReuse(origin, later []reuseMember, target reuseMember) bool {
	hasSameRevision := func(member reuseMember) bool {
		return member.studio == target.studio && member.style == target.style && member.revision == target.revision &&
			member.ancestryDigest == target.ancestryDigest && member.revision != 0
	}
	return slices.ContainsFunc(origin, hasSameRevision) && allowsShapers(origin, later)
}

// allowsShapers reports whether a mix with the partners in later may use what the partners in origin have shaped.
func allowsShapers(origin, later []reuseMember) bool {
	return !slices.ContainsFunc(origin, func(shaper reuseMember) bool {
		isInLaterMix := slices.ContainsFunc(later, func(member reuseMember) bool {
			return member.studio == shaper.studio && member.style == shaper.style && member.isActive &&
				(!shaper.isNarrowed || member.digest == shaper.digest)
		})
		return shaper.hasEnded() || (!shaper.isStanding || shaper.hasTerms || shaper.isNarrowed) && !isInLaterMix
	})
}

func (mix *mixEntry) describePartners() (partners []reuseMember) {
	for index := 1; index < len(mix.studios); index++ {
		partners = append(partners, mix.describeReuseMember(index))
	}
	return partners
}

func (mix *mixEntry) describeReuseMember(index int) reuseMember {
	share, member := mix.Spec.Request.Cohort[index], mix.Status.Members[index]
	return reuseMember{
		studio: share.Studio, style: share.Style, revision: member.StyleRevision, ancestryDigest: member.AncestryDigest, isActive: member.IsActive(),
		hasTerms: mix.Spec.GetTerms(index) != nil, digest: string(mix.getMemberRecord(index).GetDepositDigest()),
	}
}

// readOrigin returns a mix of requester and the partners in its version. It returns nil unless the mix can be an origin.
func (m *Machine) readOrigin(store kv.Reader, requester string, number uint64) (*mixEntry, []reuseMember, error) {
	origin, requesterIndex, err := m.findMix(store, requester, number)
	if apiv1.FindRefusal(err) != nil {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	if state := origin.Status.State; requesterIndex != 0 || !origin.Spec.UsesDeposits() || origin.Status.Version == 0 || origin.Status.IsDeleted ||
		state == apiv1.MixState_MIX_STATE_FAILED || state == apiv1.MixState_MIX_STATE_CANCELLED {
		return nil, nil, nil
	}
	var shapers []reuseMember
	for index := 1; index < len(origin.studios); index++ {
		digest := origin.getMemberRecord(index).GetDepositDigest()
		if len(digest) == 0 { // The member was dropped before the commit.
			continue
		}
		deposits, err := origin.studios[index].readDeposits(store)
		if err != nil {
			return nil, nil, err
		}
		stored := findDeposit(deposits, digest)
		wrapped, err := origin.readDepositKey(store, index, stored.GetDeposit())
		if err != nil {
			return nil, nil, err
		}
		shaper := origin.describeReuseMember(index)
		shaper.isDepositStored, shaper.isStanding = stored != nil && wrapped != nil, stored.GetDeposit().GetHeader().GetMix() == 0
		shaper.isNarrowed = stored.GetIsNarrowed()
		// After a replacement, the version holds the ended one. A shorter list ends it for the cohorts that have a removed studio.
		if len(origin.Status.Members[index].ReplacedDeposits) > 0 || origin.studios[index].AreDepositsSuspended ||
			m.HasLevel5() && !origin.isSharedWithCohort(index) {
			shaper.isDepositStored = false
		}
		shapers = append(shapers, shaper)
	}
	return origin, shapers, nil
}

// findAllowedOrigin returns the origin_mix of a request that findDeliverableDeposit has accepted, or nil if mix may not reuse it.
func (m *Machine) findAllowedOrigin(store kv.Reader, mix *mixEntry, request *apiv1.GetDepositRequest) (*mixEntry, error) {
	if request.OriginMix == 0 || request.OriginMix == request.Mix {
		return nil, nil
	}
	origin, shapers, err := m.readOrigin(store, mix.Spec.GetRequester(), request.OriginMix)
	if origin == nil || origin.Spec.Request.Model != mix.Spec.Request.Model {
		return nil, err
	}
	if m.HasLevel5() && !request.CanDiscardGenerator { // Only the end of one of the mix's own deposits may then forbid the generator.
		for index := range shapers {
			shapers[index].isNarrowed = true
		}
	}
	if !allowsReuse(shapers, mix.describePartners(), mix.describeReuseMember(int(request.MemberIndex))) {
		return nil, nil
	}
	return origin, nil
}

// recordReuse shows the members of an origin, which need not be in mix, that what they have shaped is used again.
func (t *transaction) recordReuse(mix *mixEntry, request *apiv1.GetDepositRequest) {
	origin, err := t.findAllowedOrigin(t.batch, mix, request)
	if t.recordError(err); origin == nil || slices.Contains(mix.AllowedOrigins, request.OriginMix) {
		return
	}
	mix.AllowedOrigins = append(mix.AllowedOrigins, request.OriginMix)
	t.writeUsage(mix)
	listed := origin.Usage.ReusingMixes
	origin.Usage.ReusingMixes = append(slices.Clone(listed[max(0, len(listed)-maxReusingMixCount+1):]), request.Mix)
	origin.Usage.ReuseCount++
	t.writeUsage(origin)
}

// deleteRejectedReuses follows the completion of mix. A reuse is recorded when it is allowed, so that a crash hides none, but the
// requester's verification may then reject the generator.
func (t *transaction) deleteRejectedReuses(mix *mixEntry, reusedOrigins []uint64) {
	for _, number := range mix.AllowedOrigins {
		if slices.Contains(reusedOrigins, number) {
			continue
		}
		if origin, _, err := t.findMix(t.batch, mix.Spec.GetRequester(), number); err == nil {
			isRejected := func(reusing uint64) bool { return reusing == mix.Spec.Number }
			origin.Usage.ReusingMixes = slices.DeleteFunc(slices.Clone(origin.Usage.ReusingMixes), isRejected)
			origin.Usage.ReuseCount--
			t.writeUsage(origin)
		} else if apiv1.FindRefusal(err) == nil {
			t.recordError(err)
		}
	}
}

// ListEndedOrigins returns the value of CheckOriginsResponse.ended_mixes.
func (m *Machine) ListEndedOrigins(store kv.Reader, requester string, numbers []uint64) (ended []uint64, err error) {
	if len(numbers) > maxOriginCount {
		return nil, apiv1.NewInvalidRequest("the request has %d mixes, expected at most %d", len(numbers), maxOriginCount)
	}
	for _, number := range numbers {
		origin, shapers, err := m.readOrigin(store, requester, number)
		if err != nil {
			return nil, err
		}
		if origin == nil || slices.ContainsFunc(shapers, func(shaper reuseMember) bool { return shaper.hasEnded() || shaper.isNarrowed }) {
			ended = append(ended, number)
		}
	}
	return ended, nil
}
