package state_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

// TestScripts runs testdata/scripts. "-rewrite" updates the expected output. A script begins with
// "init rounds=N [rows=N] [level=N]". Each "run" has one step per line, and prints any refusal and the changed mixes:
//
//	create STUDIO[/STYLE]...    a sealed mix, numbered from 1; create-plain makes one without a head_key
//	upload MIX STUDIO[=VALUE]...
//	preview, approve, complete, cancel, delete or resume MIX STUDIO
//	pause MIX STUDIO REASON
//	designer NAME               who requests the following mixes
//	wait DURATION
//	disconnect or connect STUDIO
//	apply COMMAND               any statepb.Command, in the text format of Protobuf
//	weights MIX STUDIO          what that studio reads
//	catalogue STUDIO
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		runner := &scriptRunner{descriptions: map[uint64]string{}}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "init" {
				roundCount, rowRoundCount, level := 0, 1, apiv1.MaxFeatureLevel
				data.ScanArgs(t, "rounds", &roundCount)
				data.MaybeScanArgs(t, "rows", &rowRoundCount)
				data.MaybeScanArgs(t, "level", &level)
				runner.fixture = newFixture(t, uint32(roundCount), uint32(rowRoundCount))
				runner.requireApplied(newRaiseLevel(uint32(level)))
				return ""
			}
			runner.output.Reset()
			for line := range strings.Lines(data.Input) {
				fields := strings.Fields(line)
				runner.runStep(fields[0], fields[1:])
			}
			runner.printChangedMixes()
			runner.reloadMachine()
			return runner.output.String()
		})
	})
}

type scriptRunner struct {
	*fixture
	output strings.Builder
	// descriptions holds the last printed line of each mix.
	descriptions map[uint64]string
	designer     string
}

func (r *scriptRunner) runStep(name string, arguments []string) {
	switch name {
	case "designer":
		r.designer = arguments[0]
	case "create", "create-plain":
		r.mixCount++
		command := newCreate(fmt.Sprint("mix-", r.mixCount), arguments...)
		command.GetCreateMix().Designer = r.designer
		for _, share := range command.GetCreateMix().Cohort {
			share.Studio, share.Style, _ = strings.Cut(share.Studio, "/")
		}
		if name == "create" {
			command.GetCreateMix().HeadKey = []byte("key")
		}
		r.printResult(command)
	case "wait":
		duration, err := time.ParseDuration(arguments[0])
		require.NoError(r.t, err)
		r.advanceTime(duration)
	case "disconnect":
		r.disconnectStudios(arguments...)
	case "connect":
		r.connectStudio(arguments[0], 0)
	case "apply":
		command := new(statepb.Command)
		require.NoError(r.t, prototext.Unmarshal([]byte(strings.Join(arguments, " ")), command))
		r.printResult(command)
	case "catalogue":
		r.printCatalogue(arguments[0])
	default:
		mix, err := strconv.ParseUint(arguments[0], 10, 64)
		require.NoError(r.t, err)
		r.runMixStep(name, mix, arguments[1:])
	}
}

func (r *scriptRunner) runMixStep(name string, mix uint64, arguments []string) {
	switch studio := arguments[0]; name {
	case "upload":
		for _, argument := range arguments {
			fields := strings.Split(argument+"=1", "=")
			value, err := strconv.ParseFloat(fields[1], 32)
			require.NoError(r.t, err)
			r.printResult(r.newUpload(fields[0], mix, float32(value)))
		}
	case "weights":
		r.printWeights(mix, studio)
	default:
		r.printResult(map[string]*statepb.Command{
			"preview": r.newPreview(studio, mix), "approve": newApprove(studio, mix), "complete": r.newComplete(mix),
			"cancel": newCancel(studio, mix), "delete": newDelete(studio, mix),
			"pause": newPause(studio, mix, strings.Join(arguments[1:], " ")), "resume": newPause(studio, mix, ""),
		}[name])
	}
}

func (r *scriptRunner) printResult(command *statepb.Command) {
	switch result := r.applyCommand(command); {
	case result.Refusal != nil:
		fmt.Fprintf(&r.output, "refused: %s\n", result.Refusal.Message)
	case result.IsFenced:
		fmt.Fprintln(&r.output, "fenced")
	case len(result.StyleHolders) > 0:
		fmt.Fprintln(&r.output, "style holders:", result.StyleHolders)
	}
}

func (r *scriptRunner) printWeights(mix uint64, viewer string) {
	weights := r.readWeights(viewer, mix)
	fmt.Fprintf(&r.output, "%s reads trunk %.2f", viewer, weights.GetShared()[0])
	for index, share := range r.getMix(mix).Spec.Request.Cohort {
		if _, isFinal, err := model.ParseHead(weights.GetHead(index)); err == nil {
			fmt.Fprintf(&r.output, ", %s head of %s", map[bool]string{true: "final", false: "preview"}[isFinal], share.Studio)
		} else if value := weights.GetRow(index)[0]; value != 0 {
			fmt.Fprintf(&r.output, ", row %.2f of %s", value, share.Studio)
		}
	}
	fmt.Fprintln(&r.output)
}

func (r *scriptRunner) printCatalogue(viewer string) {
	catalogue, err := r.machine.ListPartners(r.store, viewer, nil)
	require.NoError(r.t, err)
	for _, partner := range catalogue.Partners {
		for _, style := range partner.Profile.Styles {
			if partner.Profile.Description != "" {
				fmt.Fprintf(&r.output, "%s sees %s/%s of %q, revision %d, approval %t\n",
					viewer, partner.Studio, style.Style, partner.Profile.Description, style.Revision, style.RequiresApproval)
			}
		}
	}
}

func (r *scriptRunner) printChangedMixes() {
	mixes, err := r.machine.ListMixes(r.store, "", 0, 100)
	require.NoError(r.t, err)
	for _, mix := range mixes {
		if description := describeMix(mix); description != r.descriptions[mix.Spec.Number] {
			r.descriptions[mix.Spec.Number] = description
			fmt.Fprintf(&r.output, "mix %d: %s\n", mix.Spec.Number, description)
		}
	}
}

func describeMix(mix *apiv1.Mix) string {
	status, text := mix.Status, mix.Status.State.GetName()
	appendIf := func(condition bool, format string, arguments ...any) {
		if condition {
			text += fmt.Sprintf(format, arguments...)
		}
	}
	appendIf(status.IsDeleted, ", deleted")
	appendIf(status.Reason != "", " (%s)", status.Reason)
	if status.State.IsFinal() || status.Round == 0 {
		return text
	}
	text += fmt.Sprintf(", version %d", status.Version)
	appendIf(status.RefusedRoundCount > 0, ", %d refused", status.RefusedRoundCount)
	appendIf(status.HasFinishedRounds, ", final")
	appendIf(status.IsCatchUp && !status.HasFinishedRounds, ", catch-up")
	for index, member := range status.Members {
		text += "; " + mix.Spec.Request.Cohort[index].Studio
		appendIf(member.Role != noRole, " %s", strings.ToLower(strings.TrimPrefix(member.Role.String(), "MEMBER_ROLE_")))
		appendIf(member.IsAwaited, " awaited")
		appendIf(member.IsStalled, " stalled")
		appendIf(member.NeedsApproval, " unapproved")
		appendIf(member.PauseReason != "", " paused (%s)", member.PauseReason)
		appendIf(member.ClippedCount > 0, " clipped %d", member.ClippedCount)
		appendIf(member.IsOutlier(), " outlier")
		appendIf(!member.IsActive(), " dropped (%s)", member.DropReason)
	}
	return text
}
