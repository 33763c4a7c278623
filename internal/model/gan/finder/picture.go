package finder

import (
	"image"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// The picture search takes over where margin.go leaves a mask that follows the edge of a picture: one between bars, with rounded
// corners, with a small garment, or with a backdrop that partly resembles the margin. No real garment has edges that are straight to
// the pixel. The network runs on the enlarged picture, at the scale at which it was trained.
const (
	// maxLineDeviation is the mean difference between the pixels of a margin's row or column and its center.
	maxLineDeviation = 2.5 / 255
	// minStraightShare of the middle of a straight edge differs from the margin by more than minEdgeDifference.
	minStraightShare = 0.8
	// cornerShare of a picture's shorter side may be rounded at each end.
	cornerShare = 0.14
	// A mask that covers minLeakShare of a picture's border follows its edge.
	minLeakShare = 0.2
	// minBackdropDeviation is the least standard deviation of the luminance along a photographed backdrop. A drawn scarf has none.
	minBackdropDeviation = 1.0 / 255
	// A garment covers at least minObjectShare of its picture and at most maxObjectLeakShare of the border. Prints, and the garments
	// that the network invents in a rectangular fabric, nearly always exceed maxObjectUncertainty.
	minObjectShare, maxObjectLeakShare, maxObjectUncertainty = 0.04, 0.37, 0.36
	// An object that fills minPanelShare of its bounding box may be a rectangular print.
	minPanelShare = 0.84
)

// WithPictureSearch returns a finder with the weights of f that removes more kinds of margins. The generators of the -v2 models
// keep their pixels, and so do without.
func (f *Finder) WithPictureSearch() *Finder {
	return &Finder{network: f.network, searchesPictures: true}
}

// measureDifferences returns the largest difference in any channel between each pixel of line and the pixel at getOther.
func measureDifferences(photo []plane.Plane, line image.Rectangle, getOther func(image.Point) image.Point) plane.Plane {
	return plane.Generate(line.Dx(), line.Dy(), func(x, y int) (difference float32) {
		point := line.Min.Add(image.Pt(x, y))
		other := getOther(point)
		for _, channel := range photo {
			change := channel.GetPixel(point.X, point.Y) - channel.GetPixel(other.X, other.Y)
			difference = max(difference, change, -change)
		}
		return difference
	})
}

// trimPlainLines returns the area inside all outer rows and columns that have one color each, if it has two opposite straight edges.
func trimPlainLines(photo []plane.Plane) (area image.Rectangle, isFound bool) {
	area = image.Rect(0, 0, Size, Size)
	for previous := (image.Rectangle{}); area != previous; {
		previous = area
		for side := range sideCount {
			line, remainder := getEdge(area, side)
			getCenter := func(image.Point) image.Point { return line.Min.Add(line.Size().Div(2)) }
			if measureDifferences(photo, line, getCenter).ComputeMean() <= maxLineDeviation {
				area = remainder
			}
		}
		if min(area.Dx(), area.Dy()) < minPictureSide {
			return area, false
		}
	}
	inner := area.Inset(1) // The outermost pixels may be partly margin.
	isStraight := func(side int) bool {
		line, _ := getEdge(inner, side)
		outward := [sideCount]image.Point{{-2, 0}, {2, 0}, {0, -2}, {0, 2}}[side]
		corner := line.Size().Sub(image.Pt(1, 1)).Mul(cornerShare * 100).Div(100)
		line.Min, line.Max = line.Min.Add(corner), line.Max.Sub(corner)
		return measureDifferences(photo, line, outward.Add).SelectAbove(minEdgeDifference).ComputeMean() >= minStraightShare
	}
	return inner, isStraight(0) && isStraight(1) || isStraight(2) && isStraight(3)
}

// selectRoundedRectangle returns the mask of area without the corners that may be rounded, and the mask of its border.
func selectRoundedRectangle(area image.Rectangle) (inside, border plane.Plane) {
	radius := max(borderWidth, int(cornerShare*float64(min(area.Dx(), area.Dy()))))
	core := selectRectangle(area.Inset(radius))
	inside = core.Dilate(float32(radius))
	return inside, inside.MultiplyValues(core.Dilate(float32(radius - borderWidth)).Invert())
}

func measureCoverage(logits, region plane.Plane) float32 {
	return logits.SelectAbove(0).MultiplyValues(region).ComputeMean() / region.ComputeMean()
}

// searchPicture returns the logits of the garment in a picture whose edge the given logits follow. photo may have any size, and
// reduced and both logits have Size pixels. mayBeMotif reports that the garment may also be a motif on a rectangular garment.
func (f *Finder) searchPicture(photo, reduced []plane.Plane, logits plane.Plane) (found plane.Plane, isFound, mayBeMotif bool) {
	picture, hasPicture := trimPlainLines(reduced)
	if !hasPicture {
		return found, false, false
	}
	inside, border := selectRoundedRectangle(picture)
	leakShare := measureCoverage(logits, border)
	if _, deviation := plane.ComputeLuminance(reduced).ComputeWeightedMoments(border); leakShare < minLeakShare || deviation < minBackdropDeviation {
		return found, false, false
	}
	// Enlarged by zoom, the picture is centered in the square and its longer side fills it.
	zoom, size := Size/float32(max(picture.Dx(), picture.Dy())), picture.Size()
	centerX, centerY := float32(picture.Min.X+picture.Max.X)/2, float32(picture.Min.Y+picture.Max.Y)/2
	scale := float32(photo[0].Width) / Size
	enlarged := plane.MapChannels(photo, func(channel plane.Plane) plane.Plane {
		return plane.Generate(channel.Width, channel.Height, func(x, y int) float32 {
			return channel.SampleBilinear(scale*centerX+(float32(x)+0.5-scale*Size/2)/zoom-0.5, scale*centerY+(float32(y)+0.5-scale*Size/2)/zoom-0.5)
		}).Resize(Size, Size)
	})
	padding := image.Pt(int(Size-zoom*float32(size.X)+1)/2, int(Size-zoom*float32(size.Y)+1)/2)
	enlargedInside, enlargedBorder := selectRoundedRectangle(image.Rectangle{padding, image.Pt(Size, Size).Sub(padding)})
	enlargedLogits := f.computeLogits(padWithBorderMedian(enlarged, enlargedInside, enlargedBorder), enlargedBorder)
	mask := enlargedLogits.SelectAbove(0).KeepLargeComponents(minComponentRatio)
	share, boundsShare := measureCoverage(mask, enlargedInside), averageValues(mask, mask.FindBounds())
	if share < minObjectShare || boundsShare >= maxBoundsShare ||
		measureCoverage(mask, enlargedBorder) > min(leakShare/2, maxObjectLeakShare) || measureUncertainty(enlargedLogits) > maxObjectUncertainty {
		return found, false, false
	}
	return plane.Generate(Size, Size, func(x, y int) float32 {
		if inside.GetPixel(x, y) == 0 {
			return -2 * uncertainLogit
		}
		return enlargedLogits.SampleBilinear((float32(x)+0.5-centerX)*zoom+Size/2-0.5, (float32(y)+0.5-centerY)*zoom+Size/2-0.5)
	}), true, share < minGarmentShare || boundsShare >= minPanelShare
}
