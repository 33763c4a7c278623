package cli

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func newClusterInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --output DIR --node NAME=HOST ...",
		Short: "Create the authority and the home of the administrator and of each node",
		Long: `Create a certificate authority, the administrator's home DIR/admin, and the home DIR/NAME of each of 1, 3 or 5 nodes.
Move each node's home to its machine. Running the command again changes nothing.`,
		Example: `  sketchmix cluster init --output consortium --node node-1=a.example.org --node node-2=b.example.org --node node-3=c.example.org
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
		output := command.OutOrStdout()
		if !isCreated {
			fmt.Fprintf(output, "%s already holds this cluster. Nothing was changed.\n", homes.outputDirectory)
			return nil
		}
		homes.printAdminHome(output)
		homes.printStartInstructions(output, nodes)
		return nil
	}
	return command
}

// homeFlags are the flags of the commands that create the homes of nodes.
type homeFlags struct {
	outputDirectory string
	specifications  []string
}

func addHomeFlags(command *cobra.Command) *homeFlags {
	flags := &homeFlags{}
	command.Flags().StringVar(&flags.outputDirectory, "output", "", "`directory` in which to create the homes")
	command.Flags().StringSliceVar(&flags.specifications, "node", nil, "`NAME=HOST`[:CLIENT_PORT:PEER_PORT] of a node; the default ports are 7400 and 7401")
	markFlagsRequired(command, "output", "node")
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

func (f *homeFlags) printAdminHome(output io.Writer) {
	fmt.Fprintf(output, "Created the administrator's home %s. Back it up: it holds the only copy of the authority's key.\n",
		filepath.Join(f.outputDirectory, admin.AdminHomeName))
}

func (f *homeFlags) printStartInstructions(output io.Writer, nodes []pki.Node) {
	fmt.Fprintln(output, "Move each node's home to its machine, keep no copy of it, and start the node:")
	for _, node := range nodes {
		fmt.Fprintf(output, "  sketchmix coordinator run --home %s  # %s\n", filepath.Join(f.outputDirectory, node.Name), node.ClientAddress)
	}
}
