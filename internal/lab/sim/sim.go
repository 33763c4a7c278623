// Package sim runs a scenario on real coordinator and studio processes, checks the recorded history, and reports the
// result. docs/simulation.md describes the scenario and the report.
package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

const (
	// recoveryTimeout bounds each step after the timed part that waits for a process to recover from a fault.
	recoveryTimeout = 2 * time.Minute
	diskInterval    = 500 * time.Millisecond
)

// Config describes a simulation.
type Config struct {
	Scenario *scenario.Scenario
	// Executable is the sketchmix binary.
	Executable      string
	OutputDirectory string
	// DataDirectory holds one data set per studio ID. If it is empty, the data is drawn from the scenario's seed.
	DataDirectory string
	// Model is the built-in model of all mixes, and sets the size of drawn data. If it is empty, each requester chooses
	// the one that suits its data.
	Model string
	// PhotosDirectory, if set, holds the photos that each finished generator draws.
	PhotosDirectory string
	// SyntheticDeltaBytes, if positive, replaces training with synthetic deltas of that size.
	SyntheticDeltaBytes int
	Executors           consortium.Executors
	// KilledWorkerFraction of the worker processes are killed during the timed part, and never return.
	KilledWorkerFraction float64
	// IsCold, AgentArguments and TrainingCacheDirectory are as in consortium.Config.
	AgentArguments         []string
	IsCold                 bool
	TrainingCacheDirectory string
	// Timeout bounds the setup and the timed part together.
	Timeout time.Duration
	// KeepsState keeps the homes of all processes in the output directory.
	KeepsState bool
	// Progress receives one line per fault, and one line of FormatProgress per ProgressInterval if it has changed.
	Progress         io.Writer
	ProgressInterval time.Duration
	FormatProgress   func(statuses []*apiv1.MixStatus) string
	// BeforeStop, if set, is called after every mix has ended, while the processes still run.
	BeforeStop func(ctx context.Context, simulation *Simulation) error
}

// Simulation is a scenario in progress.
type Simulation struct {
	Consortium *consortium.Consortium

	config       Config
	photos       []photo
	logDirectory string
	// imageSize is that of the drawn data, in pixels.
	imageSize int
	mixes     []*mixTracker
	// startTime is second 0 of the scenario.
	startTime time.Time
	report    Report

	mutex sync.Mutex // guards faults and config.Progress
	// faults holds the faults that have started.
	faults []*faultRecord
}

// Run runs a simulation and writes its output. It returns a report if the timed part ended, also by the timeout; see
// Report.FindFailure for the verdict. No process is left running when it returns.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	model, isBuiltIn := gan.GetConfig(cmp.Or(config.Model, gan.DefaultModelName))
	if !isBuiltIn {
		var names []string
		for _, definition := range gan.ListDefinitions() {
			names = append(names, definition.GetManifest().GetName())
		}
		return nil, fmt.Errorf("--model is %q, expected one of %s", config.Model, strings.Join(names, ", "))
	}
	simulation := &Simulation{config: config, imageSize: model.ImageSize}
	if err := simulation.prepareFiles(); err != nil {
		return nil, err
	}
	stateDirectory, err := os.MkdirTemp(simulation.config.OutputDirectory, "state-")
	if err != nil {
		return nil, err
	}
	if !config.KeepsState {
		defer func() { err = errors.Join(err, os.RemoveAll(stateDirectory)) }()
	}
	runCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := simulation.runProcesses(runCtx, stateDirectory, fail); err != nil {
		// Except on Linux, a terminal's interrupt also reaches the children, so it takes precedence over their exits.
		for _, cause := range []error{context.Cause(ctx), context.Cause(runCtx)} {
			if cause != nil {
				return nil, cause
			}
		}
		return nil, err
	}
	return &simulation.report, simulation.report.writeFile(filepath.Join(simulation.config.OutputDirectory, ReportName))
}

// prepareFiles validates the input paths and prepares the output directory.
func (s *Simulation) prepareFiles() (err error) {
	config := &s.config
	if config.SyntheticDeltaBytes > 0 && (config.DataDirectory != "" || config.PhotosDirectory != "") {
		return errors.New("--synthetic-delta-bytes trains no generator; remove it, or remove --data and --photos")
	}
	if config.DataDirectory != "" {
		if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
			return err
		}
		for _, studio := range config.Scenario.Studios {
			if _, err := os.Stat(filepath.Join(config.DataDirectory, studio.ID)); err != nil {
				return fmt.Errorf("--data lacks the data set of studio %q: %w", studio.ID, err)
			}
		}
	}
	if config.PhotosDirectory != "" {
		if s.photos, err = listPhotos(config.PhotosDirectory, config.Progress); err != nil {
			return err
		}
	}
	if config.OutputDirectory, err = filepath.Abs(config.OutputDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(config.OutputDirectory, 0o755); err != nil {
		return err
	}
	if err := s.checkPhotosAreNotOutput(); err != nil {
		return err
	}
	if err := s.removeEarlierResults(); err != nil {
		return err
	}
	s.logDirectory, err = createLogDirectory(config.OutputDirectory)
	return err
}

func (s *Simulation) runProcesses(ctx context.Context, stateDirectory string, fail context.CancelCauseFunc) (err error) {
	setupStart := time.Now()
	timedCtx, cancel := context.WithTimeoutCause(ctx, s.config.Timeout, fmt.Errorf("the timeout of %s has passed", s.config.Timeout))
	defer cancel()
	s.Consortium, err = consortium.Start(timedCtx, consortium.Config{
		Scenario: s.config.Scenario, Executable: s.config.Executable,
		StateDirectory: stateDirectory, LogDirectory: s.logDirectory,
		DataDirectory: s.config.DataDirectory, SyntheticDeltaBytes: s.config.SyntheticDeltaBytes, OnFailure: fail,
		Executors: s.config.Executors, Model: s.config.Model, DrawnImageSize: s.imageSize,
		IsCold: s.config.IsCold, AgentArguments: s.config.AgentArguments, TrainingCacheDirectory: s.config.TrainingCacheDirectory,
	})
	if err != nil {
		return fmt.Errorf("setup: %w", err)
	}
	defer s.Consortium.Stop()
	s.initializeReport(time.Since(setupStart))
	s.runTimedPart(ctx, timedCtx, fail)
	if timedCtx.Err() != nil {
		s.report.addError(context.Cause(timedCtx))
	}
	record := s.readCoordinatorRecord(ctx)
	s.reportMixes(record)
	s.drawResults(ctx)
	if s.config.BeforeStop != nil && timedCtx.Err() == nil {
		if err := s.config.BeforeStop(ctx, s); err != nil {
			return err
		}
	}
	s.Consortium.Stop()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	s.reportNodeUsage()
	s.report.addError(s.checkHistory(ctx, record))
	return context.Cause(ctx)
}

// runTimedPart returns once all mixes have ended or timedCtx ends, and every temporary fault has been reverted.
func (s *Simulation) runTimedPart(ctx, timedCtx context.Context, fail context.CancelCauseFunc) {
	firstTerm := s.Consortium.GetTerm(ctx)
	s.startTime = time.Now()
	if err := s.Consortium.EndSetup(); err != nil {
		fail(err)
	}
	s.printEvent("%d nodes and %d studios are ready after %.1f s of setup", len(s.Consortium.Nodes), len(s.Consortium.Studios), s.report.SetupSeconds)
	var mixGroup, backgroundGroup sync.WaitGroup
	for i := range s.config.Scenario.Mixes {
		s.mixes = append(s.mixes, s.newMixTracker(i))
	}
	for _, mix := range s.mixes {
		mixGroup.Go(func() { s.runMix(timedCtx, mix) })
	}
	activeCtx, endActivity := context.WithCancel(timedCtx)
	for i := range s.config.Scenario.Faults {
		backgroundGroup.Go(func() {
			if err := s.runFault(ctx, activeCtx, i); err != nil {
				fail(fmt.Errorf("faults[%d]: %w", i, err))
			}
		})
	}
	backgroundGroup.Go(func() { repeatUntilDone(activeCtx, diskInterval, s.sampleDiskUsage) })
	backgroundGroup.Go(func() { s.killWorkers(activeCtx) })
	var previousLine string
	printProgress := func() {
		if line := s.config.FormatProgress(s.listStatuses()); line != previousLine {
			previousLine = line
			s.printEvent("%s", line)
		}
	}
	backgroundGroup.Go(func() { repeatUntilDone(activeCtx, s.config.ProgressInterval, printProgress) })
	mixGroup.Wait()
	s.report.TimedSeconds = time.Since(s.startTime).Seconds()
	s.reportLinkBytes()
	endActivity()
	backgroundGroup.Wait()
	s.report.ElectionCount = max(s.Consortium.GetTerm(ctx), firstTerm) - firstTerm
	s.reportTasks(ctx)
	s.reportWorkerTasks(ctx)
}

// repeatUntilDone calls action after each interval, and once more when ctx ends.
func repeatUntilDone(ctx context.Context, interval time.Duration, action func()) {
	for isDone := false; !isDone; action() {
		isDone = clock.SleepUntil(ctx, time.Now().Add(interval)) != nil
	}
}

// getScenarioTime converts a time in the scenario to a wall time.
func (s *Simulation) getScenarioTime(seconds float64) time.Time {
	return s.startTime.Add(clock.ConvertSeconds(seconds))
}

func (s *Simulation) printEvent(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, _ = fmt.Fprintf(s.config.Progress, "%6.1f s  %s\n", time.Since(s.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}
