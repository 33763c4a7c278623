package membership

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// ComputeDigest returns a hash of the scan's definitions, paths and file contents. It is equal for two copies of a data set, whichever
// of their pairs have been decoded.
func (s *Scan) ComputeDigest() []byte {
	hash := sha256.New()
	fmt.Fprintf(hash, "%t %q\n", s.IsPartial, slices.Sorted(maps.Keys(s.UnreadablePaths)))
	for _, style := range s.Styles {
		fmt.Fprintf(hash, "%q %t %q %q %d\n", style.Name, style.IsDefinition, style.Lines, style.UnreadableDirectory, len(style.Pairs))
		for index := range style.Pairs {
			fmt.Fprintf(hash, "%q %d\n", style.Pairs[index].Path, style.Pairs[index].ContentID)
		}
	}
	return hash.Sum(nil)
}
