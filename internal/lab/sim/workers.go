package sim

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// lastKillProgress is the fraction of the planned rounds that has committed when the last worker is killed.
const lastKillProgress = 0.8

// WorkerReport sums all worker processes. The task counts are those since each agent's last start.
type WorkerReport struct {
	ProcessCount       int    `json:"processes"`
	KilledCount        int    `json:"killed"`
	CompletedTaskCount uint64 `json:"completed_tasks"`
	FailedTaskCount    uint64 `json:"failed_tasks"`
	LostTaskCount      uint64 `json:"lost_tasks"`
}

// killWorkers kills Config.KilledWorkerFraction of the workers, chosen by the scenario's seed. It spreads the kills over
// the committed rounds, so that they occur in the middle of the work on a host of any speed.
func (s *Simulation) killWorkers(ctx context.Context) {
	var workers []*process.Process
	for _, studio := range s.Consortium.Studios {
		workers = append(workers, studio.Workers...)
	}
	report := &s.report.Workers
	report.ProcessCount = len(workers)
	killCount := int(math.Round(s.config.KilledWorkerFraction * float64(len(workers))))
	plannedRoundCount := float64(len(s.mixes)) * float64(admin.CountRounds(s.Consortium.Manifest))
	if model, isBuiltIn := gan.GetConfig(s.Consortium.Manifest.GetName()); isBuiltIn && model.HasDeposits {
		plannedRoundCount = float64(len(s.mixes))
	}
	for _, index := range rand.New(rand.NewPCG(uint64(s.config.Scenario.Seed), 0)).Perm(len(workers))[:killCount] {
		dueRoundCount := int(math.Ceil(lastKillProgress * plannedRoundCount * float64(report.KilledCount+1) / float64(killCount)))
		for committedCount, _ := s.countRounds(); committedCount < dueRoundCount; committedCount, _ = s.countRounds() {
			if clock.SleepUntil(ctx, time.Now().Add(roundPollInterval)) != nil {
				return
			}
		}
		workers[index].Kill()
		report.KilledCount++
	}
}

func (s *Simulation) reportWorkerTasks(ctx context.Context) {
	report := &s.report.Workers
	for _, studio := range s.Consortium.Studios {
		if len(studio.Workers) == 0 {
			continue
		}
		workers, _ := studio.ListWorkers(ctx) // An agent that is down has no counters.
		for _, worker := range workers {
			report.CompletedTaskCount += worker.GetTasks().GetCompletedCount()
			report.FailedTaskCount += worker.GetTasks().GetFailedCount()
			report.LostTaskCount += worker.GetTasks().GetLostCount()
		}
	}
}
