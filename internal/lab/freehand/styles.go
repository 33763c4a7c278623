package freehand

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// site describes one pixel of a garment to a style.
type site struct {
	x, y int
	*position
	// depth is the signed distance to the outline, positive inside.
	depth float32
	// edgeDistance is the distance to the nearest edge inside the garment: a seam, a collar or a print.
	edgeDistance float32
	// shade is the darkness relative to the rest of the garment, 0.5 on average. darkness is 1 minus the luminance.
	shade, darkness float32
	isFold          bool
	// grain and drift are unit normal fields with a fine and a coarse scale.
	grain, drift float32
}

func (s site) drawOutline(halfWidth float32) float32 {
	return plane.ConvertBool(-halfWidth < s.depth && s.depth < halfWidth)
}

func (s site) drawEdges(halfWidth float32) float32 {
	return plane.ConvertBool(s.edgeDistance < halfWidth)
}

func (s site) fillWhere(isInked bool) float32 { return plane.ConvertBool(s.depth > 0 && isInked) }

// styles maps each style's name to its ink at a site.
var styles = func() map[string]func(s site) float32 {
	merged := maps.Clone(penStyles)
	maps.Copy(merged, layoutStyles)
	maps.Copy(merged, patternStyles)
	return merged
}()

// penStyles follow the photo's outline, seams and shading.
var penStyles = map[string]func(s site) float32{
	"fineliner": func(s site) float32 { return max(s.drawOutline(2), s.drawEdges(1.2)) },
	"brush":     func(s site) float32 { return max(s.drawOutline(6), s.fillWhere(s.isFold)) },
	"hatch": func(s site) float32 {
		isHatched := (s.x+s.y)%16 < 3 && s.shade > 0.4 || (s.y-s.x+16*renderSize)%16 < 3 && s.shade > 0.56
		return max(0.8*s.drawOutline(2.5), 0.75*s.fillWhere(isHatched), 0.5*s.drawEdges(0.5))
	},
	"silhouette": func(s site) float32 { return s.drawOutline(4) },
	"marker":     func(s site) float32 { return max(s.drawOutline(8), 0.9*s.drawEdges(2.5)) },
	"wash": func(s site) float32 {
		return max(s.drawOutline(2.5), s.fillWhere(true)*(0.1+0.4*s.darkness), 0.7*s.drawEdges(1.2))
	},
	"double": func(s site) float32 {
		return max(s.drawOutline(2.5), 0.7*s.fillWhere(s.depth > 12 && s.depth < 16), 0.5*s.drawEdges(1.2))
	},
	"pencil": func(s site) float32 {
		lines := max(s.drawOutline(3.5+s.drift), 0.8*s.drawEdges(1.5), 0.4*s.fillWhere(s.shade > 0.58))
		return lines * plane.Clamp(0.65+0.2*s.grain, 0, 1)
	},
	"stipple": func(s site) float32 { return max(s.drawOutline(3), s.fillWhere(s.grain > 3.6-4.5*s.shade)) },
	"ruled": func(s site) float32 {
		return max(s.drawOutline(4), 0.8*s.fillWhere(s.y%22 < 5 && s.shade > 0.5), 0.6*s.drawEdges(1.2))
	},
	"woodcut": func(s site) float32 { return max(s.drawOutline(5), s.fillWhere(s.shade > 0.58)) },
}

// ListStyles returns the names of all styles in alphabetical order.
func ListStyles() []string { return slices.Sorted(maps.Keys(styles)) }

// renderSketches returns the ink of g in each of the named styles.
func (g garment) renderSketches(random *rand.Rand, names ...string) []plane.Plane {
	width, height, luminance := g.mask.Width, g.mask.Height, plane.ComputeLuminance(g.photo)
	subtract := func(first, second float32) float32 { return first - second }
	depth := g.mask.Invert().ComputeDistances().CombineValues(g.mask.ComputeDistances(), subtract)
	interior := depth.SelectAbove(4)
	mean, deviation := luminance.ComputeWeightedMoments(g.mask)
	tone := luminance.MapValues(func(value float32) float32 { return plane.Clamp(0.5+(value-mean)/(5*deviation+0.05), 0, 1) })
	edgeDistances := detectEdges(tone).MultiplyValues(interior).ComputeDistances()
	shade, darkness := tone.Blur(4).Invert(), luminance.Blur(3).Invert()
	folds := tone.Blur(9).CombineValues(tone.Blur(3), subtract).SelectAbove(0.045).MultiplyValues(interior)
	grain, drift := sampleField(random, width, height, 90), sampleField(random, width, height, 12)
	sketches, positions := make([]plane.Plane, len(names)), locatePixels(g.mask)
	for styleIndex, name := range names {
		computeInk := styles[name]
		sketches[styleIndex] = plane.Generate(width, height, func(x, y int) float32 {
			index := y*width + x
			return computeInk(site{
				x: x, y: y, depth: depth.Values[index], edgeDistance: edgeDistances.Values[index], shade: shade.Values[index],
				darkness: darkness.Values[index], isFold: folds.Values[index] > 0,
				grain: grain.Values[index], drift: drift.Values[index], position: &positions[index],
			})
		}).Blur(0.6)
	}
	return sketches
}

// detectEdges returns the mask of Canny's edges: ridges of the gradient norm that are connected to a strong ridge pixel.
func detectEdges(image plane.Plane) plane.Plane {
	const weakSlope, strongSlope = 0.0125, 0.031
	image = image.Blur(2)
	norms := plane.ComputeEdges(image)
	ridges := plane.Generate(image.Width, image.Height, func(x, y int) float32 {
		norm := norms.GetPixel(x, y)
		if norm < weakSlope {
			return 0
		}
		slopeX, slopeY := image.ComputeGradient(x, y)
		return plane.ConvertBool(norm >= norms.SampleBilinear(float32(x)+slopeX/norm, float32(y)+slopeY/norm) &&
			norm >= norms.SampleBilinear(float32(x)-slopeX/norm, float32(y)-slopeY/norm))
	})
	for _, component := range ridges.Dilate(1).FindComponents() { // The dilation connects diagonal neighbors.
		if !slices.ContainsFunc(component, func(index int32) bool { return norms.Values[index] >= strongSlope }) {
			for _, index := range component {
				ridges.Values[index] = 0
			}
		}
	}
	return ridges
}
