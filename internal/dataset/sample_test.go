package dataset

import (
	"fmt"
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSampleHasTheSidesOfItsStyle(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Only the variation between the pairs shows which side has the photos.
	for index := range minVariationPairCount {
		photo := drawGarment(255, nil, func(x, y int) color.Color {
			if x%10 == 0 || y%10 == 0 {
				return color.Black
			}
			return createColorFill(index)(x, y)
		})
		writeFile(t, directory, fmt.Sprintf("trainB/%d.png", index), encodePNG(t, photo))
		writeFile(t, directory, fmt.Sprintf("trainA/%d.png", index), encodePNG(t, drawGarment(255, color.Black, createFill(255))))
	}
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	index, err := listing.Styles[0].SelectSample(nil, 1).Import(t.Context(), LoadOptions{Size: 16, ChannelCount: 1})
	require.NoError(t, err)
	require.Len(t, index.Entries, 1)
	require.Equal(t, "trainB/0.png", index.Entries[0].Path)
}
