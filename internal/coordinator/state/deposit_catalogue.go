package state

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// markDepositedStyles sets has_deposit in those of the studio's styles that viewer can mix without the studio's agent.
func (s *studio) markDepositedStyles(store kv.Reader, styles []*apiv1.StyleProfile, viewer string) error {
	deposits, err := s.readDeposits(store)
	if err != nil || s.AreDepositsSuspended {
		return err
	}
	for _, stored := range deposits {
		header := stored.Deposit.Header
		index := slices.IndexFunc(styles, func(style *apiv1.StyleProfile) bool { return style.Style == header.Style })
		if index < 0 || stored.IsSuperseded || header.Mix != 0 {
			continue
		}
		wrapped, err := s.readWrappedKey(store, stored.Deposit, viewer)
		if err != nil {
			return err
		}
		styles[index].HasDeposit = styles[index].HasDeposit || wrapped != nil
	}
	return nil
}
