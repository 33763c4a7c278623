package dataset

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestJPEGVariantsThatImageJPEGLacksAreRead(t *testing.T) {
	for _, name := range []string{"progressive_restart.jpg", "subsampled_ycck.jpg"} {
		content, err := os.ReadFile("testdata/unsupported/" + name)
		require.NoError(t, err)
		_, err = readColorPhoto(content)
		knownbug.ExpectFailure(t, "field/01", err)
	}
}
