package pairfiles

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// Side names one of the two images of each pair in a pix2pix layout.
type Side string

// SideA and SideB are the sides of two directories or two suffixes. The others are the halves of a side-by-side file.
const (
	SideA     Side = "A"
	SideB     Side = "B"
	SideLeft  Side = "left"
	SideRight Side = "right"
)

var letteredSides = [sideCount]Side{SideA, SideB}

// Sides holds the owner's declarations about the sides of a data set's pairs.
type Sides struct {
	// PhotoSides is by the name of the style whose directory has the layout.
	PhotoSides map[string]Side
	// ReleasedPaths lists the files and directories whose pairs are used even if they look swapped.
	ReleasedPaths []string
}

// FormatPhotoSide returns a declaration of the form [STYLE=]SIDE.
func FormatPhotoSide(styleName string, side Side) string {
	return strings.TrimPrefix(styleName+"="+string(side), "=")
}

// ResolveSides parses declarations in the form of FormatPhotoSide, and paths relative to the data set's directory. It returns an
// error for any that the listing lacks.
func (l *Listing) ResolveSides(declarations, releasedPaths []string) (Sides, error) {
	sides := Sides{PhotoSides: map[string]Side{}}
	for _, declaration := range declarations {
		styleName, side, err := l.resolvePhotoSide(declaration)
		if err != nil {
			return Sides{}, err
		}
		if earlier := sides.PhotoSides[styleName]; earlier != "" && earlier != side {
			return Sides{}, fmt.Errorf("the photo side is both %s and %s, expected one", FormatPhotoSide(styleName, earlier), declaration)
		}
		sides.PhotoSides[styleName] = side
	}
	for _, name := range releasedPaths {
		isMatch := buildPathMatcher([]string{name})
		if name == "" || !slices.ContainsFunc(l.Styles, func(style *Style) bool { return slices.ContainsFunc(style.pairs, isMatch) }) {
			return Sides{}, fmt.Errorf("no pair is at or below %.200q, expected a path relative to the data directory", name)
		}
		sides.ReleasedPaths = append(sides.ReleasedPaths, path.Clean(name))
	}
	return sides, nil
}

func (l *Listing) resolvePhotoSide(declaration string) (styleName string, side Side, err error) {
	var valid []string
	for _, layout := range l.layouts {
		for _, side := range layout.sideNames {
			if side == "" {
				break
			}
			if valid = append(valid, FormatPhotoSide(layout.styleName, side)); foldName(declaration) == foldName(valid[len(valid)-1]) {
				return layout.styleName, side, nil
			}
		}
	}
	if len(valid) == 0 {
		return "", "", fmt.Errorf("the photo side is %.80q, but the data set has no pix2pix layout", declaration)
	}
	return "", "", fmt.Errorf("the photo side is %.80q, expected one of %s", declaration, strings.Join(valid, ", "))
}

// FindPhotoSide returns the declaration under which Import gives an entry of this path and these file digests. The side is ""
// for the photos directory.
func (e Entry) FindPhotoSide() (styleName string, side Side) {
	names := strings.Split(e.Path, "/")
	if len(names) > 2 && strings.EqualFold(names[0], dataset.StylesDirectory) {
		styleName, names = norm.NFC.String(names[1]), names[2:]
	}
	const partDifference = uint64(decoding.RightHalf - decoding.LeftHalf)
	switch e.FileDigests[photoSide] {
	case e.FileDigests[sketchSide] - partDifference:
		return styleName, SideLeft
	case e.FileDigests[sketchSide] + partDifference:
		return styleName, SideRight
	}
	for _, name := range names[:min(len(names)-1, 2)] { // The sides can be nested, as in train/A.
		if strings.EqualFold(name, dataset.PhotosDirectory) {
			return styleName, ""
		}
		for _, layout := range layouts[1:] {
			index := slices.IndexFunc(layout, func(expected string) bool { return strings.EqualFold(name, expected) })
			if index >= 0 && len(layout) == sideCount {
				return styleName, letteredSides[index]
			}
		}
	}
	for index, suffix := range sideSuffixes {
		if strings.HasSuffix(strings.ToLower(strings.TrimSuffix(e.Path, path.Ext(e.Path))), suffix) {
			return styleName, letteredSides[index]
		}
	}
	return styleName, ""
}

// buildPathMatcher returns a function that reports whether a file of a pair is at or below one of paths.
func buildPathMatcher(paths []string) func(filePair) bool {
	isListed := map[string]bool{}
	for _, name := range paths {
		isListed[foldName(path.Clean(name))] = true
	}
	return func(pair filePair) bool {
		return len(paths) > 0 && slices.ContainsFunc(pair[:], func(file imageFile) bool {
			name := foldName(file.path)
			for !isListed[name] && name != "." {
				name = path.Dir(name)
			}
			return isListed[name]
		})
	}
}

// DeclareSides puts the photo first in each pair of a declared layout. Import uses no pair of any other pix2pix layout.
func (l *Listing) DeclareSides(sides Sides) {
	isReversed := map[*sourceLayout]bool{}
	for _, layout := range l.layouts {
		if index := slices.Index(layout.sideNames[:], sides.PhotoSides[layout.styleName]); layout.isUndeclared && index >= 0 {
			layout.isUndeclared, isReversed[layout] = false, index != photoSide
		}
	}
	for _, style := range slices.Concat(l.Styles, l.invalidStyles) {
		style.releasedPaths = sides.ReleasedPaths
		for index, pair := range style.pairs {
			if isReversed[style.findLayout(pair)] {
				slices.Reverse(style.pairs[index][:])
			}
		}
	}
}

// listLayoutPairs returns the style's pairs of one layout.
func (s *Style) listLayoutPairs(layout *sourceLayout) []filePair {
	return slices.DeleteFunc(slices.Clone(s.pairs), func(pair filePair) bool { return !layout.containsPair(pair) })
}

// listDeclaredPairs returns the pairs whose photo is known, and a problem for each layout of the others.
func (s *Style) listDeclaredPairs() (pairs []filePair, problems []Problem) {
	for _, layout := range s.layouts {
		if !layout.isUndeclared {
			pairs = append(pairs, s.listLayoutPairs(layout)...)
			continue
		}
		problems = append(problems, Problem{layout.directory, fmt.Sprintf(
			"the photo side of this pix2pix layout is not declared; see the preview of `sketchmix dataset check`, and run "+
				"`sketchmix studio sides --photo-side %s` or `sketchmix studio sides --photo-side %s`; `dataset check` and `leakage` take that flag too",
			FormatPhotoSide(layout.styleName, layout.sideNames[0]), FormatPhotoSide(layout.styleName, layout.sideNames[1]))})
	}
	return pairs, problems
}

// PreviewUndeclaredSides returns a row of up to count images for each side of each undeclared layout of the style.
func (s *Style) PreviewUndeclaredSides(ctx context.Context, size, count int) (rows []dataset.SheetRow) {
	for _, layout := range s.layouts {
		if !layout.isUndeclared {
			continue
		}
		sample := samplePairs(s.listLayoutPairs(layout), count)
		for side, name := range layout.sideNames {
			images := dataset.NewPairsWithChannels(len(sample), size, dataset.ColorChannelCount)
			for index, pair := range sample {
				loaded, _, err := pair[side].loadImage(ctx, s.directory, photoSide, LoadOptions{Size: size, ChannelCount: dataset.ColorChannelCount})
				if err == nil { // The import after the declaration names an unusable file.
					copy(images.GetPhoto(index), loaded.Pixels)
				}
			}
			row := dataset.NewPairRows("", images)[photoSide]
			row.Label = FormatPhotoSide(layout.styleName, name)
			rows = append(rows, row)
		}
	}
	return rows
}
