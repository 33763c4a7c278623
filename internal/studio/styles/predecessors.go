package styles

import (
	"hash/maphash"
	"maps"
	"slices"
)

// predecessors holds, by pair ID, the IDs that the pair may have had before an edit. An ID is a hash of the pair's content, so
// the histories show an edit only as another ID at the same path, or with the same photo or sketch. The digest of such a file is
// a key and a value too, so that the number of links is linear if many pairs have the file.
type predecessors map[uint64][]uint64

// findPredecessors links each pair to the previous one at its path, unless that one has only moved. isPresent holds the pairs
// that are in a style now.
func findPredecessors(histories map[string]*history, isPresent map[uint64][]string) predecessors {
	found := predecessors{}
	addLink := func(id, previousID uint64) {
		if id != previousID && isPresent[previousID] == nil {
			found[id] = append(found[id], previousID)
		}
	}
	firstIDs, lastIDs := map[string]map[string]uint64{}, map[string]map[string]uint64{}
	for name, content := range histories {
		firstIDs[name], lastIDs[name] = map[string]uint64{}, map[string]uint64{}
		pairs := map[uint64][]string{}
		for _, step := range content.changes {
			maps.Copy(pairs, step.Added)
			for _, id := range step.Removed {
				delete(pairs, id)
			}
			for id, photoPaths := range step.Added {
				for _, photoPath := range photoPaths {
					if previousID, isUsed := lastIDs[name][photoPath]; !isUsed {
						firstIDs[name][photoPath] = id
					} else if pairs[previousID] == nil {
						addLink(id, previousID)
					}
					lastIDs[name][photoPath] = id
				}
			}
		}
	}
	// A definition may have given the path to another style in the scan that found the edit.
	for name, idsByPath := range firstIDs {
		for photoPath, id := range idsByPath {
			for otherName, otherIDs := range lastIDs {
				if previousID, isUsed := otherIDs[photoPath]; isUsed && otherName != name {
					addLink(id, previousID)
				}
			}
		}
	}
	found.linkCommonFiles(histories, isPresent)
	return found
}

// linkCommonFiles links each pair to those that are in no style now and had its sketch, or its photo in the same style. Two styles
// often have sketches of the same photos, so a common photo shows no edit between them.
func (p predecessors) linkCommonFiles(histories map[string]*history, isPresent map[uint64][]string) {
	seed := maphash.MakeSeed()
	for name, content := range histories {
		styleKey := maphash.String(seed, name)
		addLinks := func(keysByID map[uint64][]uint64, scope uint64) {
			for id, keys := range keysByID {
				for _, key := range keys {
					if p[id] = append(p[id], key^scope); isPresent[id] == nil {
						p[key^scope] = append(p[key^scope], id)
					}
				}
			}
		}
		for _, step := range content.changes {
			addLinks(step.PhotoKeys, styleKey)
			addLinks(step.SketchKeys, 0)
		}
	}
}

// expandIDs returns the set of ids and of their transitive predecessors.
func (p predecessors) expandIDs(ids []uint64) map[uint64]bool {
	isSelected := map[uint64]bool{}
	for pending := slices.Clone(ids); len(pending) > 0; pending = pending[1:] {
		if id := pending[0]; !isSelected[id] {
			isSelected[id], pending = true, append(pending, p[id]...)
		}
	}
	return isSelected
}
