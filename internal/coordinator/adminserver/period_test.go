package adminserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestPeriodReadsOnlyThePagesThatOverlapIt(t *testing.T) {
	t.Parallel()
	var index creationIndex
	mixes := make([]*apiv1.Mix, 40*mixPageSize)
	for i := range mixes {
		mixes[i] = &apiv1.Mix{Spec: &apiv1.MixSpec{Number: uint64(i + 1), CreatedUnixMs: int64(i + 1)}}
		if i+1 == 15_000 { // The clock was set back.
			mixes[i].Spec.CreatedUnixMs = 1000
		}
		index.addMix(mixes[i].Spec)
	}
	listPeriod := func(startUnixMs, endUnixMs int64) (numbers []uint64, readCount int) {
		request := &apiv1.ListMixesRequest{StartUnixMs: &startUnixMs, EndUnixMs: &endUnixMs}
		for {
			page, err := index.findPage(request, func(afterMix uint64) ([]*apiv1.Mix, error) {
				readCount++
				return append([]*apiv1.Mix{}, mixes[afterMix:min(int(afterMix)+mixPageSize, len(mixes))]...), nil
			})
			if require.NoError(t, err); len(page) == 0 {
				return numbers, readCount
			}
			for _, mix := range page {
				numbers, request.AfterMix = append(numbers, mix.Spec.Number), mix.Spec.Number
			}
		}
	}
	numbers, readCount := listPeriod(999, 1003)
	require.Equal(t, []uint64{999, 1000, 1001, 1002, 15_000}, numbers)
	require.LessOrEqual(t, readCount, 4)
	numbers, readCount = listPeriod(-10, 1)
	require.Empty(t, numbers)
	require.Zero(t, readCount)
}
