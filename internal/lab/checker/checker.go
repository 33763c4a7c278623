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

// Rule names a property that the checker verifies. docs/formats.md defines each.
type Rule string

// The rules, in the order of the promises.
const (
	RuleLostDelta      Rule = "lost-delta"
	RuleChangedAnswer  Rule = "changed-answer"
	RuleResentBody     Rule = "resent-body"
	RuleDuplicateDelta Rule = "duplicate-delta"
	RuleForeignDelta   Rule = "foreign-delta"
	RuleWrongWeights   Rule = "wrong-weights"
	RuleBrokenChain    Rule = "broken-chain"
	RuleFork           Rule = "fork"
	RuleRegression     Rule = "regression"
	RuleStaleRead      Rule = "stale-read"
	RuleBelowQuorum    Rule = "below-quorum"
	RuleOverBudget     Rule = "over-budget"
	RuleDisclosure     Rule = "disclosure"
	RuleMissingRow     Rule = "missing-row"
	RuleMissingRecord  Rule = "missing-record"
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
