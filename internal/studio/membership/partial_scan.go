package membership

import (
	"slices"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

func (p *Pair) isUnhashed() bool { return p.ContentID == 0 && p.IsUnreadable }

// listUnhashedStyles returns the set of the IDs of the styles whose missing pairs may only have been renamed. It omits a style from which
// Command.AddedStyle may have taken an unhashed pair, because that restriction must not wait.
func (d *decider) listUnhashedStyles() map[string]bool {
	if !d.scan.IsPartial {
		return nil
	}
	isUnhashed, isOriginRoot := map[string]bool{}, map[string]bool{}
	for styleID, style := range d.stylesByID {
		for index := range style.Pairs {
			if pair := &style.Pairs[index]; pair.isUnhashed() {
				isUnhashed[styleID] = true
				if style.Name != "" && style.Name == d.scan.Command.AddedStyle {
					isOriginRoot[getLayoutRoot(pair.Path)] = true
				}
			}
		}
	}
	for styleID, style := range d.stylesByID {
		if isOriginRoot[style.Name] || (style.IsDefinition && len(isOriginRoot) > 0) {
			delete(isUnhashed, styleID)
		}
	}
	return isUnhashed
}

// isReassigned reports whether a path of assignment now proposes another style.
func (d *decider) isReassigned(assignment *pb.Assignment) bool {
	return slices.ContainsFunc(assignment.GetLocations(), func(location *pb.Location) bool {
		present := d.getPathIndex().presentPairs[foldPath(location.GetPhotoPath())]
		return present.pair != nil && present.styleID != assignment.GetStyleId()
	})
}
