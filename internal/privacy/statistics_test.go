package privacy

import (
	"math"
	"slices"
	"sort"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"
)

// ridges are the regularization strengths that an attack tries, relative to unit variance. It keeps its best result.
var ridges = []float64{0.003, 0.03, 0.3, 3}

// varianceFloor is a fraction of the columns' mean variance. Without it, a column that the quantizer rarely changes dominates.
const varianceFloor = 0.3

// standardizeColumns gives each column of reference mean 0 and a variance of up to 1, and applies the same map to others.
func standardizeColumns(reference *mat.Dense, others ...*mat.Dense) {
	_, columnCount := reference.Dims()
	means, variances := make([]float64, columnCount), make([]float64, columnCount)
	for column := range columnCount {
		means[column], variances[column] = stat.MeanVariance(mat.Col(nil, column, reference), nil)
	}
	floor := varianceFloor*stat.Mean(variances, nil) + 1e-18
	for column, mean := range means {
		scale := 1 / math.Sqrt(variances[column]+floor)
		for _, matrix := range append([]*mat.Dense{reference}, others...) {
			for row := range matrix.RawMatrix().Rows {
				matrix.Set(row, column, (matrix.At(row, column)-mean)*scale)
			}
		}
	}
}

// centerColumns subtracts the mean of the first referenceCount rows from every row.
func centerColumns(matrix *mat.Dense, referenceCount int) {
	rowCount, columnCount := matrix.Dims()
	for column := range columnCount {
		mean := stat.Mean(mat.Col(nil, column, matrix)[:referenceCount], nil)
		for row := range rowCount {
			matrix.Set(row, column, matrix.At(row, column)-mean)
		}
	}
}

// addMatrices adds each of terms to the element of sums with the same index.
func addMatrices(sums, terms []*mat.Dense) {
	for index, term := range terms {
		sums[index].Add(sums[index], term)
	}
}

// multiplyRows returns the inner product of each row of left with each row of right.
func multiplyRows(left, right mat.Matrix) *mat.Dense {
	var product mat.Dense
	product.Mul(left, right.T())
	return &product
}

// solveRidge returns (gram + ridge·I)⁻¹ · targets.
func solveRidge(gram *mat.Dense, ridge float64, targets mat.Matrix) *mat.Dense {
	regularized := mat.NewSymDense(gram.RawMatrix().Rows, slices.Clone(gram.RawMatrix().Data))
	for i := range regularized.SymmetricDim() {
		regularized.SetSym(i, i, regularized.At(i, i)+ridge)
	}
	var factors mat.Cholesky
	var solution mat.Dense
	if !factors.Factorize(regularized) || factors.SolveTo(&solution, targets) != nil {
		panic("the regularized Gram matrix is singular")
	}
	return &solution
}

// detection summarizes a membership test. Chance is an AUC of 0.5 and a true-positive rate of falsePositiveRate.
type detection struct{ auc, truePositiveRate float64 }

const falsePositiveRate = 0.01

func measureDetection(memberScores, otherScores []float64) (result detection) {
	slices.Sort(otherScores)
	for _, score := range memberScores {
		quantile := float64(sort.SearchFloat64s(otherScores, score)) / float64(len(otherScores))
		result.auc += quantile / float64(len(memberScores))
		if quantile >= 1-falsePositiveRate {
			result.truePositiveRate += 1 / float64(len(memberScores))
		}
	}
	return result
}

// computeDistance returns the RMS difference of two sketches, with ink in [0, 1].
func computeDistance(first, second []uint8) float64 {
	squareSum := 0
	for i, value := range first {
		difference := int(value) - int(second[i])
		squareSum += difference * difference
	}
	return math.Sqrt(float64(squareSum)/float64(len(first))) / 255
}
