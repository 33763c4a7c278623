// Package bench drives a running cluster with synthetic studios that use the real client, mutual TLS and the codec.
// It measures the acknowledgements and checks every version.
package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// namePrefix begins the IDs of the studios and the name of the model.
	namePrefix = "bench-"
	// maxWorkstationCount is below a node's limit of connections per studio.
	maxWorkstationCount = 100
	// stepTimeout bounds each step before and after the load.
	stepTimeout = 5 * time.Minute
	// callCount is the number of concurrent calls in those steps.
	callCount = 64
)

// Config describes one run.
type Config struct {
	Admin *admin.Client
	// Dial opens the studios' connections.
	Dial   client.DialFunc
	Logger *slog.Logger

	StudioCount, MixCount, DeltaBytes int
	// RoundCount is the number of averaged rounds. One sealed head per member, of the same size, follows them.
	RoundCount uint32
	// WorkstationCount is the number of connections per studio. All upload, and one also receives the versions.
	WorkstationCount int
	// UploadsPerSecond is the rate of an open loop. If it is 0, InflightCount uploads are always in progress.
	UploadsPerSecond float64
	InflightCount    int
	// Warmup precedes Duration and is not measured.
	Warmup, Duration time.Duration
	// FloodKind is empty, or one of FloodKinds for a further studio that floods the nodes in the second half of Duration.
	FloodKind string
	// AllowRealStudios permits a run on a cluster that has other studios than those of a benchmark.
	AllowRealStudios bool
}

func (c Config) validateLimits() error {
	switch {
	case c.StudioCount < apiv1.MinCohortSize:
		return fmt.Errorf("--studios is %d, expected at least %d", c.StudioCount, apiv1.MinCohortSize)
	case c.MixCount < 1:
		return fmt.Errorf("--mixes is %d, expected at least 1", c.MixCount)
	case c.RoundCount < 1:
		return fmt.Errorf("--rounds is %d, expected at least 1", c.RoundCount)
	case c.WorkstationCount < 1 || c.WorkstationCount > maxWorkstationCount:
		return fmt.Errorf("--workstations is %d, expected 1 to %d", c.WorkstationCount, maxWorkstationCount)
	case !(c.UploadsPerSecond >= 0):
		return fmt.Errorf("--rate is %v, expected a positive number, or 0 for saturation", c.UploadsPerSecond)
	case c.InflightCount < 1:
		return fmt.Errorf("--inflight is %d, expected at least 1", c.InflightCount)
	case c.Warmup < 0 || c.Duration < time.Second:
		return fmt.Errorf("--warmup is %v and --duration is %v, expected at least 0s and 1s", c.Warmup, c.Duration)
	case c.FloodKind != "" && (!slices.Contains(FloodKinds, c.FloodKind) || c.Duration < 2*time.Second):
		return fmt.Errorf("--flood is %q with a --duration of %v, expected one of %q and at least 2s", c.FloodKind, c.Duration, FloodKinds)
	}
	return nil
}

// run is the state of one benchmark.
type run struct {
	Config
	// ctx ends with the first failed call or check as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc
	// studioPrefix differs between runs, so that several machines can drive one cluster.
	studioPrefix string
	layout       *model.Layout
	studios      []*studio
	cohorts      *cohortSampler
	ready        *taskPool
	recorder     *recorder
	checks       checkCounters
	flood        *flood
	// mixes maps the ID of each mix that has not been checked yet to its *mix.
	mixes     sync.Map
	lastMixID atomic.Uint64
	// controlMutex is held for reading while a mix is completed and replaced, and for writing once the load has ended.
	controlMutex sync.RWMutex
}

// Run enrolls the studios, applies the load, checks the results and removes the studios. A failed check is an error.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	if err := config.validateLimits(); err != nil {
		return nil, err
	}
	r := &run{
		Config: config, studioPrefix: namePrefix + strings.ToLower(rand.Text()[:6]),
		cohorts: newCohortSampler(config.StudioCount), ready: newTaskPool(), recorder: new(recorder),
	}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	if err := r.runStep("prepare the cluster", 1, r.prepareCluster); err != nil {
		return nil, err
	}
	r.studios = make([]*studio, r.StudioCount)
	defer func() { err = errors.Join(err, r.removeStudios(context.WithoutCancel(ctx))) }()
	if err := r.runStep("enroll and connect the studios", r.StudioCount, r.startStudio); err != nil {
		return nil, err
	}
	if err := r.runStep("create the mixes", r.MixCount, func(ctx context.Context, index int) error {
		return r.createMix(ctx, index%r.StudioCount)
	}); err != nil {
		return nil, err
	}
	if r.FloodKind != "" {
		if err := r.runStep("enroll the flooding studio", 1, r.prepareFlood); err != nil {
			return nil, err
		}
	}
	if report, err = r.measureLoad(); err != nil {
		return nil, err
	}
	if err := r.checkOpenMixes(); err != nil {
		return nil, err
	}
	report.Checks = r.checks.getTotals()
	return report, nil
}

// runStep calls action for each index below count.
func (r *run) runStep(name string, count int, action func(ctx context.Context, index int) error) error {
	r.Logger.Info("next step", "step", name)
	if err := runConcurrently(r.ctx, count, action); err != nil {
		r.fail(fmt.Errorf("%s: %w", name, err))
	}
	return context.Cause(r.ctx)
}

func runConcurrently(ctx context.Context, count int, action func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callCount)
	for index := range count {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return action(ctx, index)
		})
	}
	return group.Wait()
}

func (r *run) prepareCluster(ctx context.Context, _ int) error {
	synthetic, err := loadmodel.NewModel(r.DeltaBytes)
	if err != nil {
		return err
	}
	// The studios share one rate, so a studio can wait for minutes without being at fault.
	synthetic.Manifest.RoundTimeoutMs = uint64((10 * time.Minute).Milliseconds())
	synthetic.Manifest.Name, synthetic.Manifest.Phases[0].RoundCount = fmt.Sprint(namePrefix, r.DeltaBytes, "-",
		r.RoundCount), r.RoundCount
	if r.layout, err = model.NewLayout(synthetic); err != nil {
		return err
	}
	overviewCtx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	overview, err := r.Admin.GetOverview(overviewCtx)
	if err != nil {
		return err
	}
	for _, existing := range overview.GetStudios() {
		if !r.AllowRealStudios && !existing.GetIsRemoved() && !strings.HasPrefix(existing.GetId(), namePrefix) {
			return fmt.Errorf("the cluster has studio %q, whose mixes the load would delay, and a run leaves records "+
				"behind: use a separate cluster, or pass --allow-real-studios", existing.GetId())
		}
	}
	settings := overview.GetSettings()
	if needed := uint64((r.MixCount + r.StudioCount - 1) / r.StudioCount); needed > settings.GetMaxConcurrentMixCount() {
		return fmt.Errorf("each studio would request %d mixes at once, and the limit is %d: raise --studios, or run "+
			"`sketchmix admin settings --max-concurrent-mixes %[1]d`",
			needed, settings.GetMaxConcurrentMixCount())
	}
	r.Logger.Warn("this run leaves a model, the records of its removed studios, and its ended mixes in the cluster",
		"model", synthetic.Manifest.Name, "studio_prefix", r.studioPrefix,
		"weight_retention", time.Duration(settings.GetWeightRetentionMs())*time.Millisecond,
		"receipt_retention", time.Duration(settings.GetReceiptRetentionMs())*time.Millisecond)
	return r.Admin.RegisterModel(ctx, synthetic)
}
