package localapi

import (
	"context"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// addCurrentUsage gives each of views in which a partner has used the studio's deposit its present usage. That counts the downloads and
// the reuse, which continue after the mix has ended. Without the coordinator, the usage is absent.
func (s *Server) addCurrentUsage(ctx context.Context, views []*apiv1.LocalMix) {
	delivered := map[uint64]*apiv1.Mix{}
	for _, view := range views {
		if spec := view.GetMix().GetSpec(); spec.UsesDeposits() && view.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE {
			view.Mix = &apiv1.Mix{Spec: spec, Status: view.GetMix().GetStatus()}
			delivered[spec.GetNumber()] = view.GetMix()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	numbers := slices.Sorted(maps.Keys(delivered))
	for len(numbers) > 0 && s.mixes.GetSessionStatus().IsConnected {
		page, _ := s.client.ListMixes(ctx, numbers[0]-1)
		if len(page) == 0 {
			return
		}
		for _, latest := range page {
			number := latest.GetSpec().GetNumber()
			if mix := delivered[number]; mix != nil && slices.Equal(mix.GetSpec().GetGenesisHash(), latest.GetSpec().GetGenesisHash()) {
				mix.Usage = latest.GetUsage()
			}
			for len(numbers) > 0 && numbers[0] <= number {
				numbers = numbers[1:]
			}
		}
	}
}
