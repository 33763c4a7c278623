package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/shell"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --output DIR --node NAME=HOST ...",
		Short: "Create the authority and the home of the administrator and of each node",
		Long: `Create a certificate authority, the administrator's home DIR/admin, and the home DIR/NAME
of each of 1, 3 or 5 nodes. Move each node's home to its machine. Running the command again changes nothing.`,
		Example: `  sketchmix cluster init --output consortium \
    --node node-1=a.example.org --node node-2=b.example.org --node node-3=c.example.org
  sketchmix cluster init --output trial --node node-1=127.0.0.1:7400:7401`,
		Args: cobra.NoArgs,
	}
	homes := addHomeFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		nodes, err := homes.parseNodes()
		if err != nil {
			return err
		}
		isCreated, err := admin.InitCluster(homes.outputDirectory, nodes)
		if err != nil {
			return err
		}
		result := outcome{"is_created": isCreated, "admin_home": homes.getHome(admin.AdminHomeName), "nodes": nodes}
		if !isCreated {
			return printOutcome(command, result, homes.outputDirectory+" already holds this cluster. Nothing was changed.")
		}
		return printOutcome(command, result, homes.describeAdminHome(), homes.describeNodeHomes(nodes))
	}
	return command
}

// homeFlags are the flags of the commands that create the homes of nodes.
type homeFlags struct {
	outputDirectory string
	specifications  []string
}

func addNodeFlag(command *cobra.Command) *homeFlags {
	flags := &homeFlags{}
	command.Flags().StringSliceVar(&flags.specifications, "node", nil,
		"`NAME=HOST`[:CLIENT_PORT:PEER_PORT] of a node; the default ports are 7400 and 7401")
	markFlagsRequired(command, "node")
	return flags
}

func addHomeFlags(command *cobra.Command) *homeFlags {
	flags := addNodeFlag(addOutcomeFlag(command))
	command.Flags().StringVar(&flags.outputDirectory, "output", "", "`directory` in which to create the homes")
	markFlagsRequired(command, "output")
	return flags
}

func (f *homeFlags) parseNodes() ([]pki.Node, error) {
	var nodes []pki.Node
	for _, specification := range f.specifications {
		node, err := admin.ParseNode(specification)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func (f *homeFlags) getHome(name string) string { return filepath.Join(f.outputDirectory, name) }

func (f *homeFlags) describeAdminHome() string {
	return fmt.Sprintf("Created the administrator's home %s. Back it up: it holds the only copy of the authority's key.",
		f.getHome(admin.AdminHomeName))
}

func (f *homeFlags) describeNodeHomes(nodes []pki.Node) string {
	lines := []string{"Move each node's home to its machine, keep no copy of it, and start the node:"}
	for _, node := range nodes {
		lines = append(lines,
			fmt.Sprintf("  sketchmix coordinator run --home %s  # %s", shell.QuoteArgument(f.getHome(node.Name)), node.ClientAddress))
	}
	return strings.Join(lines, "\n")
}
