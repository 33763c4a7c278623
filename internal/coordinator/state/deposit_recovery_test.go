package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestDepositsOutlastALosslessRecoveryOnceTheirOwnerHasReported(t *testing.T) {
	for name, report := range map[string]*commitRequest{"unchanged": {}, "lost withdrawal": {WithdrawnStyles: []string{""}}} {
		t.Run(name, func(t *testing.T) {
			f := newDepositFixture(t)
			finished, unfinished := f.createDepositMix("a", "b"), f.createDepositMix("a", "b")
			f.requireApplied(f.newComplete(finished))
			f.tick = &statepb.Tick{Term: 5<<20 + 1}
			f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: f.tick}})
			f.commitDecisions("a", &commitRequest{})
			f.commitDecisions("b", &commitRequest{IsPartial: true})

			later := f.createDepositMix("a", "b")
			require.Zero(t, f.getStatus(later).Version)
			f.requireRefused(newDelivery("a", finished, 1), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
			f.requireRefused(f.newCheckedComplete(unfinished, 0), apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED)
			f.requireApplied(newDelivery("a", unfinished, 1))
			require.Empty(t, f.getMix(unfinished).Usage.DeliveryCounts)
			require.Equal(t, []uint64{finished}, f.listEndedOrigins("a", finished))

			if f.commitDecisions("b", report); len(report.WithdrawnStyles) > 0 {
				f.requireRefused(newDelivery("a", finished, 1), depositEnded)
				require.Zero(t, f.getStatus(later).Version)
				require.Equal(t, needsDeposit, f.getStatus(unfinished).Members[1].DepositNeed)
				return
			}
			f.requireApplied(newDelivery("a", finished, 1))
			require.EqualValues(t, 1, f.getStatus(later).Version)
			require.True(t, f.requestReuse(later, finished))
			f.requireApplied(newDelivery("a", unfinished, 1))
			f.requireApplied(f.newCheckedComplete(unfinished, 0))
		})
	}
}
