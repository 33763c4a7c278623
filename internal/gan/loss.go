package gan

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/nn"
)

// minWeight bounds a divisor that is 0 when a region is empty in every image.
const minWeight = 1e-6

// statisticsMean accumulates the region-weighted mean of statistics over images.
type statisticsMean struct {
	sums    []float32
	weights [regionCount]float32
}

func newStatisticsMean(config *Config) *statisticsMean {
	return &statisticsMean{sums: make([]float32, config.getHeadLength())}
}

func (m *statisticsMean) addBatch(statistics []nn.Vector, b *batch) {
	for region := range regionCount {
		m.weights[region] += b.regionWeights[region].Sum()
	}
	for i := range statistics {
		m.sums[i] += statistics[i].Dot(&b.regionWeights[i%regionCount])
	}
}

// takeMean writes the mean to head and resets m. A region that was empty in every image gets 0.
func (m *statisticsMean) takeMean(head []float32) {
	for i, sum := range m.sums {
		head[i], m.sums[i] = sum/max(m.weights[i%regionCount], minWeight), 0
	}
	m.weights = [regionCount]float32{}
}

// computeEnergyLoss returns the region-weighted squared distance of each image's statistics from its head, and sets
// pass.statisticGradients. Image i has the head heads[headIndices[i]], and images with the same head share a batch mean.
func computeEnergyLoss(config *Config, pass *trunkPass, b *batch, heads [][]float32, headIndices *[nn.BatchSize]int) float32 {
	totalWeight := float32(minWeight)
	for region := range regionCount {
		totalWeight += b.regionWeights[region].Sum()
	}
	scale, meanShare := config.EnergyWeight/(float32(config.ProjectionSize)*totalWeight), config.BatchMeanShare
	var loss float32
	var images [nn.BatchSize]int
	for headIndex, head := range heads {
		group := images[:0]
		for image, index := range headIndices {
			if index == headIndex {
				group = append(group, image)
			}
		}
		for i, target := range head {
			statistics, gradients, weights := &pass.statistics[i], &pass.statisticGradients[i], &b.regionWeights[i%regionCount]
			var sum, squareSum, weightSum float32
			for _, image := range group {
				residual := statistics[image] - target
				sum, squareSum, weightSum = sum+weights[image]*residual, squareSum+weights[image]*residual*residual, weightSum+weights[image]
			}
			mean := sum / max(weightSum, minWeight)
			loss += (1-meanShare)*squareSum + meanShare*mean*sum
			for _, image := range group {
				gradients[image] = 2 * scale * weights[image] * ((1-meanShare)*(statistics[image]-target) + meanShare*mean)
			}
		}
	}
	return scale * loss
}

// computeFisherLoss returns log(variance across images) - log(squared gap between realMean and fakeMean), which are the
// batch means of the two passes, and sets the statisticGradients of both.
func computeFisherLoss(realPass, fakePass *trunkPass, realMean, fakeMean []float32, b *batch) float32 {
	variance, squaredGap := float32(1e-12), float32(1e-12)
	for i := range realMean {
		gap := realMean[i] - fakeMean[i]
		for image, weight := range &b.regionWeights[i%regionCount] {
			realOffset, fakeOffset := realPass.statistics[i][image]-realMean[i], fakePass.statistics[i][image]-fakeMean[i]
			variance += weight * (realOffset*realOffset + fakeOffset*fakeOffset)
			squaredGap += weight * gap * gap
		}
	}
	varianceScale := 2 / variance
	for i := range realMean {
		gapTerm := 2 * (realMean[i] - fakeMean[i]) / squaredGap
		for image, weight := range &b.regionWeights[i%regionCount] {
			realPass.statisticGradients[i][image] = weight * (varianceScale*(realPass.statistics[i][image]-realMean[i]) - gapTerm)
			fakePass.statisticGradients[i][image] = weight * (varianceScale*(fakePass.statistics[i][image]-fakeMean[i]) + gapTerm)
		}
	}
	return float32(math.Log(float64(variance / squaredGap)))
}

// addSquaredErrorLoss returns weight·mean((actual - expected)²) and adds its gradient with respect to actual to gradient.
// It overwrites difference, which may be expected.
func addSquaredErrorLoss(gradient, difference, actual, expected nn.Plane, weight float32) float32 {
	scale := weight / float32(nn.BatchSize*actual.GetSize()*actual.GetSize())
	difference.SetWeightedSum(actual, 1, expected, -1)
	gradient.SetWeightedSum(gradient, 1, difference, 2*scale)
	_, squareSums := difference.SumMoments(difference)
	return scale * squareSums.Sum()
}
