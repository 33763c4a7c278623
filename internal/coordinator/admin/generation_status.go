package admin

import (
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/generation"
)

// GenerationReport says how many studios remember the cluster's latest recovery or growth.
type GenerationReport struct {
	Generation      string   `json:"generation"`
	WitnessCount    int      `json:"witness_count"`
	UnpinnedStudios []string `json:"unpinned_studios"`
	// IsPinned reports that most witnesses have pinned Generation, so that retired nodes cannot serve when they start.
	IsPinned bool `json:"is_pinned"`
	// IsChanging reports that a join, a removal or a new key of a studio waits until every member has stored it.
	IsChanging bool `json:"is_changing"`
}

// String returns the line of `cluster status`.
func (r GenerationReport) String() string {
	if r.WitnessCount == 0 {
		return r.Generation + "; no studio is a witness yet, so start a retired node only where it reaches the others"
	}
	line := fmt.Sprintf("%s, pinned by %d of %d studios", r.Generation, r.WitnessCount-len(r.UnpinnedStudios), r.WitnessCount)
	if r.IsChanging {
		line += "; recent joins and removals count once every node runs"
	}
	return line
}

func (s *ClusterStatus) describePins(pins *apiv1.PinReport) {
	unpinned, witnessCount := append([]string{}, pins.GetUnpinnedStudios()...), int(pins.GetWitnessCount())
	s.Generation = GenerationReport{pins.GetGeneration(), witnessCount, unpinned, pins.GetIsPinned(), pins.GetIsChanging()}
	if witnessCount > 0 && !s.Generation.IsPinned {
		s.addWarning("start no retired node and no old copy of a node until most studios have pinned the generation; "+
			"%d of %d have not: %s", len(unpinned), witnessCount, generation.FormatStudios(unpinned))
	}
}
