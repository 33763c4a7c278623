package coordinator

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeImportsNoImageDataSetOrGeneratorCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	packages := strings.Fields(string(output))
	require.Contains(t, packages, "github.com/sketchmix/sketchmix/internal/coordinator/state")
	for _, path := range packages {
		require.NotRegexp(t, `^(image|golang\.org/x/image|github\.com/sketchmix/sketchmix/internal/(blendscore|dataset|gan|nn|studio|training))(/|$)`, path)
	}
}
