package policymodel

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/sim/bound"
	"github.com/sketchmix/sketchmix/internal/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

var workloads = map[string]workload{
	"heavy": {"heavy", [2]uint32{8, 4}, [2]float64{0.025, 0.012}, [2]int{400, 200}, 0.35},
	"light": {"light", [2]uint32{4, 1}, [2]float64{0.005, 0.010}, [2]int{400, 1500}, 0.06},
	"mid":   {"mid", [2]uint32{4, 1}, [2]float64{0.010, 0.020}, [2]int{400, 1500}, 0.15},
	"large": {"large", [2]uint32{11, 1}, [2]float64{0.001, 0.001}, [2]int{390000, 390000}, 0},
}

func TestCompare(t *testing.T) {
	scheduler.Knobs = map[string]float64{"minms": 250}
	for _, entry := range strings.Fields(os.Getenv("K")) {
		name, value, _ := strings.Cut(entry, "=")
		scheduler.Knobs[name], _ = strconv.ParseFloat(value, 64)
	}
	line := fmt.Sprintf("%-75s", os.Getenv("K"))
	for _, name := range strings.Fields(os.Getenv("W")) {
		w := workloads[name]
		var p50, p99, ratio, worst float64
		paths := strings.Fields(os.Getenv("S"))
		for _, path := range paths {
			description, err := scenario.ReadFile(path)
			require.NoError(t, err)
			d := runScenario(t, description, w)
			g := make([]float64, 40)
			for i, s := range description.Studios {
				n := 0.0
				for _, m := range description.Mixes {
					if m.Requester == s.ID {
						g[i] += float64(len(m.Weights)-1) * w.partnerCPUSeconds
						n++
					}
				}
				g[i] /= max(n, 1)
			}
			b := bound.ComputeLowerBound(bound.Workload{Scenario: description, GeneratorCPUSeconds: g, HostCoreCount: 1000, Phases: []bound.Phase{
				{RoundCount: int(w.roundCounts[0]), TaskCPUSeconds: w.roundCPUSeconds[0], DeltaBytes: float64(w.deltaBytes[0]), UpdateBytes: float64(w.deltaBytes[0])},
				{RoundCount: int(w.roundCounts[1]), IsPerMember: true, TaskCPUSeconds: w.roundCPUSeconds[1], DeltaBytes: float64(w.deltaBytes[1])}}}).Seconds
			p50, p99, ratio, worst = p50+d[149], p99+d[296], ratio+d[296]/b, max(worst, d[296]/b)
		}
		n := float64(len(paths))
		line += fmt.Sprintf(" | %s %.2f %.2f x%.3f (%.2f)", name, p50/n, p99/n, ratio/n, worst)
	}
	fmt.Println(line)
}
