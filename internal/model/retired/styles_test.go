package retired

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each file in testdata holds cluttered photos, followed by the sketches that commit 1dd2685 drew of them with these weights.
func TestStoredGeneratorsDrawTheSamePixels(t *testing.T) {
	for _, modelName := range ListModelNames() {
		size, _ := GetImageSize(modelName)
		styles, random := NewStyles(size, []string{"a", "b"}), rand.New(rand.NewPCG(1, 2))
		for _, tensor := range styles.ListTensors() {
			for i := range tensor.Values {
				tensor.Values[i] = float32(random.IntN(129)-56) / 256
			}
		}
		golden, err := os.ReadFile(filepath.Join("testdata", modelName+".bin"))
		require.NoError(t, err)
		photos, expected := golden[:len(golden)/2], golden[len(golden)/2:]
		actual := styles.Draw(photos, []float32{0.7, 0.3}, 3)
		if runtime.GOARCH == "amd64" {
			require.Equal(t, expected, actual, modelName)
		} else { // The functions of package math round differently there.
			require.InDeltaSlice(t, expected, actual, 1, modelName)
		}
	}
}
