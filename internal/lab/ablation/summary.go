package ablation

import (
	"math"
	"slices"
)

// passingError is the blend error under which a mix counts towards ErrorSummary.PassingFraction.
const passingError = 0.5

// ErrorSummary describes one error measure of a variant over the mixes.
type ErrorSummary struct {
	Median float64 `json:"median"`
	// PassingFraction is the fraction of mixes under 0.5.
	PassingFraction float64 `json:"passing_fraction"`
	// Difference is the mean of the paired differences from the default variant, and StandardError its standard error.
	Difference    float64 `json:"difference"`
	StandardError float64 `json:"standard_error"`
}

// Row summarizes one variant. Its plain numbers are means over the mixes.
type Row struct {
	Variant  string       `json:"variant"`
	Regional ErrorSummary `json:"regional_error"`
	Spectral ErrorSummary `json:"spectral_error"`
	// These are the spectral error, the detail error and the patch distance of the partners' pure styles.
	Style  ErrorSummary `json:"style_error"`
	Detail ErrorSummary `json:"detail_error"`
	Patch  ErrorSummary `json:"patch_distance"`
	// Retrieval, ShareError and BlendedFraction are those of the regional metric.
	Retrieval         float64 `json:"retrieval"`
	ShareError        float64 `json:"share_error"`
	BlendedFraction   float64 `json:"blended_fraction"`
	ConvergedFraction float64 `json:"converged_fraction"`
	// CPUSeconds is that of all rounds of all members and of the generator, without pretraining.
	CPUSeconds           float64 `json:"cpu_s"`
	UploadBytesPerMember float64 `json:"upload_bytes_per_member"`
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value
	}
	return mean / float64(len(values))
}

func summarizeErrors(values, defaultValues []float64) ErrorSummary {
	count, sorted := len(values), slices.Sorted(slices.Values(values))
	passingCount, _ := slices.BinarySearch(sorted, passingError)
	summary := ErrorSummary{
		Median: (sorted[(count-1)/2] + sorted[count/2]) / 2, PassingFraction: float64(passingCount) / float64(count),
		Difference: computeMean(values) - computeMean(defaultValues),
	}
	var squareSum float64
	for i, value := range values {
		residual := value - defaultValues[i] - summary.Difference
		squareSum += residual * residual
	}
	summary.StandardError = math.Sqrt(squareSum / float64(count*max(count-1, 1)))
	return summary
}

// summarizeVariant returns the row of one variant. results has the shape [mix][variant].
func summarizeVariant(name string, results [][]result, variantIndex int) Row {
	listValues := func(index int, getValue func(result) float64) (values []float64) {
		for _, mixResults := range results {
			values = append(values, getValue(mixResults[index]))
		}
		return values
	}
	getMean := func(getValue func(result) float64) float64 { return computeMean(listValues(variantIndex, getValue)) }
	getSummary := func(getValue func(result) float64) ErrorSummary {
		return summarizeErrors(listValues(variantIndex, getValue), listValues(0, getValue))
	}
	return Row{
		Variant:              name,
		Regional:             getSummary(func(r result) float64 { return r.score.Regional.BlendError }),
		Spectral:             getSummary(func(r result) float64 { return r.score.Spectral.BlendError }),
		Style:                getSummary(func(r result) float64 { return r.styleError }),
		Detail:               getSummary(func(r result) float64 { return r.detailError }),
		Patch:                getSummary(func(r result) float64 { return r.patchDistance }),
		Retrieval:            getMean(func(r result) float64 { return r.score.Regional.Retrieval }),
		ShareError:           getMean(func(r result) float64 { return r.score.Regional.ShareError }),
		BlendedFraction:      getMean(func(r result) float64 { return r.score.Regional.BlendedFraction }),
		ConvergedFraction:    getMean(func(r result) float64 { return map[bool]float64{true: 1}[r.isConverged] }),
		CPUSeconds:           getMean(func(r result) float64 { return r.cpuSeconds }),
		UploadBytesPerMember: getMean(func(r result) float64 { return r.uploadBytesPerMember }),
	}
}
