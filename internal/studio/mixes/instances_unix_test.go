//go:build unix

package mixes

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessOnAnotherDeviceNumberIsTentativeAndNoSuccessor(t *testing.T) {
	home := t.TempDir()
	_, err := RegisterInstance(home)
	require.NoError(t, err)
	stored, err := os.ReadFile(getInstancesPath(home))
	require.NoError(t, err)
	remounted := regexp.MustCompile(`"location":\s*"-?`).ReplaceAll(stored, []byte("${0}1"))
	require.NoError(t, os.WriteFile(getInstancesPath(home), remounted, 0o600))
	instance, err := RegisterInstance(home)
	require.NoError(t, err)
	require.Len(t, instance.Numbers, 1)
	require.True(t, instance.IsTentative())
}
