package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func newStudioStyleCommand() *cobra.Command {
	return newGroupCommand("style", "List and define the studio's styles", "  sketchmix studio style list",
		newStyleAddCommand(), newStyleListCommand(), newStyleReleaseCommand(), newStyleAdoptCommand(), newStyleRemoveCommand(), newStyleSplitCommand())
}

func newStyleListCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "list",
		Short:   "List the studio's styles with their pairs, revisions and sharing",
		Example: "  sketchmix studio style list",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListStyles(call.ctx, connect.NewRequest(&apiv1.ListStylesRequest{}))
		return printResponse(call, response, err, printStyles)
	})
}

func newStyleAddCommand() *cobra.Command {
	add := func(call agentCall) error {
		request := &apiv1.DefineStyleRequest{Name: call.arguments[0], Subdirectories: call.arguments[1:]}
		response, err := call.agent.DefineStyle(call.ctx, connect.NewRequest(request))
		return checkConfirmation(call, response, printResponse(call, response, err, printStyles))
	}
	return attachRestriction(&cobra.Command{
		Use:   "add NAME DIR...",
		Short: "Define a private style as some subdirectories of the photos, without moving files",
		Long: "Each DIR is relative to photos/ in the data directory. Its pairs leave the style that they are in,\n" +
			"except for a subdirectory that another private style lists. Single photos of one are held back until you release them.\n" +
			"The definition is the file styles/NAME.txt in the data directory.",
		Example: "  sketchmix studio style add flats 2025/flats 2026/flats",
		Args:    cobra.MinimumNArgs(2),
	}, add, add)
}

// reportUnfinished wraps a command of which a home without an agent stores only that the style is private.
func reportUnfinished(run func(agentCall) error, remainingSteps string) func(agentCall) error {
	return func(call agentCall) error {
		outcome := "the whole style is private now"
		if err := run(call); errors.Is(err, errUnconfirmed) {
			outcome = "the whole style becomes private once the coordinator has confirmed that"
		} else if err != nil {
			return err
		}
		return fmt.Errorf("%w, so %s, and is otherwise unchanged; start the agent with `sketchmix studio run`, %s",
			agentclient.ErrNotRunning, outcome, remainingSteps)
	}
}

func newStyleReleaseCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:   "release PATH...",
		Short: "Let pairs that are held back join the style that they are in, and take its sharing",
		Long: "The agent holds a pair back if a move, a rename or a changed definition could share it more widely.\n" +
			"Each PATH is a photo or a directory of photos that `sketchmix studio style list` names, or one that contains it.",
		Example: "  sketchmix studio style release photos/client-2026",
		Args:    cobra.MinimumNArgs(1),
	}, func(call agentCall) error {
		response, err := call.agent.ReleasePairs(call.ctx, connect.NewRequest(&apiv1.ReleasePairsRequest{Paths: call.arguments}))
		return printResponse(call, response, err, printStyles)
	})
}

func newStyleAdoptCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:   "adopt",
		Short: "After a takeover, use this agent's data directory although it differs from the other home's",
		Long: "A home that has taken over keeps the styles as they were until its data directory equals the other home's last scan.\n" +
			"After this command, a pair that the directory lacks counts as deleted, and one that only it has as added,\n" +
			"even if the other home has withdrawn it.",
		Example: "  sketchmix studio style adopt",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.AdoptPairs(call.ctx, connect.NewRequest(&apiv1.ListStylesRequest{}))
		return printResponse(call, response, err, printStyles)
	})
}

func newStyleRemoveCommand() *cobra.Command {
	request := &apiv1.RemoveStyleRequest{}
	remove := func(call agentCall) error {
		request.Name = call.arguments[0]
		response, err := call.agent.RemoveStyle(call.ctx, connect.NewRequest(request))
		return checkConfirmation(call, response, printResponse(call, response, err, printStyles))
	}
	command := attachRestriction(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Undo style add or style split; the pairs return to their earlier style and take its sharing",
		Example: "  sketchmix studio style remove flats",
		Args:    cobra.ExactArgs(1),
	}, remove, reportUnfinished(remove, "and repeat the command"))
	command.Flags().BoolVar(&request.AllowsWiderSharing, "allow-wider-sharing", false,
		"accept that the pairs may be shared more widely")
	return command
}

func newStyleSplitCommand() *cobra.Command {
	request := &apiv1.SplitStyleRequest{}
	split := func(call agentCall) error {
		request.GroupNames = nil
		for _, name := range call.arguments {
			request.GroupNames = append(request.GroupNames, strings.TrimPrefix(name, "-"))
		}
		response, err := call.agent.SplitStyle(call.ctx, connect.NewRequest(request))
		return checkConfirmation(call, response, printResponse(call, response, err, printStyles))
	}
	command := attachRestriction(&cobra.Command{
		Use:   "split NAME...",
		Short: "Make private styles of the clearly different groups in one style's pairs",
		Long: "Give one NAME per group, in the order of `sketchmix studio style list`, which names a typical photo of each.\n" +
			"The group named - stays in the style. The page and `sketchmix dataset check` show sketches of each group.",
		Example: "  sketchmix studio style split - flats\n  sketchmix studio style split maria kenji --style archive",
		Args:    cobra.MinimumNArgs(2),
	}, split, reportUnfinished(split, "repeat the command, and share the style again"))
	command.Flags().StringVar(&request.Name, "style", "", "`name` of the style to split (default: the default style)")
	return command
}

func formatStyleName(name string) string { return cmp.Or(name, "(default)") }

func formatRevision(revision uint64) string {
	if revision == 0 {
		return "-"
	}
	return strconv.FormatUint(revision, 10)
}

func printStyles(output io.Writer, response *apiv1.ListStylesResponse) error {
	var rows [][]any
	var notes []string
	for _, style := range response.GetStyles() {
		name := formatStyleName(style.GetName())
		if style.GetQualityProblem() != "" {
			notes = append(notes, fmt.Sprintf("Style %s is poor. %s", name, style.GetQualityProblem()))
		}
		// During an update, the trained count is that of the previous revision.
		if count := style.GetTrainedPairCount(); count > 0 && count < style.GetPairCount() && style.GetActivity() == "" {
			notes = append(notes, fmt.Sprintf("Style %s was trained on a sample of %d of its %d pairs.", name, count, style.GetPairCount()))
		}
		var pairCount any = style.GetPairCount()
		if style.GetActivity() == agentclient.ActivityWaitingForAgent {
			pairCount = "-"
		}
		rows = append(rows, []any{
			name, pairCount, formatRevision(style.GetRevision()), enrollment.DescribeSharing(style.GetSharing()),
			cmp.Or(style.GetProblem(), style.GetActivity(), "ready"),
		})
		if sharing := style.GetSharing(); sharing.IsShared() && !sharing.GetRequiresApproval() &&
			style.GetOfflineUse() != apiv1.OfflineUse_OFFLINE_USE_ALLOWED {
			notes = append(notes, fmt.Sprintf("Style %s: %s", name, offlineUseNotices[style.GetOfflineUse()]))
		}
		for _, problem := range style.GetFileProblems() {
			notes = append(notes, problem.GetPath()+": "+problem.GetReason())
		}
		if count := int(style.GetFileProblemCount()) - len(style.GetFileProblems()); count > 0 {
			notes = append(notes, fmt.Sprintf("Style %s has %d more such problems; see `sketchmix dataset check`.", name, count))
		}
		var pairCounts []string
		for _, group := range style.GetGroups() {
			pairCounts = append(pairCounts, fmt.Sprint(group.GetPairCount()))
		}
		if len(pairCounts) > 0 {
			notes = append(notes,
				fmt.Sprintf("Style %s has clearly different groups of about %s pairs; see `sketchmix studio style split`.",
					name, strings.Join(pairCounts, " and ")))
		}
		for index, group := range style.GetGroups() {
			notes = append(notes, formatGroup(index, int(group.GetPairCount()), group.GetSamplePath()))
		}
	}
	err := writeTable(output, "STYLE\tPAIRS\tREVISION\tSHARED WITH\tSTATE", rows)
	for _, note := range notes {
		fmt.Fprintln(output, replaceControlCharacters(note))
	}
	return err
}
