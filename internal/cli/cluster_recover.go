package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

// recoveryTimeout allows for a suspended survivor that must copy a snapshot before anything can commit.
const recoveryTimeout = 10 * time.Minute

const recoveryProgressInterval = 5 * time.Second

const lossDescription = `That can include mixes, rounds, usage and audit events; joins of studios, which then need a new invitation;
models, settings and changes of nodes; sharing decisions that no home of the studio holds; and revocations, removals and departures
that this home has not seen. Afterwards, have every other administrator run "sketchmix cluster status", which repeats those.
Unfinished mixes fail, unused invitations end, and mix numbers continue in a new range.`

func newClusterRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Make the surviving nodes serve without the nodes that they wait for",
		Long: `Make the surviving nodes serve without the nodes that they wait for. Use it only if those cannot be started.
It shows what each survivor holds and what you assert, and asks before it changes anything.`,
		Example: "  sketchmix cluster recover --home consortium/admin",
		Args:    cobra.NoArgs,
	}
	isConfirmed := command.Flags().Bool("yes", false, "make the assertion without being asked")
	return runWithAdminClient(addOutcomeFlag(command), 0, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		output := getProgressOutput(command)
		adminClient.OnProgress = newProgressPrinter(output)
		plan, err := adminClient.PlanRecovery(ctx)
		if errors.Is(err, admin.ErrRecoveryNotNeeded) {
			return printOutcome(command, describeRecovery(&admin.RecoveryPlan{}, false),
				"The cluster has a leader and needs no recovery. Nothing was changed.")
		} else if err != nil {
			return err
		}
		if err := writeRecoveryPlan(output, plan); err != nil {
			return err
		}
		if !*isConfirmed && !confirmRecovery(ctx, command) {
			return errors.New("nothing was changed: answer yes, or pass --yes")
		}
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		if err := adminClient.RecoverCluster(ctx, plan); err != nil {
			return err
		}
		return printOutcome(command, describeRecovery(plan, true),
			"\nThe cluster serves. Start each missing node once `sketchmix cluster status` shows that most studios have pinned the new "+
				"generation, or run `sketchmix cluster replace` for it.")
	})
}

// newProgressPrinter returns a function that prints each new message, and an unchanged one every recoveryProgressInterval.
func newProgressPrinter(output io.Writer) func(string) {
	var lastMessage string
	var lastTime time.Time
	return func(message string) {
		if message != lastMessage || time.Since(lastTime) >= recoveryProgressInterval {
			lastMessage, lastTime = message, time.Now()
			fmt.Fprintln(output, message)
		}
	}
}

func describeRecovery(plan *admin.RecoveryPlan, isChanged bool) outcome {
	return outcome{
		"is_changed": isChanged, "may_have_lost_writes": len(plan.Risks) > 0,
		"missing_nodes": append([]string{}, plan.MissingNames...), "retired_nodes": append([]string{}, plan.RetiredNames...),
	}
}

func confirmRecovery(ctx context.Context, command *cobra.Command) bool {
	fmt.Fprint(getProgressOutput(command), "\nType yes to recover: ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		answers <- line
	}()
	select {
	case line := <-answers:
		return strings.EqualFold(strings.TrimSpace(line), "yes")
	case <-ctx.Done():
		return false
	}
}

func writeRecoveryPlan(output io.Writer, plan *admin.RecoveryPlan) error {
	var rows [][]any
	for _, survivor := range plan.Survivors {
		state := "survivor"
		if !survivor.HasData() {
			state = "empty"
		} else if survivor.Name == plan.Source.Name {
			state = "most current"
		}
		rows = append(rows, []any{survivor.Name, state, survivor.Last.Term, survivor.Last.Index, survivor.CommitIndex})
	}
	for _, name := range plan.MissingNames {
		rows = append(rows, []any{name, "missing", "-", "-", "-"})
	}
	err := writeTable(output, "NODE\tSTATE\tLAST TERM\tLAST INDEX\tCOMMIT INDEX", rows)
	fmt.Fprintln(output, "\nYou assert that:")
	fmt.Fprintln(output,
		"- No survivor's disk is an older copy, such as a restored image. Otherwise acknowledged writes can be lost.")
	if len(plan.MissingNames) > 0 {
		fmt.Fprintf(output, "- The missing nodes (%s) are stopped, and not just cut off. They stay stopped until most studios have "+
			"pinned the new generation.\n", strings.Join(plan.MissingNames, ", "))
	}
	fmt.Fprintln(output, "- No other administrator's home has started a recovery that reached none of these survivors' disks.")
	if len(plan.RetiredNames) > 0 {
		fmt.Fprintf(output, "\nThe survivors replace the data of %s.\n", strings.Join(plan.RetiredNames, ", "))
	}
	if len(plan.Risks) > 0 {
		fmt.Fprintf(output, "\nWARNING: %s. Whatever was acknowledged after index %d of %s WILL BE LOST.\n",
			strings.Join(plan.Risks, ", and "), plan.Source.Last.Index, plan.Source.Name)
		fmt.Fprintln(output, lossDescription)
		fmt.Fprintf(output, "A mix without a delta that was requested after index %d is forgotten, even if it was acknowledged.\n",
			min(plan.Source.CommitIndex, plan.Source.Applied.Index))
	} else {
		fmt.Fprintln(output, "\nIf that is true, the survivors hold every acknowledged write.")
	}
	return err
}
