package sim

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// maxReceiptViolations bounds the size of the report of a broken run.
const maxReceiptViolations = 1000

const maxConcurrentReceiptReads = 8

// resumeRoundTripCount is the number of its own round trips that a studio may take to resume, beyond a fixed time.
const resumeRoundTripCount = 4

// coordinatorRecord is what the coordinator holds after the timed part.
type coordinatorRecord struct {
	// mixes is indexed by mix ID, which is unique in a simulation.
	mixes    map[string]*apiv1.Mix
	receipts map[roundKey]*apiv1.Receipt
}

// readCoordinatorRecord returns nil if the coordinator is unavailable. That is an error of the run unless the
// scenario has permanently removed a majority of the nodes.
func (s *Simulation) readCoordinatorRecord(ctx context.Context) *coordinatorRecord {
	lostCount := 0
	for _, node := range s.Consortium.Nodes {
		if node.IsLost() {
			lostCount++
		}
	}
	if 2*lostCount > len(s.Consortium.Nodes) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	mixes, err := s.Consortium.ListMixes(ctx)
	record := &coordinatorRecord{mixes: map[string]*apiv1.Mix{}, receipts: map[roundKey]*apiv1.Receipt{}}
	receiptLists := make([][]*apiv1.Receipt, len(mixes))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReceiptReads)
	for i, mix := range mixes {
		group.Go(func() (err error) {
			receiptLists[i], err = s.Consortium.Admin.ListReceipts(groupCtx, mix.GetSpec().GetNumber())
			return err
		})
	}
	err = cmp.Or(group.Wait(), err)
	for i, mix := range mixes {
		record.mixes[mix.GetSpec().GetRequest().GetId()] = mix
		for _, receipt := range receiptLists[i] {
			record.receipts[roundKey{mix.GetSpec().GetNumber(), receipt.GetRound()}] = receipt
		}
	}
	if err != nil {
		s.report.addError(fmt.Errorf("read the coordinator's mixes and receipts: %w", err))
		return nil
	}
	return record
}

// checkHistory merges and checks the histories of the stopped agents, and reports everything that derives from them.
func (s *Simulation) checkHistory(ctx context.Context, record *coordinatorRecord) error {
	path := filepath.Join(s.config.OutputDirectory, HistoryName)
	var inputPaths []string
	for _, studio := range s.Consortium.Studios {
		inputPaths = append(inputPaths, studio.HistoryPath)
	}
	if err := history.Merge(path, inputPaths...); err != nil {
		return err
	}
	var result *checker.Result
	var observed *traffic
	var group errgroup.Group
	group.Go(func() (err error) {
		result, err = checker.CheckFile(ctx, path)
		return err
	})
	group.Go(func() (err error) {
		observed, err = readTraffic(ctx, path)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	s.report.Violations = result.Violations
	if record != nil {
		s.report.Violations = append(s.report.Violations, record.compareReceipts(observed)...)
	}
	s.report.Violations = append(s.report.Violations, observed.findLostDeposits(s.faults)...)
	s.reportUploads(result)
	s.reportFaults(observed)
	s.reportLowerBound(observed)
	return nil
}

// compareReceipts requires that the coordinator still has every version that a studio received, and every
// acknowledged delta. A round that was open when the record was read, or that opened later, is exempt.
func (r *coordinatorRecord) compareReceipts(observed *traffic) []checker.Violation {
	mixes := map[uint64]*apiv1.Mix{}
	for _, mix := range r.mixes {
		mixes[mix.GetSpec().GetNumber()] = mix
	}
	isExempt := func(key roundKey) bool {
		status := mixes[key.mix].GetStatus()
		return status != nil && !status.GetState().IsFinal() && key.round >= status.GetRound()
	}
	var violations []checker.Violation
	addViolation := func(rule checker.Rule, key roundKey, message string) {
		violations = append(violations, checker.Violation{
			Rule: rule, Mix: key.mix, Events: []checker.Event{},
			Message: fmt.Sprintf("round %d: %s, but the coordinator's final receipt is {%v}", key.round, message, r.receipts[key]),
		})
	}
	for key, receipt := range observed.receipts {
		if !isExempt(key) && !proto.Equal(receipt, r.receipts[key]) {
			addViolation(checker.RuleFork, key, fmt.Sprintf("a studio received the receipt {%v}", receipt))
		}
	}
	for key, upload := range observed.uploads {
		if key.mix != 0 && !upload.ackTime.IsZero() && !isExempt(key.roundKey) && !isDeltaAccountedFor(key, mixes[key.mix], r.receipts[key.roundKey]) {
			addViolation(checker.RuleLostDelta, key.roundKey, fmt.Sprintf("delta %x of %s was acknowledged", key.digest, key.studio))
		}
	}
	slices.SortFunc(violations, func(first, second checker.Violation) int {
		return cmp.Or(cmp.Compare(first.Mix, second.Mix), cmp.Compare(first.Message, second.Message))
	})
	return violations[:min(len(violations), maxReceiptViolations)]
}

// findLostDeposits reports each acknowledged deposit that its agent had to upload again. No studio of a simulation withdraws
// a style, so that is permitted only if the studio has lost the deposit's key with its own state.
func (t *traffic) findLostDeposits(faults []*faultRecord) (violations []checker.Violation) {
	lastStartTimes := map[depositSlot]time.Time{}
	for key, slot := range t.depositSlots {
		if startTime := t.uploads[key].startTime; startTime.After(lastStartTimes[slot]) {
			lastStartTimes[slot] = startTime
		}
	}
	for key, slot := range t.depositSlots {
		hasLostState := slices.ContainsFunc(faults, func(fault *faultRecord) bool {
			return fault.studio != nil && fault.studio.Name == slot.studio &&
				(fault.Action == scenario.ActionWipe || fault.Action == scenario.ActionRollback)
		})
		if ackTime := t.uploads[key].ackTime; !ackTime.IsZero() && ackTime.Before(lastStartTimes[slot]) && !hasLostState {
			violations = append(violations, checker.Violation{
				Rule: checker.RuleLostDelta, Events: []checker.Event{},
				Message: fmt.Sprintf("deposit %x of %s was acknowledged, and the agent had to replace it", key.digest, slot.studio),
			})
		}
	}
	return violations
}

// isDeltaAccountedFor reports whether the delta is in its round's receipt, or was discarded for a permitted reason: the
// round was refused, its member was dropped, or the mix ended without a generator.
func isDeltaAccountedFor(key uploadKey, mix *apiv1.Mix, receipt *apiv1.Receipt) bool {
	memberIndex := mix.GetSpec().FindMember(key.studio)
	if memberIndex < 0 {
		return false
	}
	status := mix.GetStatus()
	if !status.GetMembers()[memberIndex].IsActive() {
		return true
	}
	if receipt == nil {
		return key.round == status.GetRound() && status.GetState() > apiv1.MixState_MIX_STATE_PARTIAL
	}
	return receipt.GetVersion() == 0 || slices.ContainsFunc(receipt.GetContributions(), func(contribution *apiv1.Contribution) bool {
		return int(contribution.GetMemberIndex()) == memberIndex && string(contribution.GetDigest()) == key.digest
	})
}

func (s *Simulation) reportUploads(result *checker.Result) {
	s.report.AcceptedUploadCount, s.report.MaxUploadBytes = result.AcceptedUploadCount, result.MaxUploadBytes
	latenciesMs := make([]float64, len(result.AckLatencies))
	for i, latency := range result.AckLatencies {
		latenciesMs[i] = latency.Seconds() * 1000
	}
	s.report.UploadAckMs = computePercentiles(latenciesMs)
	for i, studio := range s.Consortium.Studios {
		s.report.Studios[i].AcceptedDeltaBytes = result.AcceptedBytesByStudio[studio.Name]
	}
}

func (s *Simulation) reportFaults(observed *traffic) {
	allowances := map[string]time.Duration{}
	for i, studio := range s.Consortium.Studios {
		allowances[studio.Name] = clock.ConvertSeconds(resumeRoundTripCount * s.config.Scenario.Studios[i].RoundTripMs / 1000)
	}
	for _, fault := range s.faults {
		if uploadCount, maxDelay := observed.measureAckDelay(fault.startTime, s.faults, nil); fault.studio == nil && uploadCount > 0 {
			_, maxResume := observed.measureAckDelay(fault.startTime, s.faults, allowances)
			fault.MaxResumeMs = new(maxResume.Seconds() * 1000)
			fault.InflightUploadCount, fault.MaxAckDelayMs = uploadCount, new(maxDelay.Seconds()*1000)
		}
		s.report.Faults = append(s.report.Faults, fault.FaultReport)
	}
}
