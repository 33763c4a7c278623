package vectorizer

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// smoothAlongLines averages contrast along the local direction of its lines, as far as that direction is distinct. A generator's
// dense lines vary from pixel to pixel, and their skeletons would break and link to their neighbors. Dots and crossings have no direction.
func smoothAlongLines(contrast plane.Plane) plane.Plane {
	// A step along a line has up to maxStep pixels. It grows with the coherence of the slopes in a window of windowSigma.
	const minContrast, windowSigma, maxStep, minCoherence, fullCoherence = 0.02, 2, 1.2, 0.3, 0.7
	// Topstitching must stay dashed. It has blank gaps, or a mean contrast below minDensity around it.
	const maxGain, densitySigma, minDensity = 1.6, 4, 0.11
	densities := contrast.Blur(densitySigma).Values
	smooth, width := contrast.Blur(0.6).Values, contrast.Width
	slopesX, slopesY := plane.New(width, contrast.Height), plane.New(width, contrast.Height)
	for index := width; index < len(smooth)-width; index++ {
		slopesX.Values[index], slopesY.Values[index] = smooth[index+1]-smooth[index-1], smooth[index+width]-smooth[index-width]
	}
	averageProducts := func(first, second plane.Plane) []float32 {
		return multiplyPlanes(first, second).Blur(windowSigma).Values
	}
	xx, xy, yy := averageProducts(slopesX, slopesX), averageProducts(slopesX, slopesY), averageProducts(slopesY, slopesY)
	result := clonePlane(contrast)
	for index, value := range smooth {
		if value < minContrast || densities[index] < minDensity {
			continue
		}
		difference := xx[index] - yy[index]
		anisotropy := float32(math.Sqrt(float64(difference*difference+4*xy[index]*xy[index]))) + 1e-9
		coherence := anisotropy / (xx[index] + yy[index] + 1e-6)
		step := maxStep * plane.Clamp((coherence-minCoherence)/(fullCoherence-minCoherence), 0, 1)
		if step == 0 {
			continue
		}
		cosine := plane.Clamp(difference/anisotropy, -1, 1) // of twice the gradient's angle
		stepX := step * float32(math.Copysign(math.Sqrt(float64(1-cosine)/2), float64(-xy[index])))
		stepY := step * float32(math.Sqrt(float64(1+cosine)/2))
		x, y, sum := float32(index%width), float32(index/width), 0.3*contrast.Values[index]
		for count, weight := range [...]float32{0.23, 0.12} {
			offsetX, offsetY := float32(count+1)*stepX, float32(count+1)*stepY
			sum += weight * (contrast.SampleBilinear(x+offsetX, y+offsetY) + contrast.SampleBilinear(x-offsetX, y-offsetY))
		}
		result.Values[index] = min(sum, maxGain*max(contrast.Values[index], minContrast))
	}
	return result
}
