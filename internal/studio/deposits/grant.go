package deposits

// A style without a standing deposit needs the agent for each mix, but no upload: from feature level 5, the agent grants its latest deposit
// for one mix to the later ones. It does not store that deposit's key for this, so a restart costs one upload.

import (
	"context"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// grantableDeposit is the latest deposit of a style and a model that this process has uploaded for one mix.
type grantableDeposit struct {
	record
	// budgetBytes is that of the mix, for which it was encoded.
	budgetBytes uint32
}

// findGrantable returns the record of a deposit that an upload for spec would repeat, apart from its random values. A refresh gets only
// one of the present revision, because in.bases may precede the update for which it has waited, and only an upload reads the base again.
func (in inputs) findGrantable(standing slot, spec *apiv1.MixSpec) (_ record, exists bool) {
	held, exists := in.grantables[standing]
	if exists && spec.GetRequest().GetIsRefresh() && held.Sources[0].GetRevision() != in.styles.GetRevision(standing.Style) {
		return record{}, false
	}
	return held.record, exists && held.budgetBytes == spec.GetRequest().GetBudgetBytes() && held.RotationCount == in.rotationCount &&
		held.ReplacedPinCount == in.policy.ReplacedPinCount && slices.EqualFunc(held.Sources, in.bases[standing].sources, isEqualSource)
}

// addGrant reports whether the mix needs no deposit of its own. It adds the mix to the task of its style, unless that is full.
func (p *plan) addGrant(in inputs, target slot, spec *apiv1.MixSpec) (isGrantable bool) {
	standing := target.getStandingSlot()
	held, exists := in.findGrantable(standing, spec)
	if !exists || in.isGranted[target.Mix] {
		return exists
	}
	index := slices.IndexFunc(p.tasks, func(other task) bool { return other.grants != nil && other.slot.getStandingSlot() == standing })
	isAwaited := !in.isBlocked[target.Mix]
	if index >= 0 && len(p.tasks[index].grants) == apiv1.MaxGrantedMixCount {
		if !isAwaited || p.tasks[index].isAwaited {
			return true
		}
		p.tasks, index = slices.Delete(p.tasks, index, index+1), -1 // A mix that can proceed precedes the blocked ones.
	}
	content, key := policy.Upload{Style: target.Style, Mix: spec, Sources: held.Sources}, in.policy.SelectHeadKey(spec)
	if requester := spec.GetRequester(); requester != in.policy.Studio {
		if content.Recipients = []string{requester}; !in.isValidHeadKey(key) {
			return true
		} else if len(in.policy.GetPinnedKey(requester)) == 0 {
			p.firstKeys[requester] = key
		}
	}
	if !in.allowsUpload(content) {
		return true
	}
	if index < 0 {
		index, p.tasks = len(p.tasks), append(p.tasks, task{slot: target})
	}
	p.tasks[index].grants, p.tasks[index].isAwaited = append(p.tasks[index].grants, content), p.tasks[index].isAwaited || isAwaited
	return true
}

func (p *Publisher) grantDeposit(ctx context.Context, current *policy.Policy, next task) error {
	standing := next.slot.getStandingSlot()
	held := p.grantables[standing]
	var requesters []string
	for _, content := range next.grants {
		requesters = append(requesters, content.Recipients...)
	}
	keys, err := wrapKeys(current, held.Key, slices.Compact(slices.Sorted(slices.Values(requesters))))
	if err == nil {
		err = p.config.Mixes.GrantDeposit(ctx, next.grants, current.Point.GetToken(), held.Digest, keys)
	}
	if apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED {
		delete(p.grantables, standing)
		p.listing = nil
		return nil
	} else if err != nil {
		return err
	}
	for _, content := range next.grants {
		p.listing.isGranted[content.Mix.GetNumber()] = true
	}
	return nil
}
