package membership

// This file lists the pairs of one style as the items of scan_conditions.go.

import (
	"slices"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// ListKnownItems returns the sorted items of the pairs that the present style with styleName has or had, in any status.
func (s *State) ListKnownItems(styleName string) []string {
	return s.listItems(styleName, func(*pb.Assignment) bool { return true })
}

// ListItemsInUse returns the sorted items of the pairs that a style may use. The caller must not modify them.
func (s *State) ListItemsInUse(styleName string) []string {
	cached, isCached := s.itemsInUse.Load(styleName)
	if !isCached {
		cached, _ = s.itemsInUse.LoadOrStore(styleName, s.listItems(styleName, isInUse))
	}
	items, _ := cached.([]string)
	return items
}

func (s *State) listItems(styleName string, isSelected func(*pb.Assignment) bool) (items []string) {
	styleID := s.findStyleID(styleName)
	for _, key := range s.listKeys(styleID) {
		if assignment := s.findAssignment(key, styleID); isSelected(assignment) {
			for _, location := range assignment.GetLocations() {
				items = append(items, formatPairItem(styleName, location.GetContentId()))
			}
		}
	}
	slices.Sort(items)
	return slices.Compact(items)
}
