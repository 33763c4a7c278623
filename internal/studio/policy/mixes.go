package policy

import (
	"cmp"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

const (
	// reasonNotShared names no studio, which would tell the cohort whom the owner shares with.
	reasonNotShared     = "it does not share its style with every studio in this mix"
	reasonStricterTerms = "its style has stricter terms than this mix; request the mix again"
	// conflictingPin equals no public key.
	conflictingPin = "\x00"
)

// mixDecision accumulates the policypb.MixDecision values of one mix.
type mixDecision struct {
	departure               string
	isApproved, predatesPin bool
}

func (p *Policy) applyMixDecision(decision *policypb.MixDecision) {
	key := string(decision.GetGenesisHash())
	previous := p.mixes[key]
	p.mixes[key] = mixDecision{
		departure:  cmp.Or(previous.departure, decision.GetDeparture()),
		isApproved: previous.isApproved || decision.GetIsApproved(), predatesPin: previous.predatesPin || decision.GetPredatesPin(),
	}
}

// applyPin trusts neither of two keys that different homes have pinned, because either may be the replaced one.
func (p *Policy) applyPin(pin *policypb.KeyPin) {
	if pin.GetIsEndorsed() && p.HasKeyChanged(pin.GetStudio(), pin.GetKey()) && p.HasKeyChanged(pin.GetStudio(), pin.GetPreviousKey()) {
		return // Another home has followed the studio's keys further.
	}
	if delete(p.lastEarlierMixes, pin.GetStudio()); pin.GetLastEarlierMix() != 0 {
		p.lastEarlierMixes[pin.GetStudio()] = pin.GetLastEarlierMix()
	}
	if p.HasKeyChanged(pin.GetStudio(), pin.GetKey()) {
		p.ReplacedPinCount++
	}
	switch p.pins[pin.GetStudio()] {
	case "", string(pin.GetKey()), string(pin.GetPreviousKey()):
		p.pins[pin.GetStudio()] = string(pin.GetKey())
	default:
		p.pins[pin.GetStudio()] = conflictingPin
	}
}

// GetPinnedKey returns the pin of studio, which is empty if it has none.
func (p *Policy) GetPinnedKey(studio string) []byte { return []byte(p.pins[studio]) }

// GetLastEarlierMixes returns each KeyPin.last_earlier_mix that is not 0, by studio. The caller must not modify it.
func (p *Policy) GetLastEarlierMixes() map[string]uint64 { return p.lastEarlierMixes }

// SelectHeadKey returns the key to which a mix's heads are sealed: its own, unless the requester has replaced that with the pinned one since.
func (p *Policy) SelectHeadKey(spec *apiv1.MixSpec) []byte {
	if last, exists := p.lastEarlierMixes[spec.GetRequester()]; exists && spec.IsSealed() && spec.GetNumber() <= last {
		return p.GetPinnedKey(spec.GetRequester())
	}
	return spec.GetRequest().GetHeadKey()
}

// HasKeyChanged reports whether studio has a pinned key other than key. That includes an empty key, with which a coordinator
// could otherwise obtain an unsealed head.
func (p *Policy) HasKeyChanged(studio string, key []byte) bool {
	return p.pins[studio] != "" && p.pins[studio] != string(key)
}

// AcceptsUnsealedMix reports whether the owner has approved the mix, or it was live before its requester's first key was pinned.
func (p *Policy) AcceptsUnsealedMix(spec *apiv1.MixSpec) bool {
	recorded := p.mixes[string(spec.GetGenesisHash())]
	return recorded.isApproved || recorded.predatesPin
}

// IsMixApproved reports whether the owner has approved the mix. The agent repeats that approval whenever the coordinator needs one.
func (p *Policy) IsMixApproved(spec *apiv1.MixSpec) bool {
	return p.mixes[string(spec.GetGenesisHash())].isApproved
}

// Decision is the studio's part in one mix. The zero value allows it.
type Decision struct {
	// Refusal, if set, is why the studio leaves the mix. The coordinator and the cohort read it.
	Refusal string
	// IsApprovalPending is set while the mix waits for the owner's approval.
	IsApprovalPending bool
	// IsPrivate is set if the studio is the requester, and may upload nothing that it has learned from its style.
	IsPrivate bool
}

// DecideMix applies the policy to a mix of which the studio is a member. ownStyles are those of the studio's own request, of which
// spec names only the first.
func (p *Policy) DecideMix(spec *apiv1.MixSpec, ownStyles ...*apiv1.StudioWeight) Decision {
	return p.DecideMixUnder(p.Sharing, spec, ownStyles...)
}

// DecideMixUnder is DecideMix with sharing instead of the present consent.
func (p *Policy) DecideMixUnder(sharing *apiv1.Sharing, spec *apiv1.MixSpec, ownStyles ...*apiv1.StudioWeight) Decision {
	recorded := p.mixes[string(spec.GetGenesisHash())]
	cohort, isRequester := spec.GetRequest().GetCohort(), spec.GetRequester() == p.Studio
	style := sharing.FindStyle(cohort[spec.FindMember(p.Studio)].GetStyle())
	isShared := style.FindForbiddenStudio(p.Studio, cohort) == ""
	hasUnsharedStyle := !isShared || slices.ContainsFunc(ownStyles, func(own *apiv1.StudioWeight) bool {
		return sharing.FindStyle(own.GetStyle()).FindForbiddenStudio(p.Studio, cohort) != ""
	})
	switch {
	case recorded.departure != "":
		return Decision{Refusal: recorded.departure}
	case hasUnsharedStyle && (!isRequester || sharing.GetForbidsPrivateRequests()):
		return Decision{Refusal: reasonNotShared}
	case spec.LacksTerms(spec.FindMember(p.Studio), style.GetTerms()):
		return Decision{Refusal: reasonStricterTerms}
	}
	return Decision{IsApprovalPending: !isRequester && style.GetRequiresApproval() && !recorded.isApproved, IsPrivate: !isShared}
}

// LiveMix is an unfinished mix of which the studio is an active member.
type LiveMix struct {
	Spec              *apiv1.MixSpec
	OwnStyles         []*apiv1.StudioWeight
	HasDeliveredDelta bool
}

// ListMixEffects returns what restriction means for mixes. The studio leaves permanently those that it forbids. A new need for
// approval exempts those that already have a delta of the studio.
func (p *Policy) ListMixEffects(restriction *policypb.Record, mixes []LiveMix) (effects []*policypb.MixDecision) {
	next := ApplySharing(p.Sharing, restriction)
	for _, mix := range mixes {
		after := p.DecideMixUnder(next, mix.Spec, mix.OwnStyles...)
		isExempt := after.IsApprovalPending && p.DecideMix(mix.Spec) == Decision{} && mix.HasDeliveredDelta
		if isExempt || after.Refusal != "" {
			effects = append(effects, &policypb.MixDecision{GenesisHash: mix.Spec.GetGenesisHash(), Departure: after.Refusal, IsApproved: isExempt})
		}
	}
	return effects
}
