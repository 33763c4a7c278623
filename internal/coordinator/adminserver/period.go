package adminserver

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// creationIndex holds the range of creation times of each page of mixes, by number. A binary search would miss mixes, because a
// leader's clock can be set back.
type creationIndex []creationRange

type creationRange struct {
	firstMix, lastMix    uint64
	mixCount             int
	minUnixMs, maxUnixMs int64
}

// addMix requires ascending numbers.
func (x *creationIndex) addMix(spec *apiv1.MixSpec) {
	unixMs := spec.GetCreatedUnixMs()
	if len(*x) == 0 || (*x)[len(*x)-1].mixCount == mixPageSize {
		*x = append(*x, creationRange{firstMix: spec.GetNumber(), minUnixMs: unixMs, maxUnixMs: unixMs})
	}
	last := &(*x)[len(*x)-1]
	last.lastMix, last.minUnixMs, last.maxUnixMs = spec.GetNumber(), min(last.minUnixMs, unixMs), max(last.maxUnixMs, unixMs)
	last.mixCount++
}

// findPage returns the next mixes that request selects, or none after the last. listMixes returns mixPageSize mixes above afterMix.
func (x creationIndex) findPage(
	request *apiv1.ListMixesRequest, listMixes func(afterMix uint64) ([]*apiv1.Mix, error),
) ([]*apiv1.Mix, error) {
	for _, page := range x {
		if page.lastMix <= request.GetAfterMix() || !request.OverlapsPeriod(page.minUnixMs, page.maxUnixMs) {
			continue
		}
		mixes, err := listMixes(max(request.GetAfterMix(), page.firstMix-1))
		mixes = slices.DeleteFunc(mixes, func(mix *apiv1.Mix) bool {
			return !request.OverlapsPeriod(mix.GetSpec().GetCreatedUnixMs(), mix.GetSpec().GetCreatedUnixMs())
		})
		if len(mixes) > 0 || err != nil {
			return mixes, err
		}
	}
	return nil, nil
}

func (s *Server) listMixesOfPeriod(ctx context.Context, request *apiv1.ListMixesRequest) (*apiv1.ListMixesResponse, error) {
	if err := s.waitLinearizable(ctx); err != nil {
		return nil, err
	}
	listMixes := func(afterMix uint64) (mixes []*apiv1.Mix, err error) {
		err = s.config.StateMachine.ViewYielding(func(machine *state.Machine, store kv.Reader) (err error) {
			mixes, err = machine.ListMixes(store, "", afterMix, mixPageSize)
			return err
		})
		return mixes, err
	}
	response := &apiv1.ListMixesResponse{}
	return response, s.endedMixes.readUpdatedCounts(s.config.StateMachine, time.Time{}, func() (err error) {
		response.Mixes, err = s.endedMixes.creationTimes.findPage(request, listMixes)
		return err
	})
}
