package checker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// mixChecker checks the events of one mix.
type mixChecker struct {
	index       *historyIndex
	toleranceNs int64
	number      uint64
	result      Result
	// events and every other list of events are in time order.
	events, statuses []*event
	spec             *apiv1.MixSpec
	model            *event
	// observations holds the version and checkpoint events by version number.
	observations map[uint32][]*event
	uploads      []*upload
	uploadsByKey map[uploadKey]*upload
	// firstDroppedVersions holds, for each member that a status shows as dropped, the earliest version whose round can
	// have closed after the drop.
	firstDroppedVersions map[int]uint32
	// firstPrivateStatus shows the requester as private, or is nil. firstPrivateVersion is then like firstDroppedVersions.
	firstPrivateStatus  *event
	firstPrivateVersion uint32
}

// checkMix accepts the arithmetic of either level for a whole mix if only agents that do not know levels recorded it.
func (c Checker) checkMix(ctx context.Context, index *historyIndex, number uint64) (*Result, error) {
	result, err := c.checkMixAtLevel(ctx, index, number, 0)
	if err != nil || result.ViolationCount == 0 {
		return result, err
	}
	if other, err := c.checkMixAtLevel(ctx, index, number, 2); err != nil || other.ViolationCount < result.ViolationCount {
		return other, err
	}
	return result, nil
}

// completeOldRecords supplies what format version 1 omits: the feature level, which is assumedLevel unless a newer agent
// has recorded it, and the norm limits that a newer agent has recorded.
func (m *mixChecker) completeOldRecords(assumedLevel uint32) {
	level, normLimits := assumedLevel, map[uint32]uint64{}
	for _, current := range m.events {
		switch {
		case m.isOldRecord(current):
		case current.Spec != nil:
			level = current.Spec.GetFeatureLevel()
		case current.Receipt != nil:
			normLimits[current.Receipt.GetVersion()] = current.Receipt.GetNormLimit()
			if current.Receipt.GetNormLimit() == unrecordedNormLimit {
				m.reportViolation(RuleWrongWeights, []*event{current}, "the norm_limit of version %d is %d, which is above every norm",
					current.Receipt.GetVersion(), current.Receipt.GetNormLimit())
			}
		}
	}
	for _, current := range m.events {
		switch limit, isRecorded := normLimits[current.Receipt.GetVersion()]; {
		case !m.isOldRecord(current):
		case current.Spec != nil:
			current.Spec.FeatureLevel = level
		case current.Receipt != nil && isRecorded:
			current.Receipt.NormLimit = limit
		case current.Receipt != nil:
			current.Receipt.NormLimit = unrecordedNormLimit
		}
	}
}

// completeOldSpecs calls copyFields for each request of a format version below formatVersion, with the first request of a newer agent.
// The specs of newer agents stay as they are, so that a difference between them remains a fork.
func (m *mixChecker) completeOldSpecs(formatVersion int, copyFields func(older, newer *apiv1.MixRequest)) {
	isNewer := func(current *event) bool { return m.index.formatVersions[current.Source] >= formatVersion }
	index := slices.IndexFunc(m.events, func(current *event) bool { return current.Spec != nil && isNewer(current) })
	for _, current := range m.events {
		if request := current.Spec.GetRequest(); index >= 0 && request != nil && !isNewer(current) {
			copyFields(request, m.events[index].Spec.GetRequest())
		}
	}
}

func copyLevel3Fields(older, newer *apiv1.MixRequest) {
	if len(older.SealedOwnStyles) == 0 {
		older.SealedOwnStyles, older.DesignerId, older.IsRefresh = newer.GetSealedOwnStyles(), newer.GetDesignerId(), newer.GetIsRefresh()
	}
}

func copyLevel4Fields(older, newer *apiv1.MixRequest) {
	older.RefreshedMix, older.AllowsPrivateRequester = newer.GetRefreshedMix(), newer.GetAllowsPrivateRequester()
}

func (m *mixChecker) isOldRecord(current *event) bool {
	return m.index.formatVersions[current.Source] == 1
}

func (c Checker) checkMixAtLevel(ctx context.Context, index *historyIndex, number uint64, assumedLevel uint32) (*Result, error) {
	mix := &mixChecker{
		index: index, toleranceNs: c.ClockTolerance.Nanoseconds(), number: number,
		result:       Result{AcceptedBytesByStudio: map[string]int64{}},
		observations: map[uint32][]*event{}, uploadsByKey: map[uploadKey]*upload{}, firstDroppedVersions: map[int]uint32{},
	}
	if err := mix.loadEvents(ctx); err != nil {
		return nil, err
	}
	mix.completeOldRecords(assumedLevel)
	mix.completeOldSpecs(3, copyLevel3Fields)
	mix.completeOldSpecs(4, copyLevel4Fields)
	if mix.checkSpec() {
		mix.findDrops()
		mix.findPrivateRequester()
		mix.checkStatuses()
		mix.checkDrops()
		mix.checkDeliveries()
		mix.checkUnknownReports()
		if err := mix.checkVersions(ctx); err != nil {
			return nil, err
		}
		mix.checkUploads()
		mix.checkPrivateRequester()
		mix.checkDepositDeliveries()
	}
	return &mix.result, nil
}

func (m *mixChecker) loadEvents(ctx context.Context) error {
	for _, location := range m.index.linesByMix[m.number] {
		parsed, err := m.index.readEvent(location)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("line %d: %w", location.Number, err)
		}
		m.events = append(m.events, parsed)
	}
	slices.SortStableFunc(m.events, func(a, b *event) int { return cmp.Compare(a.TimeNs, b.TimeNs) })
	for _, current := range m.events {
		switch current.Kind {
		case history.KindStatus:
			m.statuses = append(m.statuses, current)
		case history.KindVersion, history.KindCheckpoint:
			m.observations[current.Receipt.GetVersion()] = append(m.observations[current.Receipt.GetVersion()], current)
		case history.KindUploadStart, history.KindUploadSent, history.KindUploadResult:
			m.addUploadEvent(current)
		}
	}
	return nil
}

func (m *mixChecker) reportViolation(rule Rule, events []*event, format string, arguments ...any) {
	if m.result.ViolationCount++; m.result.ViolationCount > maxViolationsPerMix {
		return
	}
	violation := Violation{Rule: rule, Mix: m.number, Message: fmt.Sprintf(format, arguments...)}
	for _, offending := range events {
		violation.Events = append(violation.Events, m.index.quoteEvent(offending))
	}
	m.result.Violations = append(m.result.Violations, violation)
}

// isBefore reports whether earlier certainly happened before timeNs on the clock of source.
func (m *mixChecker) isBefore(earlier *event, source string, timeNs int64) bool {
	if earlier.Source == source {
		return earlier.TimeNs < timeNs
	}
	return earlier.TimeNs+m.toleranceNs < timeNs
}

// mayPrecedeRecording reports whether the mix can have had version before the history of studio begins, so that the studio's
// download of that version, and its upload on that base, need not be recorded. It is false for a studio without a history.
func (m *mixChecker) mayPrecedeRecording(studio string, version uint32) bool {
	startTimeNs, isRecorded := m.index.startTimesNs[studio]
	createdUnixMs := m.spec.GetCreatedUnixMs()
	if !isRecorded || createdUnixMs == 0 || time.UnixMilli(createdUnixMs).UnixNano() >= startTimeNs+m.toleranceNs {
		return false
	}
	return !slices.ContainsFunc(m.statuses, func(read *event) bool {
		return read.Status.GetVersion() < version && (read.Studio == studio || read.RequestTimeNs > startTimeNs+m.toleranceNs)
	})
}

// isFromCoordinator reports whether the coordinator, by this event, gave out data of the mix or accepted a delta.
func (e *event) isFromCoordinator() bool {
	return e.Kind != history.KindUploadStart && e.Kind != history.KindUploadSent && e.Kind != history.KindUnknownMix &&
		e.Refusal == nil
}

// checkSpec finds the spec and the model, and reports whether the other checks can run.
func (m *mixChecker) checkSpec() bool {
	specIndex := slices.IndexFunc(m.statuses, func(status *event) bool { return status.Spec != nil })
	if specIndex < 0 {
		if i := slices.IndexFunc(m.events, (*event).isFromCoordinator); i >= 0 {
			m.reportViolation(RuleMissingRecord, m.events[i:i+1], "no studio recorded the spec of the mix")
		}
		return false
	}
	first := m.statuses[specIndex]
	m.spec = first.Spec
	for _, current := range m.events {
		if current.Spec != nil && !proto.Equal(current.Spec, m.spec) {
			m.reportViolation(RuleFork, []*event{first, current}, "studios %s and %s received different specs",
				first.Studio, current.Studio)
		}
		if current.Kind != history.KindUploadResult && current.isFromCoordinator() && m.spec.FindMember(current.Studio) < 0 {
			m.reportViolation(RuleDisclosure, []*event{current}, "studio %s is outside the cohort and received a %s",
				current.Studio, current.Kind)
		}
	}
	if budgetBytes := m.spec.GetRequest().GetBudgetBytes(); budgetBytes > apiv1.MaxBudgetBytes {
		m.reportViolation(RuleOverBudget, []*event{first}, "budget_bytes is %d, above %d", budgetBytes, apiv1.MaxBudgetBytes)
	}
	name := m.spec.GetRequest().GetModel()
	models := m.index.models[name]
	switch {
	case len(models) > 1:
		m.reportViolation(RuleFork, models[:2], "studios received different contents of model %q", name)
	case len(models) == 0 && len(m.observations) > 0:
		m.reportViolation(RuleMissingRecord, []*event{first}, "no studio recorded model %q", name)
	case len(models) == 0:
		return true
	case !isManifestUsable(models[0].Manifest):
		m.reportViolation(RuleWrongWeights, models, "model %q has no phase, an empty phase, or more than %d weights",
			name, maxWeightCount)
	default:
		m.model = models[0]
		if expected := hashGenesis(m.spec, hashModel(m.model)); string(m.spec.GetGenesisHash()) != expected {
			m.reportViolation(RuleBrokenChain, []*event{first, m.model}, "the genesis hash is %x, expected %x",
				m.spec.GetGenesisHash(), expected)
		}
		if m.spec.IsSealed() {
			resolved := *m.model
			resolved.Manifest = resolveSealedPlan(resolved.Manifest, m.spec.GetRequest().GetRoundCount())
			if m.model = &resolved; m.spec.UsesDeposits() {
				resolved.Manifest.Phases = resolved.Manifest.Phases[:1]
			}
		}
		return true
	}
	return false
}

func (m *mixChecker) getCohort() []*apiv1.Share { return m.spec.GetRequest().GetCohort() }

func (m *mixChecker) getBudgetBytes() int { return int(m.spec.GetRequest().GetBudgetBytes()) }

func (m *mixChecker) findDrops() {
	lastActiveVersions := map[int]uint32{}
	for _, current := range m.statuses {
		for i, member := range current.Status.GetMembers() {
			if member.IsActive() {
				lastActiveVersions[i] = max(lastActiveVersions[i], current.Status.GetVersion())
			} else {
				m.firstDroppedVersions[i] = 0
			}
		}
	}
	for i := range m.firstDroppedVersions {
		m.firstDroppedVersions[i] = lastActiveVersions[i] + 1
	}
}

// mayBeDropped reports whether a member can have been dropped before the round that creates version closed.
func (m *mixChecker) mayBeDropped(memberIndex int, version uint32) bool {
	first, isDropped := m.firstDroppedVersions[memberIndex]
	return isDropped && version >= first
}

func (m *mixChecker) isEverDropped(memberIndex int) bool {
	_, isDropped := m.firstDroppedVersions[memberIndex]
	return isDropped
}

// mayLackRow reports whether a member's row can have been deleted before observed. Leaving the consortium drops the member from a
// live mix, but changes no status of an ended one. From feature level 3 and history format 3, observed names such a member.
func (m *mixChecker) mayLackRow(memberIndex int, observed *event) bool {
	if m.isEverDropped(memberIndex) {
		return true
	}
	isErasureRecorded := m.spec.GetFeatureLevel() >= 3 && m.index.formatVersions[observed.Source] >= 3
	if isErasureRecorded && !slices.Contains(observed.ErasedMembers, uint32(memberIndex)) {
		return false
	}
	return slices.ContainsFunc(m.statuses, func(current *event) bool {
		return current.Status.GetState().IsFinal() && !m.isBefore(observed, current.Source, current.TimeNs)
	})
}

// findMinQuorum returns the smallest quorum that the cohort allows for the round that creates version.
func (m *mixChecker) findMinQuorum(version uint32) int {
	activeCount := 0
	for i := range m.getCohort() {
		if !m.mayBeDropped(i, version) && !m.mayBePrivate(i, version) {
			activeCount++
		}
	}
	return m.computeQuorum(version, activeCount)
}

func (m *mixChecker) computeQuorum(version uint32, activeCount int) int {
	if m.model != nil && m.isCatchUp(version) {
		return 1
	}
	if m.spec.UsesDeposits() {
		return activeCount
	}
	if m.mayBePrivate(0, version) {
		return activeCount/2 + 1
	}
	return max(apiv1.MinCohortSize, activeCount/2+1)
}

// isCatchUp reports whether a catch-up round creates version.
func (m *mixChecker) isCatchUp(version uint32) bool {
	return version > countPlannedRounds(m.model.Manifest) || m.spec.IsSealed() && isPerMemberVersion(m.model.Manifest, version)
}

// findReceipt returns the first event with the receipt of version, or nil.
func (m *mixChecker) findReceipt(version uint32) *event {
	if len(m.observations[version]) == 0 {
		return nil
	}
	return m.observations[version][0]
}
