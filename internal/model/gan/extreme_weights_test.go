package gan

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Finite weights pass the loader's checks, and can still overflow to infinity and NaN inside the networks.
func TestImportedGeneratorWithExtremeWeightsDoesNotPanic(t *testing.T) {
	modelNames := []string{"sketch16-v1", "sketch32-v1", "sketch64-v1"}
	for _, config := range listConfigs() {
		modelNames = append(modelNames, config.Name)
	}
	members := []member{{Label: "a", Weight: 1, IsTeacher: true}, {Label: "b", Weight: 1}}
	for _, modelName := range modelNames {
		t.Run(modelName, func(t *testing.T) {
			for _, scale := range []float32{0, 1e3, math.MaxFloat32} {
				random := rand.New(rand.NewPCG(1, 1))
				exported, err := allocateGenerator(generatorHeader{Model: modelName, Members: members})
				require.NoError(t, err)
				for _, tensor := range exported.GetTensors() {
					for i := range tensor.Values {
						tensor.Values[i] = scale * (2*random.Float32() - 1)
					}
				}
				imported, err := LoadGeneratorFromTensors(exported.GetTensors(), exported.GetMetadata())
				require.NoError(t, err)
				photo := make([]uint8, imported.getPhotoBytes())
				for i := range photo {
					photo[i] = uint8(random.Uint32())
				}
				require.NotPanics(t, func() { _, err = imported.Draw(photo, nil, 1) }, "scale %g", scale)
				require.NoError(t, err)
			}
		})
	}
}
