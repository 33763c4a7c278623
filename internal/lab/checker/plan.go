package checker

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func isManifestUsable(manifest *apiv1.Manifest) bool {
	weightCount := 0
	for _, tensor := range manifest.GetTensors() {
		if weightCount += countWeights(tensor); weightCount > maxWeightCount {
			return false
		}
	}
	for i := range manifest.GetPhases() {
		if len(listPhaseTensors(manifest, uint32(i))) == 0 {
			return false
		}
	}
	return len(manifest.GetPhases()) > 0
}

func countPlannedRounds(manifest *apiv1.Manifest) (count uint32) {
	for _, phase := range manifest.GetPhases() {
		count += phase.GetRoundCount()
	}
	return count
}

// findPhase returns the phase of the round that creates version.
func findPhase(manifest *apiv1.Manifest, version uint32) uint32 {
	var lastVersion uint32
	for i, phase := range manifest.GetPhases() {
		if lastVersion += phase.GetRoundCount(); version <= lastVersion {
			return uint32(i)
		}
	}
	return uint32(len(manifest.GetPhases()) - 1)
}

func listPhaseTensors(manifest *apiv1.Manifest, phase uint32) []*apiv1.Tensor {
	return slices.DeleteFunc(slices.Clone(manifest.GetTensors()), func(tensor *apiv1.Tensor) bool {
		return !slices.Contains(manifest.GetPhases()[phase].GetTensors(), tensor.GetName())
	})
}

func listKindTensors(manifest *apiv1.Manifest, kind apiv1.TensorKind) []*apiv1.Tensor {
	return slices.DeleteFunc(slices.Clone(manifest.GetTensors()), func(tensor *apiv1.Tensor) bool {
		return tensor.GetKind() != kind
	})
}

// isPerMemberVersion reports whether the round that creates version trains per-member tensors.
func isPerMemberVersion(manifest *apiv1.Manifest, version uint32) bool {
	return listPhaseTensors(manifest, findPhase(manifest, version))[0].GetKind() == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER
}

func isFirstOfPhase(manifest *apiv1.Manifest, version uint32) bool {
	return version == 1 || findPhase(manifest, version-1) != findPhase(manifest, version)
}

// resolveSealedPlan returns the manifest with the round counts of a sealed mix that asked for requestedCount rounds.
func resolveSealedPlan(manifest *apiv1.Manifest, requestedCount uint32) *apiv1.Manifest {
	resolved := manifest.CloneVT()
	averaged := resolved.GetPhases()
	if last := len(averaged) - 1; isPerMemberVersion(manifest, countPlannedRounds(manifest)) {
		averaged[last].RoundCount, averaged = 1, averaged[:last]
	}
	spareCount := int64(countPlannedRounds(&apiv1.Manifest{Phases: averaged})) - int64(len(averaged))
	requestedSpareCount := int64(requestedCount) - int64(len(averaged))
	if requestedSpareCount < 0 || requestedSpareCount >= spareCount {
		return resolved
	}
	var start int64
	for _, phase := range averaged {
		end := start + int64(phase.GetRoundCount()) - 1
		phase.RoundCount, start = uint32(1+end*requestedSpareCount/spareCount-start*requestedSpareCount/spareCount), end
	}
	return resolved
}
