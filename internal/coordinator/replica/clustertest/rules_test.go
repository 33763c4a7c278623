package clustertest

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldRemoveRules = flag.Bool("remove-rules", false, "run TestRemovingAnyRuleFailsASeed, which compiles the tests once per rule")

// ruleRemovals each replace one expression of package protocol. The tests that match testPattern must then report failure.
var ruleRemovals = []struct{ rule, file, expression, replacement, testPattern, failure string }{
	{"durable seal", "tasks.go", "c.hardState, c.seal, c.tick", "c.hardState, Seal{}, c.tick", "SealedSurvivor", "stale history"},
	{"seal before the start", "seal.go", "c.storeSeal(plan.Seal)", "", "SealedSurvivor", "stale history"},
	{"higher epoch", "plan.go", "epoch = max(epoch, seal.Epoch)", "_ = seal", "LoseOnly", "lost write|no progress|two leaders"},
	{"most current source", "plan.go", "plan.Source.Last.IsBefore(survivor.Last)", "!plan.Source.HasData()", "LoseOnly", "lost write"},
	{"warning of a quorum", "plan.go", "hasMajority(isLostAndCounted)", "hasMajority(isLostAndCounted) && false", "LoseOnly", "lost write"},
	{"warning of a node's seal", "plan.go", "seals, survivor.Seal)", "seals, Seal{Generation: survivor.Seal.Generation})", "Warns", "lost write"},
	{"warning of the home's seal", "plan.go", "range seals {\n\t\tif seal.isU", "range seals[:len(survivors)] {\n\t\tif seal.isU", "LoseOnly", "lost write"},
	{"fence", "seal.go", "c.raft == nil || isKnown", "true || isKnown", "PinFences", "stale history"},
	{"promotion count", "membership.go", "next.PromotionCount++", "", "PinFences", "stale history"},
	{"all reports", "recovery.go", "case !hasReported && !isWaived:", "case false:", "SafeUnderFaults|Adversary", "lost commit|divergence|stale"},
	{"witnesses", "recovery.go", "c.hasWitnessQuorum(summary) && ", "", "ReplaceEveryTimer", "lost write"},
	{"majority of witnesses", "../../../common/generation/witnesses.go", "(len(set)-1)/2", "max(len(set)-1, 0)", "LostChanges", "stale history"},
	{"step stored by all", "witness.go", "if missingCount > 0 {", "if missingCount > 1 {", "LostChanges", "stale history"},
	{"both sets of witnesses", "../../../common/generation/witnesses.go", "range w.Sets {", "range w.Sets[1:] {", "OneSet", "stale history"},
	{
		"key of a witness", "../../../common/generation/witnesses.go", "slices.Contains(strings.Split(actual, keySeparator), key)",
		`actual != "" && key != ""`, "LostChanges", "stale history",
	},
	{"latest witnesses", "witness.go", "c.recovery.witnesses = &summary.witnesses", "", "OldHomeCounts", "stale history"},
	{"retired member", "recovery.go", "case !hasReported || isW", "case !hasReported && member.ID != 0 || isW", "NeverServe", "stale history"},
	{"unknown member", "recovery.go", "case member.ID == 0:", "case false:", "UnknownLater", "stale history"},
	{"verified voter", "recovery.go", "|| report.IsVerified", "|| true", "ReplaceEveryTimer", "lost write"},
}

func TestEveryRemovedRuleIsInTheProtocol(t *testing.T) {
	for _, removal := range ruleRemovals {
		source, err := os.ReadFile(filepath.Join("../protocol", removal.file))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), removal.expression), removal.rule)
	}
}

func TestRemovingAnyRuleFailsASeed(t *testing.T) {
	if !*shouldRemoveRules {
		t.Skip("needs -remove-rules")
	}
	for _, removal := range ruleRemovals {
		t.Run(removal.rule, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("../protocol", removal.file))
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			mutantPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutantPath}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			require.NoError(t, os.WriteFile(mutantPath, []byte(strings.Replace(string(source), removal.expression, removal.replacement, 1)), 0o600))
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath,
				"-run", removal.testPattern, ".", "-seeds", "60").CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, removal.failure, string(output))
			t.Logf("%d runs fail", strings.Count(string(output), "/seed-"))
		})
	}
}
