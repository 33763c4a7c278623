package drawing

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/retired"
	"github.com/sketchmix/sketchmix/internal/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// ExportGenerator returns the generator as a safetensors file, with the same metadata as its sketches.
func ExportGenerator(spec *apiv1.MixSpec, stored *storepb.Generator) ([]byte, error) {
	metadata := buildMetadata(spec, stored.GetInfo(), nil)
	if _, isBuiltIn := retired.GetImageSize(spec.GetRequest().GetModel()); !isBuiltIn {
		return safetensors.AddMetadata(stored.GetGenerator(), metadata)
	}
	generator, err := retired.LoadGenerator(stored.GetGenerator())
	if err != nil {
		return nil, err
	}
	return safetensors.EncodeTensors(generator.GetTensors(), metadata)
}
