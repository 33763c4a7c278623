// Package deposits keeps the studio's deposits at the coordinator equal to what its styles and its owner's consent allow.
//
// It is level-triggered: buildPlan, a pure function, compares the coordinator's list with the policy, the bases and the needs of the
// live mixes. A crash, a restore and an expiry therefore take the normal path. No payload is stored: a deposit that the coordinator
// lacks is sealed again. Only styles that are shared with all have a common access key, the group key, and only until a requester's key ends.
// So a studio that has lost its permission has no key of a later deposit.
package deposits

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// slot identifies the deposits that supersede each other. Mix is 0 for a standing deposit.
type slot struct {
	Style string `json:"style"`
	Model string `json:"model"`
	Mix   uint64 `json:"mix,omitempty"`
}

func getSlot(deposit *apiv1.Deposit) slot {
	header := deposit.GetHeader()
	return slot{header.GetStyle(), header.GetModel(), header.GetMix()}
}

func (s slot) getStandingSlot() slot { return slot{Style: s.Style, Model: s.Model} }

func compareSlots(first, second slot) int {
	return cmp.Or(cmp.Compare(first.Mix, second.Mix), cmp.Compare(first.Style, second.Style), cmp.Compare(first.Model, second.Model))
}

// styleLibrary is the part of styles.Library that a plan reads. No method waits.
type styleLibrary interface {
	GetRevision(style string) uint64
	IsUnusable(style string) bool
	ClassifySources(style string, sources []*apiv1.PairSource) (isValid, isInvalid bool)
	IsDiscarded(modelName string, sources []*apiv1.PairSource) bool
}

// baseState describes a valid base of a model with deposits.
type baseState struct {
	sources []*apiv1.PairSource
}

// inputs is everything on which a plan depends.
type inputs struct {
	// policy is synchronized and confirmed, and listed was read under its commit point.
	policy   *policy.Policy
	isPaused bool
	styles   styleLibrary
	// rotationCount is the number of rotations of the studio's own keyring.
	rotationCount int
	// uncheckedStyles have a pair that cannot be checked, and their deposits have not been ended since.
	uncheckedStyles []string
	// bases is by standing slot.
	bases map[slot]baseState
	// expectedSlots holds the standing slots of the smaller models that mixes with the permitted studios have by default.
	expectedSlots []slot
	// listed holds the coordinator's deposits, oldest first, and keySets their keys by ID. headKeys holds the published keys
	// that a deposit lacks, by studio.
	listed   []*apiv1.Deposit
	keySets  map[string]*apiv1.DepositKeySet
	headKeys map[string][]byte
	records  map[slot]record
	// needs holds the mixes that lack a deposit or a key of the studio.
	needs []*apiv1.MixSpec
	// isBlocked marks, by number, those that also wait for an absent studio.
	isBlocked map[uint64]bool
	// depositsBySlot is buildPlan's index of listed.
	depositsBySlot map[slot][]*apiv1.Deposit
	// keyValidity caches sealing.IsValidHeadKey, which costs as much as wrapping a key.
	keyValidity map[string]bool
	// isDeferred marks the slots whose last attempt has failed.
	isDeferred map[slot]bool
	// grantables is by standing slot. isGranted marks, by number, the mixes that have had a grant since the listing.
	grantables map[slot]grantableDeposit
	isGranted  map[uint64]bool
}

// task is the upload of a deposit, or of its missing keys if deposit is set. With grants, it has only slot, which is that of the first, and isAwaited.
type task struct {
	slot    slot
	content policy.Upload
	deposit *apiv1.Deposit
	// headKeys holds the pinned key of each of content.Recipients.
	headKeys map[string][]byte
	// usesGroupKey is set for an upload that every studio may open. groupKey is nil if it needs a new one.
	usesGroupKey bool
	groupKey     []byte
	// rotationCount is that of the inputs under which groupKey was selected.
	rotationCount int
	// isAwaited is set if a mix that is not blocked waits for the task.
	isAwaited bool
	// grants has an entry for each mix that gets the style's grantableDeposit.
	grants []policy.Upload
}

// plan lists the next steps. Each of its fields waits for the earlier ones.
type plan struct {
	withdrawnStyles []string
	// firstKeys holds the keys to pin, by studio.
	firstKeys map[string][]byte
	tasks     []task
	// missingBases holds the standing slots whose one-time training must run. It equals awaitedBases unless that is empty,
	// so that no other style shares their precedence. A mix waits for each of those, also while its style awaits an import.
	missingBases, awaitedBases []slot
	// currentSlots holds the slots that lack nothing.
	currentSlots map[slot]bool
}

func buildPlan(in inputs) plan {
	result := plan{withdrawnStyles: in.listWithdrawnStyles(), firstKeys: map[string][]byte{}, currentSlots: map[slot]bool{}}
	if len(result.withdrawnStyles) > 0 || in.isPaused {
		return result
	}
	in.depositsBySlot = map[slot][]*apiv1.Deposit{}
	for _, deposit := range in.listed {
		in.depositsBySlot[getSlot(deposit)] = append(in.depositsBySlot[getSlot(deposit)], deposit)
	}
	needsBySlot := map[slot][]*apiv1.MixSpec{}
	for _, candidate := range slices.Concat(slices.Collect(maps.Keys(in.bases)), slices.Collect(maps.Keys(in.records)), in.expectedSlots) {
		if candidate.Mix == 0 && in.allowsStandingDeposit(candidate) {
			needsBySlot[candidate] = nil
		}
	}
	for _, spec := range in.needs {
		if needed, isAllowed := in.selectSlot(spec); isAllowed {
			needsBySlot[needed] = append(needsBySlot[needed], spec)
		}
	}
	for _, target := range slices.SortedFunc(maps.Keys(needsBySlot), compareSlots) {
		if needs := needsBySlot[target]; !in.isDeferred[target] && (target.Mix == 0 || !result.addGrant(in, target, needs[0])) {
			result.addSlot(in, target, needs)
		}
	}
	if len(result.awaitedBases) > 0 {
		result.missingBases = result.awaitedBases
	}
	slices.SortStableFunc(result.tasks, func(first, second task) int { return cmp.Compare(first.getRank(), second.getRank()) })
	return result
}

// getRank puts keys before the much larger deposits, and both before the work that no mix awaits.
func (t task) getRank() (rank int) {
	if t.deposit == nil && t.grants == nil {
		rank++
	}
	if !t.isAwaited {
		rank += 2
	}
	return rank
}

// findSources returns the sources of a deposit that this home has sealed, and otherwise nil.
func (in inputs) findSources(deposit *apiv1.Deposit) []*apiv1.PairSource {
	if stored := in.records[getSlot(deposit)]; bytes.Equal(stored.Digest, deposit.GetDigest()) {
		return stored.Sources
	}
	return nil
}

// listWithdrawnStyles finds the deposits that no committed restriction has ended, and that this home cannot show to be permitted and
// unchanged. A style with a missing pair may also have superseded and used deposits, which are not listed.
func (in inputs) listWithdrawnStyles() (withdrawn []string) {
	withdrawn = slices.DeleteFunc(slices.Clone(in.uncheckedStyles), func(style string) bool { return policy.IsPrivate(in.policy.Sharing, style) })
	for _, deposit := range in.listed {
		style, sources := deposit.GetHeader().GetStyle(), in.findSources(deposit)
		if sources == nil {
			sources = []*apiv1.PairSource{{Style: style, Revision: deposit.GetStyleRevision()}}
		}
		_, isInvalid := in.styles.ClassifySources(style, sources)
		isForbidden := deposit.GetHeader().GetMix() == 0 && in.policy.CheckStandingDeposit(style, sources) != nil
		if in.isPaused || isInvalid || isForbidden {
			withdrawn = append(withdrawn, style)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(withdrawn)))
}

func (in inputs) allowsStandingDeposit(standing slot) bool {
	return in.policy.CheckStandingDeposit(standing.Style, in.bases[standing].sources) == nil
}

// selectSlot returns the slot that serves a mix: the standing one if possible.
func (in inputs) selectSlot(spec *apiv1.MixSpec) (_ slot, isAllowed bool) {
	request, memberIndex := spec.GetRequest(), spec.FindMember(in.policy.Studio)
	perMix := slot{request.GetCohort()[memberIndex].GetStyle(), request.GetModel(), spec.GetNumber()}
	if _, err := in.policy.CheckUpload(policy.Upload{Style: perMix.Style, Mix: spec}); err != nil ||
		(memberIndex > 0 && in.policy.HasKeyChanged(spec.GetRequester(), in.policy.SelectHeadKey(spec))) {
		return slot{}, false
	}
	standing := perMix.getStandingSlot()
	exceedsBudget := func(deposit *apiv1.Deposit) bool { return deposit.GetSizeBytes() >= request.GetBudgetBytes() }
	if !in.allowsStandingDeposit(standing) || in.isDeferred[standing] || slices.ContainsFunc(in.depositsBySlot[standing], exceedsBudget) {
		return perMix, true
	}
	return standing, true
}

// addSlot adds the next step toward a deposit of the newest base in target, with all its keys. needs holds the mixes that wait for it.
func (p *plan) addSlot(in inputs, target slot, needs []*apiv1.MixSpec) {
	next := task{slot: target, content: policy.Upload{Style: target.Style}, rotationCount: in.rotationCount}
	next.isAwaited = slices.ContainsFunc(needs, func(spec *apiv1.MixSpec) bool { return !in.isBlocked[spec.GetNumber()] })
	if target.Mix != 0 {
		next.content.Mix = needs[0]
	}
	deposits, base := in.depositsBySlot[target], in.bases[target.getStandingSlot()]
	if len(deposits) > 0 {
		next.deposit = deposits[len(deposits)-1]
		next.content.Sources = in.findSources(next.deposit)
	}
	// Another training of the same revision, such as a successor's, needs no new deposit unless the deposit's training is discarded.
	hasRevision := next.content.Sources != nil && next.deposit.GetStyleRevision() == in.styles.GetRevision(target.Style) && !in.isDiscarded(next.deposit)
	switch {
	case base.sources != nil || hasRevision:
	case len(needs) > 0 && !in.styles.IsUnusable(target.Style):
		p.awaitedBases = append(p.awaitedBases, target.getStandingSlot())
	case in.styles.GetRevision(target.Style) != 0:
		p.missingBases = append(p.missingBases, target.getStandingSlot())
	}
	// The old deposit's keys come first, because a requester without one would wait for the upload.
	if p.addKeyTask(in, next, needs, len(deposits) > 1) {
		return
	}
	if base.sources == nil || slices.EqualFunc(base.sources, next.content.Sources, isEqualSource) || hasRevision {
		p.currentSlots[target] = hasRevision
		return
	}
	next.deposit, next.content.Sources = nil, base.sources
	if target.Mix == 0 && in.policy.Sharing.FindStyle(target.Style).GetIsSharedWithAll() {
		next.usesGroupKey, next.groupKey = true, in.findGroupKey()
	}
	if in.allowsUpload(next.content) {
		p.tasks = append(p.tasks, next)
	}
}

// findGroupKey returns the group key of a listed deposit that this home has sealed, or nil. It must have no holder whose key the
// coordinator has ended or the owner has replaced, and must not precede the removal of a home.
func (in inputs) findGroupKey() []byte {
	for _, deposit := range in.listed {
		if stored := in.records[getSlot(deposit)]; deposit.GetHeader().GetGroupKeyId() != 0 && in.findSources(deposit) != nil &&
			!deposit.GetIsGroupKeyRetired() && stored.ReplacedPinCount == in.policy.ReplacedPinCount && stored.RotationCount == in.rotationCount {
			return stored.Key
		}
	}
	return nil
}

// isDiscarded reports whether deposit has a training that the library has discarded, although its pairs may be current.
func (in inputs) isDiscarded(deposit *apiv1.Deposit) bool {
	return in.styles.IsDiscarded(deposit.GetHeader().GetModel(), in.findSources(deposit))
}

func isEqualSource(first, second *apiv1.PairSource) bool { return proto.Equal(first, second) }

func (in inputs) allowsUpload(content policy.Upload) bool {
	isValid, _ := in.styles.ClassifySources(content.Style, content.Sources)
	_, err := in.policy.CheckUpload(content)
	return isValid && err == nil
}

func (in inputs) isValidHeadKey(key []byte) bool {
	if _, isKnown := in.keyValidity[string(key)]; !isKnown {
		in.keyValidity[string(key)] = sealing.IsValidHeadKey(key)
	}
	return in.keyValidity[string(key)]
}

// addKeyTask reports whether next.deposit, if this home has sealed it, lacks a key or has yet to supersede a predecessor.
func (p *plan) addKeyTask(in inputs, next task, needs []*apiv1.MixSpec, hasPredecessor bool) (isIncomplete bool) {
	if next.content.Sources == nil {
		return false
	}
	keyIDs := map[string]uint64{}
	for _, listed := range in.keySets[string(next.deposit.GetKeySetID())].GetKeys() {
		keyIDs[listed.GetRequester()] = listed.GetHeadKeyId()
	}
	offered := map[string][]byte{}
	if next.slot.Mix == 0 {
		maps.Copy(offered, in.headKeys)
	}
	for _, spec := range needs {
		offered[spec.GetRequester()] = in.policy.SelectHeadKey(spec)
	}
	sharing := in.policy.Sharing.FindStyle(next.slot.Style)
	next.headKeys = map[string][]byte{}
	for requester, key := range offered {
		if requester == in.policy.Studio || !sharing.IsSharedWith(requester) || in.policy.HasKeyChanged(requester, key) ||
			keyIDs[requester] == apiv1.ComputeHeadKeyID(key) || !in.isValidHeadKey(key) {
			continue
		}
		if next.headKeys[requester] = key; len(in.policy.GetPinnedKey(requester)) == 0 {
			p.firstKeys[requester] = key
		}
	}
	next.content.Recipients = slices.Sorted(maps.Keys(next.headKeys))
	if isIncomplete = len(next.headKeys) > 0 || hasPredecessor; isIncomplete && in.allowsUpload(next.content) {
		p.tasks = append(p.tasks, next)
	}
	return isIncomplete
}
