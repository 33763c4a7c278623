package pairfiles

import "context"

// ListExpectedEntries returns the entries that an Import is expected to give, without decoding. It takes the IDs from knownIDs,
// which is by photo path. If hashesFiles is set, it also lists each other pair that it can read, in both orientations if the
// layout does not name the sides. Only those pairs have FileDigests.
func (s *Style) ListExpectedEntries(ctx context.Context, knownIDs map[string][]uint64, hashesFiles bool) (entries []Entry, err error) {
	for _, files := range s.pairs {
		sides := []int{photoSide}
		if s.findLayout(files).isUndeclared {
			sides = append(sides, sketchSide)
		}
		previousCount := len(entries)
		for _, side := range sides {
			for _, id := range knownIDs[files[side].path] {
				entries = append(entries, Entry{ID: id, Path: files[side].path})
			}
		}
		if len(entries) > previousCount || !hashesFiles {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		pair, readErr := hashPair(s.directory, files)
		if readErr != nil {
			continue
		}
		for _, side := range sides {
			photo, sketch := pair.images[photoSide], pair.images[sketchSide]
			entries = append(entries,
				Entry{ID: pair.computeID(), Path: files[side].path, FileDigests: [...]uint64{photo.Digest, sketch.Digest}})
			pair.images[photoSide], pair.images[sketchSide] = sketch, photo
		}
	}
	return entries, nil
}
