package dataset

import (
	"slices"
	"strings"
	"sync"
)

// sourceLayout holds all pairs of one layout's directories, including those that a definition or a hold takes from its style.
type sourceLayout struct {
	Style
	// pathPrefix begins the path of the first file of each pair.
	pathPrefix string
	// hasUnnamedSides is set if only the content tells which file of a pair is the photo.
	hasUnnamedSides bool
	// getCachedFingerprint returns the first result of GetFingerprint.
	getCachedFingerprint func() string
}

func newSourceLayout(style *Style, pathPrefix string, hasUnnamedSides bool) *sourceLayout {
	layout := &sourceLayout{
		Style: Style{directory: style.directory, pairs: slices.Clone(style.pairs)}, pathPrefix: pathPrefix, hasUnnamedSides: hasUnnamedSides,
	}
	layout.getCachedFingerprint = sync.OnceValue(layout.GetFingerprint)
	return layout
}

func (l *sourceLayout) containsPair(pair filePair) bool {
	return strings.HasPrefix(pair[0].path, l.pathPrefix)
}

// selectStylePairs returns a copy of the layout that has only the pairs of style.
func (l *sourceLayout) selectStylePairs(style *Style) *sourceLayout {
	subset := *l
	subset.pairs = slices.DeleteFunc(slices.Clone(style.pairs), func(pair filePair) bool { return !l.containsPair(pair) })
	return &subset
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

// removeLayoutPairs keeps the unreadable pairs, which are by the path of their first file, from deciding the sides of a layout.
func (s *Style) removeLayoutPairs(isUnreadable map[string]bool) {
	for _, layout := range s.layouts {
		layout.pairs = slices.DeleteFunc(layout.pairs, func(pair filePair) bool { return isUnreadable[pair[0].path] })
	}
}
