package external

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestHeadContinuesAfterAnotherMembersHeadHasRaisedTheVersion(t *testing.T) {
	template := newTestLayout(t).GetManifest().CloneVT()
	template.Phases[len(template.Phases)-1].RoundCount = 3
	definition, err := model.NewModel(template, make([]float32, 3), make([]float32, 3))
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	var rowCounts []uint32
	_, err = trainHeadInRounds(layout, &apiv1.HeadTask{Version: 4}, HeadProgress{Version: 3, RoundCount: 1}, nil,
		func(round *apiv1.RoundTask) (*apiv1.RoundResult, error) {
			rowCounts = append(rowCounts, round.GetRowCount())
			return new(apiv1.RoundResult), nil
		})
	require.NoError(t, err)
	require.Equal(t, []uint32{1, 2}, rowCounts)
}
