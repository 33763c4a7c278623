package retired

import (
	"github.com/sketchmix/sketchmix/internal/retired/nn"
	"github.com/sketchmix/sketchmix/internal/retired/outline"
)

// frameUnits is the width and height of an image in the unit of all lengths, whatever its size in pixels.
const frameUnits = outline.Size

// geometry is what the model knows of a batch of photos.
type geometry struct {
	// distance is the signed distance from the outline, and tone the contrast with the backdrop: near 1 on the garment.
	distance, tone nn.Plane
	// toneStrength converts tone to a scale on which 1 is the largest contrast that the backdrop allows.
	toneStrength nn.Vector
	// centerX, top and bottom locate each garment.
	centerX, top, bottom nn.Vector
}

func newGeometry(size int) *geometry {
	return &geometry{distance: nn.NewPlane(size), tone: nn.NewPlane(size)}
}

// getPixelCenter returns the coordinate of the pixel with the given row or column index.
func getPixelCenter(index, size int) float32 {
	return (float32(index) + 0.5) * frameUnits / float32(size)
}

// setPhotos analyzes photos of the geometry's size.
func (g *geometry) setPhotos(photos *[nn.BatchSize][]uint8, detector *outline.Detector) {
	size := g.tone.GetSize()
	g.toneStrength = outline.SetContrast(g.tone, g.distance, photos)
	reduced := *photos
	for image, photo := range photos {
		reduced[image] = reduceImage(photo, size)
	}
	distance := detector.EstimateDistances(&reduced)
	g.distance.SetResized(distance)
	g.locateGarments(distance)
}

// reduceImage area-averages a size×size image to the detector's size.
func reduceImage(pixels []uint8, size int) []uint8 {
	factor := size / outline.Size
	if factor == 1 {
		return pixels
	}
	var sums [outline.Size * outline.Size]int
	for index, value := range pixels {
		sums[index/size/factor*outline.Size+index%size/factor] += int(value)
	}
	reduced := make([]uint8, len(sums))
	for index, sum := range sums {
		reduced[index] = uint8((sum + factor*factor/2) / (factor * factor))
	}
	return reduced
}

// locateGarments sets centerX, top and bottom from distances of the detector's size, which it overwrites.
func (g *geometry) locateGarments(mask nn.Plane) {
	const fullRowArea = 2 // A row with this many pixels of garment counts as wholly within its height.
	mask.SetRamp(mask, 0.5, -0.5)
	var areas, moments, heights, heightMoments nn.Vector
	for y := range outline.Size {
		var rowAreas nn.Vector
		row := mask.GetRow(y)
		for x := range row {
			center := getPixelCenter(x, outline.Size)
			for image, coverage := range &row[x] {
				rowAreas[image] += coverage
				moments[image] += coverage * center
			}
		}
		for image, area := range rowAreas {
			share := min(area/fullRowArea, 1)
			areas[image], heights[image] = areas[image]+area, heights[image]+share
			heightMoments[image] += share * getPixelCenter(y, outline.Size)
		}
	}
	for image := range areas {
		height := max(heights[image], 1)
		g.centerX[image] = moments[image] / max(areas[image], 1)
		g.top[image], g.bottom[image] = heightMoments[image]/height-height/2, heightMoments[image]/height+height/2
	}
}
