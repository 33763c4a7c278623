package membership

// StyleLocations describes the pairs that one style has or had.
type StyleLocations struct {
	// PathsInUse holds, by content ID, the photos of the pairs that the style may use.
	PathsInUse map[uint64][]string
	// absentIDs is the set of the content IDs of the pairs that have left the style, and usedPaths that of the values of PathsInUse.
	absentIDs map[uint64]bool
	usedPaths map[string]bool
}

// IsWithdrawn reports whether a pair that the style has used was deleted since, or replaced at its path.
func (l StyleLocations) IsWithdrawn(contentID uint64, photoPath string) bool {
	return l.PathsInUse[contentID] == nil && (l.absentIDs[contentID] || l.usedPaths[photoPath])
}

// ListLocations returns those of the live styles by name.
func (s *State) ListLocations() map[string]StyleLocations {
	byStyle := map[string]StyleLocations{}
	for _, assignments := range s.assignments {
		for _, assignment := range assignments {
			name, isLive := s.GetStyleName(assignment.GetStyleId())
			if !isLive || assignment.GetStatus() != statusAssigned {
				continue
			}
			style, isListed := byStyle[name]
			if !isListed {
				style = StyleLocations{map[uint64][]string{}, map[uint64]bool{}, map[string]bool{}}
				byStyle[name] = style
			}
			for _, location := range assignment.GetLocations() {
				if id := location.GetContentId(); assignment.GetIsAbsent() {
					style.absentIDs[id] = true
				} else {
					style.PathsInUse[id], style.usedPaths[location.GetPhotoPath()] = append(style.PathsInUse[id], location.GetPhotoPath()), true
				}
			}
		}
	}
	return byStyle
}
