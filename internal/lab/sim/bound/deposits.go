package bound

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// DepositCosts holds the mean costs of a run whose mixes use deposits.
type DepositCosts struct {
	// A requester spends NewStyleCPUSeconds on the first of its mixes with a partner's style, and ReusedStyleCPUSeconds on each other.
	NewStyleCPUSeconds    float64 `json:"new_style_cpu_s"`
	ReusedStyleCPUSeconds float64 `json:"reused_style_cpu_s"`
	AssemblyCPUSeconds    float64 `json:"assembly_cpu_s"`
	DepositBytes          float64 `json:"deposit_bytes"`
	VersionBytes          float64 `json:"version_bytes"`
	// Requesters holds, by studio index, the totals to which the costs were fitted. It may be nil.
	Requesters []StyleTotals `json:"-"`
}

// StyleTotals is what the partners' styles cost one requester in a run.
type StyleTotals struct{ NewCount, ReusedCount, CPUSeconds float64 }

// FitStyleCosts estimates by least squares the CPU time of a new and of a reused style. Together they explain the total.
func FitStyleCosts(requesters []StyleTotals) (newCPUSeconds, reusedCPUSeconds float64) {
	// Each use of a style is a verification, which a first use extends by a training.
	totals := make([]taskTotals, len(requesters))
	for i, requester := range requesters {
		totals[i] = taskTotals{requester.NewCount, requester.NewCount + requester.ReusedCount, requester.CPUSeconds}
	}
	trainingSeconds, useSeconds := fitTaskCosts(totals, math.Inf(1))
	return trainingSeconds + useSeconds, useSeconds
}

// computeSpeedFactor lowers the costs of a requester whose tasks took less than the mean. CPU time grows while the host's
// hardware threads are all busy, and the slowest requesters still work when the host is idle again.
func (c DepositCosts) computeSpeedFactor(studioIndex int) float64 {
	if studioIndex >= len(c.Requesters) {
		return 1
	}
	totals := c.Requesters[studioIndex]
	if meanSeconds := totals.NewCount*c.NewStyleCPUSeconds + totals.ReusedCount*c.ReusedStyleCPUSeconds; totals.CPUSeconds < meanSeconds {
		return totals.CPUSeconds / meanSeconds
	}
	return 1
}

// styleKey is a partner's style at one requester.
type styleKey struct{ requester, studio, style string }

// request is a mix as one server sees it.
type request struct {
	atSeconds float64
	// delaySeconds pass before the server can start.
	delaySeconds float64
	styles       []styleKey
}

// server is a requester's slots or its downlink, or the host's cores.
type server struct {
	// requests are in order of time.
	requests []request
	// A mix takes mixSeconds, useSeconds for each of its styles, and firstUseSeconds more for a style that no earlier mix has.
	mixSeconds, useSeconds, firstUseSeconds float64
}

// ComputeDepositBound returns the bounds of mixes whose deposits exist, so that only the requesters work. A requester
// downloads each mix's version and each partner's deposit once, trains each style once, and verifies it in each further mix.
func ComputeDepositBound(load *scenario.Scenario, costs DepositCosts, hostCoreCount int) LowerBound {
	result := LowerBound{DepositCosts: &costs}
	if len(load.Mixes) == 0 {
		return result
	}
	newComputeServer := func(secondsPerUnit float64) *server {
		return &server{
			mixSeconds: costs.AssemblyCPUSeconds * secondsPerUnit, useSeconds: costs.ReusedStyleCPUSeconds * secondsPerUnit,
			firstUseSeconds: (costs.NewStyleCPUSeconds - costs.ReusedStyleCPUSeconds) * secondsPerUnit,
		}
	}
	host := newComputeServer(1 / float64(hostCoreCount))
	var computeServers, downlinks []*server
	for i, studio := range load.Studios {
		secondsPerByte := computeSecondsPerByte(studio.DownlinkKbps)
		computeServers = append(computeServers, newComputeServer(costs.computeSpeedFactor(i)*studio.ComputeSlowdown/float64(studio.ComputeSlots)))
		downlinks = append(downlinks, &server{mixSeconds: costs.VersionBytes * secondsPerByte, firstUseSeconds: costs.DepositBytes * secondsPerByte})
	}
	byTime := func(first, second scenario.Mix) int { return cmp.Compare(first.AtSeconds, second.AtSeconds) }
	for _, mix := range slices.SortedStableFunc(slices.Values(load.Mixes), byTime) {
		studioIndex, next := load.FindStudio(mix.Requester), request{atSeconds: mix.AtSeconds}
		for _, share := range load.ListShares(mix) {
			if share.Studio != mix.Requester {
				next.styles = append(next.styles, styleKey{mix.Requester, share.Studio, share.Style})
			}
		}
		if downlink := downlinks[studioIndex]; len(next.styles) > 0 {
			next.delaySeconds = load.Studios[studioIndex].RoundTripMs / 1000
			result.RoundTripSeconds = max(result.RoundTripSeconds, next.delaySeconds)
			downlink.requests = append(downlink.requests, next)
			next.delaySeconds += downlink.mixSeconds
		}
		computeServers[studioIndex].requests, host.requests = append(computeServers[studioIndex].requests, next), append(host.requests, next)
	}
	omittedCount := countOmittedMixes(load)
	var pathSeconds []float64
	for _, slots := range computeServers {
		for i, next := range slots.requests {
			pathSeconds = append(pathSeconds, next.delaySeconds+slots.computeWorkSeconds(i, i+1, 0))
		}
	}
	slices.Sort(pathSeconds)
	result.P99CriticalPathSeconds = pathSeconds[len(pathSeconds)-1-omittedCount]
	for total, servers := range map[*float64][]*server{
		&result.BusiestComputeSeconds: computeServers, &result.BusiestDownlinkSeconds: downlinks, &result.HostComputeSeconds: {host},
	} {
		for _, used := range servers {
			*total = max(*total, used.computeWorkSeconds(0, len(used.requests), 0))
		}
		result.Seconds = max(result.Seconds, *total, result.RoundTripSeconds)
		result.P99QueueingSeconds = max(result.P99QueueingSeconds, computeLongestQueueSeconds(servers, omittedCount))
	}
	result.P99Seconds = max(result.P99CriticalPathSeconds, result.P99QueueingSeconds)
	return result
}

// computeLongestQueueSeconds gives each of omittedCount omissions to the server whose bound is then the largest, which is optimal.
func computeLongestQueueSeconds(servers []*server, omittedCount int) float64 {
	seconds, omittedCounts := make([]float64, len(servers)), make([]int, len(servers))
	for i, used := range servers {
		seconds[i] = used.computeQueueSeconds(0)
	}
	for range omittedCount {
		i := floats.MaxIdx(seconds)
		omittedCounts[i]++
		seconds[i] = min(seconds[i], servers[i].computeQueueSeconds(omittedCounts[i]))
	}
	return floats.Max(seconds)
}

// computeQueueSeconds bounds the longest duration of the server's mixes, omittedCount of them aside. The mixes that are requested
// within a window are served between its start and its end plus that duration.
func (s *server) computeQueueSeconds(omittedCount int) (bound float64) {
	step := len(s.requests)/windowStepCount + 1
	for start := 0; start < len(s.requests); start += step {
		for end := len(s.requests); end > start+omittedCount; end -= step {
			releaseSeconds := math.Inf(1)
			for _, next := range s.requests[start:end] {
				releaseSeconds = min(releaseSeconds, next.atSeconds+next.delaySeconds)
			}
			bound = max(bound, releaseSeconds+s.computeWorkSeconds(start, end, omittedCount)-s.requests[end-1].atSeconds)
		}
	}
	return bound
}

// computeWorkSeconds bounds the work that requests[start:end] add to the earlier ones, without any omittedCount of them.
func (s *server) computeWorkSeconds(start, end, omittedCount int) float64 {
	useCounts := map[styleKey]int{}
	for _, next := range s.requests[start:end] {
		for _, style := range next.styles {
			useCounts[style]++
		}
	}
	for _, earlier := range s.requests[:start] {
		for _, style := range earlier.styles {
			delete(useCounts, style)
		}
	}
	seconds, savings := s.firstUseSeconds*float64(len(useCounts)), make([]float64, end-start)
	for i, next := range s.requests[start:end] {
		savings[i] = s.mixSeconds + s.useSeconds*float64(len(next.styles))
		seconds += savings[i]
		for _, style := range next.styles {
			// A first use is saved only if all mixes of the style are omitted, so they share the saving.
			if useCount := useCounts[style]; useCount > 0 && useCount <= omittedCount {
				savings[i] += s.firstUseSeconds / float64(useCount)
			}
		}
	}
	slices.Sort(savings)
	return seconds - floats.Sum(savings[len(savings)-omittedCount:])
}
