// Package checker verifies promises 1 to 4 in a recorded history, and recomputes every version from the recorded
// deltas. It has its own decoder, arithmetic and hashes, written from docs/formats.md, and must not import
// internal/model: a fault there would otherwise confirm itself.
package checker

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxViolationsPerMix = 20
	maxViolations       = 1000
	// maxWorkerCount bounds memory: a worker holds the records and the weights of one mix.
	maxWorkerCount = 16
)

// Rule names a property that the checker verifies.
//
// Promise 3 covers every session and every version that is delivered for training. An old version that a studio asks for is no
// delivery, and two reads that overlap have no order. Versions that no studio downloaded, and the later ones of their phase, cannot be
// recomputed. For a mix that predates a studio's first record, that studio's absent uploads and versions are excused up to the version
// that it first sees. The summary counts both cases.
type Rule string

// The rules, in the order of the promises. Each comment states the violation.
const (
	// An acknowledged delta is absent from its round's version or from a later read of the open round, a round with an
	// acknowledged quorum is refused, or a live mix becomes unknown sooner than the shortest receipt retention.
	RuleLostDelta Rule = "lost-delta"
	// The same bytes are both accepted and refused.
	RuleChangedAnswer Rule = "changed-answer"
	// An upload above 32 KiB begins after its acknowledgement and sends its body.
	RuleResentBody Rule = "resent-body"
	// A studio has two acknowledged deltas in a round, or two contributions in a receipt.
	RuleDuplicateDelta Rule = "duplicate-delta"
	// A delta is from outside the cohort, or was not sent for that round, base version and phase.
	RuleForeignDelta Rule = "foreign-delta"
	// An update, a norm limit or a checkpoint differs from its recomputed value, a head is not its member's
	// upload, or a committed delta is invalid.
	RuleWrongWeights Rule = "wrong-weights"
	// A hash, phase or round number does not follow from the previous version.
	RuleBrokenChain Rule = "broken-chain"
	// Studios disagree on a model, a spec, a version or the end of a mix.
	RuleFork Rule = "fork"
	// A session's status or a studio's delivered versions go backwards, or a dropped member becomes active again.
	RuleRegression Rule = "regression"
	// A read or session is behind what any studio saw before it began.
	RuleStaleRead Rule = "stale-read"
	// A version has fewer contributions than a majority of the contributing members. A catch-up round needs 1,
	// and a round of deposits all.
	RuleBelowQuorum Rule = "below-quorum"
	// An accepted delta or an update is not smaller than the budget.
	RuleOverBudget Rule = "over-budget"
	// A head, row, deposit or mix reaches a studio that may not have it, a private requester uploads, or a
	// deposit is used after its confirmed withdrawal.
	RuleDisclosure Rule = "disclosure"
	// A mix is complete without every row, or an active member's row is withheld from it or the requester.
	RuleMissingRow Rule = "missing-row"
	// A spec, model or payload that the check needs was not recorded.
	RuleMissingRecord Rule = "missing-record"
)

// Event is one line of the history.
type Event struct {
	Line int `json:"line"`
	// Record is the start of the line.
	Record string `json:"record"`
}

// Violation is a broken rule, with the events that show it.
type Violation struct {
	Rule    Rule    `json:"rule"`
	Mix     uint64  `json:"mix"`
	Message string  `json:"message"`
	Events  []Event `json:"events"`
}

// String returns the message, and one line per event.
func (v Violation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: mix %d: %s", v.Rule, v.Mix, v.Message)
	for _, event := range v.Events {
		fmt.Fprintf(&text, "\n  line %d: %s", event.Line, event.Record)
	}
	return text.String()
}

// Result is the verdict on a history, with statistics of its traffic.
type Result struct {
	// Violations holds at most 20 per mix and 1,000 in all. It is empty, and not nil, if every promise holds.
	Violations     []Violation `json:"violations"`
	ViolationCount int         `json:"violation_count"`
	RecordCount    int         `json:"record_count"`
	MixCount       int         `json:"mix_count"`
	// RecomputedVersionCount is the number of versions that were checked against their recorded deltas.
	RecomputedVersionCount int `json:"recomputed_version_count"`
	// UnobservedVersionCount is the number of versions that no studio downloaded, and that so could not be checked.
	UnobservedVersionCount int `json:"unobserved_version_count"`
	// PartlyRecordedMixCount is the number of mixes that lack a record from before the start of a member's history.
	PartlyRecordedMixCount int `json:"partly_recorded_mix_count"`
	// AcceptedUploadCount is the number of distinct deltas that were acknowledged or are in a receipt.
	AcceptedUploadCount int `json:"accepted_upload_count"`
	// MaxUploadBytes is the largest payload that any studio offered.
	MaxUploadBytes        int              `json:"max_upload_bytes"`
	AcceptedBytesByStudio map[string]int64 `json:"accepted_bytes_by_studio"`
	// AckLatencies run from the last byte of a delta's first attempt to its first acknowledgement. They are sorted.
	AckLatencies []time.Duration `json:"-"`
}

func (r *Result) addResult(other *Result) {
	r.Violations = append(r.Violations, other.Violations[:min(len(other.Violations), maxViolations-len(r.Violations))]...)
	r.ViolationCount += other.ViolationCount
	r.RecomputedVersionCount += other.RecomputedVersionCount
	r.UnobservedVersionCount += other.UnobservedVersionCount
	r.PartlyRecordedMixCount += other.PartlyRecordedMixCount
	r.AcceptedUploadCount += other.AcceptedUploadCount
	r.MaxUploadBytes = max(r.MaxUploadBytes, other.MaxUploadBytes)
	r.AckLatencies = append(r.AckLatencies, other.AckLatencies...)
	for studio, sizeBytes := range other.AcceptedBytesByStudio {
		r.AcceptedBytesByStudio[studio] += sizeBytes
	}
}

// Checker holds the options of a check.
type Checker struct {
	// ClockTolerance is the largest difference between the clocks of two recording processes or nodes.
	ClockTolerance time.Duration
}

// CheckFile checks a history that was recorded on one machine.
func CheckFile(ctx context.Context, path string) (*Result, error) {
	return Checker{}.CheckFile(ctx, path)
}

// CheckFile checks the history at path. It returns an error if the history is empty, truncated or unparsable.
func (c Checker) CheckFile(ctx context.Context, path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	index, err := indexHistory(ctx, file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	total := &Result{
		Violations: []Violation{}, RecordCount: index.recordCount, MixCount: len(index.linesByMix),
		AcceptedBytesByStudio: map[string]int64{},
	}
	total.addResult(index.checkDepositUploads())
	var totalMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkerCount))
	for mix := range index.linesByMix {
		group.Go(func() error {
			result, err := c.checkMix(ctx, index, mix)
			if err == nil {
				totalMutex.Lock()
				defer totalMutex.Unlock()
				total.addResult(result)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	slices.SortStableFunc(total.Violations, func(a, b Violation) int { return cmp.Compare(a.Mix, b.Mix) })
	slices.Sort(total.AckLatencies)
	return total, nil
}
