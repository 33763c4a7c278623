// Package generation orders the histories of one cluster. A restore creates another cluster, whose revocation list outranks
// every generation of the replaced one.
package generation

import (
	"cmp"
	"fmt"
)

// Generation rises with every change after which a quorum need not include any active voter of an earlier membership.
type Generation struct {
	// Epoch identifies the latest recovery, and is 0 before the first.
	Epoch uint64 `json:"epoch"`
	// PromotionCount is the number of promotions to voter within Epoch.
	PromotionCount uint64 `json:"promotion_count,omitempty"`
}

// IsBefore reports whether other outranks g.
func (g Generation) IsBefore(other Generation) bool {
	return cmp.Or(cmp.Compare(g.Epoch, other.Epoch), cmp.Compare(g.PromotionCount, other.PromotionCount)) < 0
}

// String returns EPOCH.PROMOTION_COUNT.
func (g Generation) String() string { return fmt.Sprintf("%d.%d", g.Epoch, g.PromotionCount) }
