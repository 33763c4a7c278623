package external

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

const (
	kindAveraged  = apiv1.TensorKind_TENSOR_KIND_AVERAGED
	kindPerMember = apiv1.TensorKind_TENSOR_KIND_PER_MEMBER
)

// splitVector returns the manifest's tensors of one kind. Their values alias vector. If it is too short, so are they, which
// safetensors.EncodeTensors refuses.
func splitVector(manifest *apiv1.Manifest, kind apiv1.TensorKind, vector []float32) (tensors []model.NamedTensor) {
	for _, tensor := range manifest.GetTensors() {
		if tensor.GetKind() != kind {
			continue
		}
		named, size := model.NamedTensor{Name: tensor.GetName()}, 1
		for _, extent := range tensor.GetShape() {
			named.Shape, size = append(named.Shape, int(extent)), size*int(extent)
		}
		size = min(size, len(vector))
		named.Values, vector = vector[:size:size], vector[size:]
		tensors = append(tensors, named)
	}
	return tensors
}

// stackRows returns each per-member tensor with a leading dimension for the members.
func stackRows(manifest *apiv1.Manifest, members []*apiv1.MemberStyle) []model.NamedTensor {
	stacked := splitVector(manifest, kindPerMember, members[0].GetRow())
	for i := range stacked {
		stacked[i].Shape = slices.Insert(stacked[i].Shape, 0, len(members))
	}
	for _, member := range members[1:] {
		for i, tensor := range splitVector(manifest, kindPerMember, member.GetRow()) {
			stacked[i].Values = append(stacked[i].Values, tensor.Values...)
		}
	}
	return stacked
}

// encodeTask returns a copy of task whose weight vectors are replaced with named tensors.
func encodeTask(manifest *apiv1.Manifest, task *apiv1.TrainingTask) (encoded *apiv1.Lease, err error) {
	encoded = &apiv1.Lease{Task: proto.CloneOf(task)}
	var tensors []model.NamedTensor
	if round := encoded.GetTask().GetRound(); round != nil {
		tensors = append(splitVector(manifest, kindAveraged, round.GetShared()),
			splitVector(manifest, kindPerMember, round.GetRow())...)
		round.Shared, round.Row = nil, nil
		encoded.TrainableTensors = manifest.GetPhases()[round.GetPhase()].GetTensors()
	} else {
		generator := encoded.GetTask().GetGenerator()
		tensors = append(splitVector(manifest, kindAveraged, generator.GetShared()),
			stackRows(manifest, generator.GetMembers())...)
		generator.Shared = nil
		for _, member := range generator.GetMembers() {
			member.Row = nil
		}
	}
	encoded.Tensors, err = safetensors.EncodeTensors(tensors, nil)
	return encoded, err
}

// decodeRoundResult sets the report's RoundResult.weights from its tensors. They must include the trainable tensors, and
// may include other tensors of the manifest if those are unchanged.
func decodeRoundResult(layout *model.Layout, task *apiv1.RoundTask, report *apiv1.CompleteTaskRequest) error {
	returned, err := safetensors.DecodeTensors(report.GetTensors())
	if err != nil {
		return err
	}
	manifest, shared, row := layout.GetManifest(), slices.Clone(task.GetShared()), slices.Clone(task.GetRow())
	targets := append(splitVector(manifest, kindAveraged, shared), splitVector(manifest, kindPerMember, row)...)
	trainableNames := manifest.GetPhases()[task.GetPhase()].GetTensors()
	for _, tensor := range returned {
		switch index := findTensor(targets, tensor.Name); {
		case index < 0:
			return fmt.Errorf("tensor %.140q is not in the manifest of model %q; return only the discriminator's tensors",
				tensor.Name, manifest.GetName())
		case !slices.Equal(tensor.Shape, targets[index].Shape):
			return fmt.Errorf("tensor %q has shape %v, expected %v", tensor.Name, tensor.Shape, targets[index].Shape)
		case !slices.Contains(trainableNames, tensor.Name) && !slices.Equal(tensor.Values, targets[index].Values):
			return fmt.Errorf("tensor %q changed, but phase %d does not train it", tensor.Name, task.GetPhase())
		default:
			copy(targets[index].Values, tensor.Values)
		}
	}
	for _, name := range trainableNames {
		if findTensor(returned, name) < 0 {
			return fmt.Errorf("the result lacks tensor %q, which phase %d trains", name, task.GetPhase())
		}
	}
	base, trained := task.GetShared(), shared
	if layout.IsPerMember(task.GetPhase()) {
		base, trained = task.GetRow(), row
	}
	round := report.GetResult().GetRound()
	report.Result = &apiv1.TrainingResult{
		Round: &apiv1.RoundResult{Weights: trained, LocalState: round.GetLocalState(), Losses: round.GetLosses()},
	}
	return layout.CheckTrainedWeights(task.GetPhase(), base, trained)
}

func findTensor(tensors []model.NamedTensor, name string) int {
	return slices.IndexFunc(tensors, func(tensor model.NamedTensor) bool { return tensor.Name == name })
}
