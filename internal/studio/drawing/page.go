package drawing

import (
	"cmp"
	"image"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Lengths on a page are in millimeters.
const (
	pageMargin               = 10
	minPageSide, maxPageSide = 50, 2000
)

type pageSize struct{ width, height float64 }

var (
	namedPages = map[string]pageSize{
		"a2": {420, 594}, "a3": {297, 420}, "a4": {210, 297}, "a5": {148, 210},
		"letter": {215.9, 279.4}, "legal": {215.9, 355.6}, "tabloid": {279.4, 431.8},
	}
	customPagePattern = regexp.MustCompile(`^(\d+(?:\.\d+)?)x(\d+(?:\.\d+)?)(?:mm)?$`)
)

// selectPage resolves SketchFormat.page for a sketch of the given size. A named page is turned for a wide sketch.
func selectPage(name string, sketchSize image.Point) (page pageSize, err error) {
	if page, isNamed := namedPages[cmp.Or(strings.ToLower(name), "a4")]; isNamed {
		if sketchSize.X > sketchSize.Y {
			page.width, page.height = page.height, page.width
		}
		return page, nil
	}
	if match := customPagePattern.FindStringSubmatch(strings.ToLower(name)); match != nil {
		page.width, _ = strconv.ParseFloat(match[1], 64) // An overflow gives infinity.
		page.height, _ = strconv.ParseFloat(match[2], 64)
	}
	if min(page.width, page.height) < minPageSide || max(page.width, page.height) > maxPageSide {
		return page, apiv1.NewInvalidRequest("the page is %.40q, expected %s, or WIDTHxHEIGHT with sides of %d to %d mm",
			name, strings.Join(slices.Sorted(maps.Keys(namedPages)), ", "), minPageSide, maxPageSide)
	}
	return page, nil
}

// getPixelSize returns the side of a pixel at which a sketch fills the page within its margins.
func (p pageSize) getPixelSize(sketchSize image.Point) float64 {
	return min((p.width-2*pageMargin)/float64(sketchSize.X), (p.height-2*pageMargin)/float64(sketchSize.Y))
}
