package membership

// ListContentIDsInUse returns the set of the pairs that a style may use.
func (s *State) ListContentIDsInUse(styleName string) map[uint64]bool {
	contentIDs, styleID := map[uint64]bool{}, s.findStyleID(styleName)
	for _, key := range s.listKeysInUse(styleName) {
		for _, location := range s.findAssignment(key, styleID).GetLocations() {
			contentIDs[location.GetContentId()] = true
		}
	}
	return contentIDs
}
