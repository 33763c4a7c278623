package pairfiles

import (
	"slices"
	"strings"
)

// sourceLayout is the set of directories from which some pairs come, whichever styles have those pairs.
type sourceLayout struct {
	// styleName is that of the directory that holds the layout.
	styleName string
	// directory holds one file of each pair. It is relative to the data set's directory.
	directory string
	// sideNames names the files of a pair in the order of the scan. It is zero for the photos and sketches directories.
	sideNames [sideCount]Side
	// isUndeclared is set while it is unknown which file of a pair is the photo.
	isUndeclared bool
}

func (l *sourceLayout) containsPair(pair filePair) bool {
	return isAtOrBelow(pair[0].path, l.directory) || isAtOrBelow(pair[1].path, l.directory)
}

func isAtOrBelow(name, directory string) bool {
	rest, hasPrefix := strings.CutPrefix(name, directory)
	return hasPrefix && (rest == "" || rest[0] == '/')
}

// addPair appends a pair of layout to the style.
func (s *Style) addPair(pair filePair, layout *sourceLayout) {
	if s.pairs = append(s.pairs, pair); !slices.Contains(s.layouts, layout) {
		s.layouts = append(s.layouts, layout)
	}
}

// findLayout returns the layout of one of the style's pairs.
func (s *Style) findLayout(pair filePair) *sourceLayout {
	return s.layouts[slices.IndexFunc(s.layouts, func(layout *sourceLayout) bool { return layout.containsPair(pair) })]
}
