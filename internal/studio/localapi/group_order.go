package localapi

import (
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// groupOrders notices that a style's groups have been listed in two orders, as after pairs were added to the smaller of two similar
// groups. A split names groups by their index, and its caller may have seen either order.
type groupOrders struct {
	mutex   sync.Mutex
	byStyle map[string]groupOrder
}

type groupOrder struct {
	groups     []styleGroup
	hasChanged bool
}

func (o *groupOrders) recordGroups(style string, current []styleGroup) {
	if len(current) == 0 {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	previous := o.byStyle[style]
	next := groupOrder{current, previous.hasChanged}
	for index, group := range current {
		next.hasChanged = next.hasChanged || (previous.groups != nil && findClosestGroup(group, previous.groups) != index)
	}
	if o.byStyle == nil {
		o.byStyle = map[string]groupOrder{}
	}
	o.byStyle[style] = next
}

// checkOrder fails once after each change of the order.
func (o *groupOrders) checkOrder(style string, current []styleGroup) error {
	o.recordGroups(style, current)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.byStyle[style].hasChanged {
		return nil
	}
	o.byStyle[style] = groupOrder{groups: current}
	return apiv1.NewInvalidRequest("the order of the style's groups has changed; list them again, check which is which, and repeat the split")
}
