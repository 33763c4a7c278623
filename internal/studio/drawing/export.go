package drawing

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// ExportGenerator returns the generator as a safetensors file.
func ExportGenerator(*apiv1.MixSpec, *storepb.Generator) ([]byte, error) {
	return nil, apiv1.NewInvalidRequest("export is not implemented yet")
}
