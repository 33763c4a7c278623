package studio

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/sketchmix/sketchmix/"

func listDependencies(t *testing.T, relativePath string) string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", modulePath+relativePath).Output()
	require.NoError(t, err)
	return string(output)
}

func TestProductImportsNothingOfTheLab(t *testing.T) {
	t.Parallel()
	const lab = modulePath + "internal/lab/"
	for _, path := range []string{"internal/studio/...", "internal/coordinator/...", "internal/coordinator/admin/...", "client"} {
		require.NotContains(t, listDependencies(t, path), lab, path)
	}
	require.Contains(t, listDependencies(t, "internal/cli"), lab, "the check can fail")
}

func TestAgentImportsNothingOfTheCoordinator(t *testing.T) {
	t.Parallel()
	require.NotContains(t, listDependencies(t, "internal/studio"), modulePath+"internal/coordinator")
}
