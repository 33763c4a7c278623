package cli

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/heapgrowth"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/lab/simagent"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
)

type studioRunOptions struct {
	config       studio.Config
	historyPath  string
	simulation   simagent.Options
	maxCoreCount int
}

func newStudioRunCommand() *cobra.Command {
	var options studioRunOptions
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the studio's agent, which trains its mixes and serves the designers' commands, or its standby",
		Example: "  sketchmix studio run\n" +
			"  sketchmix studio run --max-cores 4 --max-uplink-kbps 500 --proxy http://proxy.example.com:3128",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runStudio(command, options) },
	}
	flags, config := command.Flags(), &options.config
	flags.StringVar(
		&config.DataDirectory,
		"data",
		"",
		"`directory` with photos/ and sketches/ (default: the one given to studio join)",
	)
	flags.StringSliceVar(
		&config.PreparedModels,
		"models",
		nil,
		"built-in `models` to prepare at start; the first is the default of new mixes (default: the one that suits the data)",
	)
	flags.IntVar(
		&config.SlotCount,
		"slots",
		0,
		"training tasks that run at once, each on one thread (default: half of the cores)",
	)
	flags.IntVar(
		&options.maxCoreCount,
		"max-cores",
		0,
		"cap on the cores of all work, including image decoding and drawing (default: no cap)",
	)
	flags.IntVar(&config.MaxUplinkKbps, "max-uplink-kbps", 0, "cap on the uplink, in 1,000 bit/s (default: no cap)")
	flags.StringVar(&config.ProxyURL, "proxy", "", "`URL` of an HTTP CONNECT proxy through which to reach the coordinator nodes, "+
		`or "" for HTTPS_PROXY and NO_PROXY (default: the one given to studio join)`)
	flags.StringVar(
		&config.ListenAddress,
		"listen",
		"",
		"loopback `address` of the local API and the designer's page (default: 127.0.0.1 and a free port)",
	)
	flags.StringVar(
		&config.LANListenAddress,
		"lan-listen",
		"",
		"`address`, such as :7443, at which the designer's page is also served with TLS (default: none)",
	)
	flags.StringVar(
		&config.HookCommand,
		"hook",
		"",
		"shell `command` that is run for each event, with its JSON on standard input",
	)
	flags.Var(
		(*byteSize)(&config.WorkspaceQuotaBytes),
		"designer-quota",
		"space for each account's photos and sketches (default 2GiB)",
	)
	flags.StringVar(
		&config.WorkerListenAddress,
		"worker-listen",
		"",
		"`address` of the TLS port for workers, such as :7461 (default: none)",
	)
	flags.StringVar(
		&options.historyPath,
		"history",
		"",
		"`file` to which the traffic with the coordinator is appended, for sketchmix verify",
	)
	options.simulation.AddFlags(flags)
	command.MarkFlagsMutuallyExclusive("data", "drawn-data")
	return command
}

func runStudio(command *cobra.Command, options studioRunOptions) (err error) {
	config := options.config
	config.Home, config.Logger, config.Release = getHome(command), newServiceLogger(command), getBuildVersion()
	if credentials, err := pki.OpenCredentials(config.Home); err == nil && !command.Flag("proxy").Changed { // studio.New reports err.
		config.ProxyURL = credentials.GetProfile().ProxyURL
	}
	if options.maxCoreCount < 0 {
		return fmt.Errorf("--max-cores is %d, expected at least 1, or 0 for no cap", options.maxCoreCount)
	}
	if options.maxCoreCount > 0 {
		runtime.GOMAXPROCS(min(options.maxCoreCount, runtime.NumCPU()))
	}
	if err := options.simulation.Configure(&config); err != nil {
		return err
	}
	if options.historyPath != "" {
		recorder, openErr := openStudioRecorder(config.Home, options.historyPath)
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, recorder.Close()) }()
		config.Observer = recorder
	}
	heapgrowth.Limit(96 << 20)
	return studio.Run(command.Context(), config, options.simulation.RunAgent)
}

func openStudioRecorder(home, path string) (*history.Recorder, error) {
	credentials, err := pki.OpenRoleCredentials(home, pki.RoleStudio)
	if err != nil {
		return nil, err
	}
	return history.OpenRecorder(path, credentials.GetIdentity().Name)
}
