package studio

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestListCursorAdvancesDuringASession(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	partner, requester := studios[0], cluster.EnrollStudio("requester").NewClient(t)
	partner.startAgent()
	coordinatortest.WaitUntil(t, "the agent has copied the empty list", func() bool {
		isCopied, err := partner.agent.store.HasCopiedHistory()
		return err == nil && isCopied
	})
	for index := range 120 {
		mix, err := requester.CreateMix(partner.ctx, &apiv1.MixRequest{
			Id: fmt.Sprint("mix-", index), Model: testModelName, HeadKey: make([]byte, 32),
			Cohort: []*apiv1.Share{{Studio: "requester", WeightPpm: 500_000}, {Studio: "a", WeightPpm: 500_000}},
		})
		require.NoError(t, err)
		_, err = requester.CancelMix(partner.ctx, mix.GetSpec().GetNumber())
		require.NoError(t, err)
	}
	coordinatortest.WaitUntil(t, "the next connection lists at most 20 mixes", func() bool {
		cursor, err := partner.agent.store.GetListCursor()
		return err == nil && cursor >= 100
	})
}
