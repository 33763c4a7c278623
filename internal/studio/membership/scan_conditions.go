package membership

// This file states under which conditions another home's data directory makes the record of a scan redundant.

import (
	"encoding/binary"
	"strings"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// An item is one pair of one style, or one definition with its lines.
func formatPairItem(style string, contentID uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{'p'}, contentID)) + style
}

func formatDefinitionItem(style string, lines []string) string {
	return "d" + style + "\x00" + strings.Join(lines, "\x00")
}

// IndexItems returns the status of each item that the state knows, which is STATUS_UNSPECIFIED for one that no live style has now.
func (s *State) IndexItems() map[string]pb.Status {
	statuses := map[string]pb.Status{}
	for _, assignments := range s.assignments {
		for _, assignment := range assignments {
			name, isLive := s.GetStyleName(assignment.GetStyleId())
			status := assignment.GetStatus()
			if !isLive || assignment.GetIsAbsent() {
				status = pb.Status_STATUS_UNSPECIFIED
			}
			for _, location := range assignment.GetLocations() {
				item := formatPairItem(name, location.GetContentId())
				statuses[item] = max(statuses[item], status)
			}
		}
	}
	for name, lines := range s.ListDefinitions() {
		statuses[formatDefinitionItem(name, lines)] = statusAssigned
	}
	return statuses
}

// IndexItems returns the items of the scan, with each pair also under its former IDs. isComplete is false if a file is unreadable.
func (s *Scan) IndexItems() (items map[string]bool, isComplete bool) {
	items, isComplete = map[string]bool{}, !s.IsPartial && len(s.UnreadablePaths) == 0
	for _, style := range s.Styles {
		if len(style.Lines) > 0 {
			items[formatDefinitionItem(style.Name, style.Lines)] = true
		}
		isComplete = isComplete && style.UnreadableDirectory == ""
		for index := range style.Pairs {
			pair := &style.Pairs[index]
			isComplete = isComplete && pair.ContentID != 0 && !pair.IsUnreadable
			for _, contentID := range [...]uint64{pair.ContentID, pair.FormerIDs[0], pair.FormerIDs[1]} {
				items[formatPairItem(style.Name, contentID)] = true
			}
		}
	}
	return items, isComplete
}

// ListChangedItems returns the items that change, a result of scan, takes from their styles, and the others whose status it changes.
func (s *State) ListChangedItems(change *pb.Change, scan *Scan) (removed, updated []string) {
	builder := NewBuilder(s)
	builder.Apply(change, true, nil)
	before, after := s.IndexItems(), builder.Build().IndexItems()
	scanned, _ := scan.IndexItems()
	for item, status := range before {
		// A pair that the scan has only under a former ID is not removed.
		if (status != pb.Status_STATUS_UNSPECIFIED && after[item] == pb.Status_STATUS_UNSPECIFIED && !scanned[item]) ||
			(status == statusAssigned && after[item] == statusHeld) {
			removed = append(removed, item)
		}
	}
	for item, status := range after {
		if status != pb.Status_STATUS_UNSPECIFIED && status != before[item] {
			updated = append(updated, item)
		}
	}
	return removed, updated
}
