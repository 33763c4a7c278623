package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

// defaultRegistrationTimeout lets the largest model cross links of about 5 Mbit/s between the nodes.
const defaultRegistrationTimeout = 5 * time.Minute

func newAdminModelCommand() *cobra.Command {
	return newGroupCommand("model", "Register and list the models that mixes can train",
		"  sketchmix admin model list --home consortium/admin",
		newAdminModelRegisterCommand(), newAdminModelListCommand())
}

func newAdminModelRegisterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "register MANIFEST.json WEIGHTS.safetensors",
		Short: "Register a discriminator with its initial weights and its plan of rounds",
		Long: `Register a discriminator. A model is immutable, so a changed model needs a new name. A minimal manifest is

  {"name": "my-model",
   "phases": [{"rounds": 10, "tensors": ["trunk.*"]}, {"rounds": 2, "tensors": ["head"], "per_member": true}]}

It must name every tensor in the weights. docs/external-trainers.md lists the other fields.`,
		Example: "  sketchmix admin model register manifest.json discriminator.safetensors --home consortium/admin",
		Args:    cobra.ExactArgs(2),
	}
	addOutcomeFlag(command)
	return runWithAdminClient(command, defaultRegistrationTimeout,
		func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
			built, err := readModelFiles(arguments[0], arguments[1])
			if err != nil {
				return err
			}
			if err := adminClient.RegisterModel(ctx, built); err != nil {
				return err
			}
			name := built.GetManifest().GetName()
			return printOutcome(command, outcome{"name": name}, "Registered "+name+".")
		})
}

func readModelFiles(manifestPath, weightsPath string) (*apiv1.Model, error) {
	manifestJSON, err := os.ReadFile(manifestPath)
	if err != nil {
		return nil, err
	}
	weights, err := os.ReadFile(weightsPath)
	if err != nil {
		return nil, err
	}
	tensors, err := safetensors.DecodeTensors(weights)
	if err != nil {
		return nil, fmt.Errorf("weights %s: %w", weightsPath, err)
	}
	built, err := admin.BuildModel(manifestJSON, tensors)
	if err != nil {
		return nil, fmt.Errorf("manifest %s: %w", manifestPath, err)
	}
	return built, nil
}

func newAdminModelListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the registered models",
		Example: "  sketchmix admin model list --home consortium/admin",
		Args:    cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print the whole manifests as JSON")
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, _ []string) error {
			overview, err := adminClient.GetShortOverview(ctx)
			if err != nil {
				return err
			}
			if *isJSON {
				list := &apiv1.ManifestList{Manifests: overview.GetManifests(), RetiredModels: overview.GetRetiredModels()}
				return writeJSON(command.OutOrStdout(), list)
			}
			var rows [][]any
			for _, manifest := range overview.GetManifests() {
				roundTimeout := time.Duration(manifest.GetRoundTimeoutMs()) * time.Millisecond
				rows = append(rows, []any{
					manifest.GetName(), len(manifest.GetTensors()), len(manifest.GetPhases()), admin.CountRounds(manifest),
					roundTimeout,
					slices.Contains(overview.GetRetiredModels(), manifest.GetName()),
				})
			}
			return writeTable(command.OutOrStdout(), "MODEL\tTENSORS\tPHASES\tROUNDS\tROUND TIMEOUT\tRETIRED", rows)
		})
}
