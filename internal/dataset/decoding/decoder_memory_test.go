//go:build linux && !race

package decoding

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The race detector would multiply the memory of the decoder process, which is this test's executable.
func TestDecoderProcessOfAVIFPhotoStaysWithinTheMemoryBudget(t *testing.T) {
	content, err := os.ReadFile("testdata/flat_12_megapixels.avif")
	require.NoError(t, err)
	var pool decoderPool
	response, err := pool.sendRequest(t.Context(), decodeRequest{content, Reduction{Size: 8}})
	require.NoError(t, err)
	require.Empty(t, response.Error)
	process := pool.takeProcess()
	defer func() { _ = process.stopProcess() }()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.command.Process.Pid))
	require.NoError(t, err)
	_, peakField, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	_, err = fmt.Sscan(peakField, &peakKiB)
	require.NoError(t, err)
	require.LessOrEqual(t, peakKiB<<10, decodeBudgetBytes)
}
