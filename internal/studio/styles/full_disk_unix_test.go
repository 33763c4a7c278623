//go:build unix

package styles

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// The limit on the size of files applies to a whole process, so the test runs in one of its own.
func TestScanIsRecordedOnAFullDiskLikeItsWithdrawal(t *testing.T) {
	t.Parallel()
	const homeVariable = "FULL_DISK_HOME"
	home := os.Getenv(homeVariable)
	if home == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), homeVariable+"="+t.TempDir())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	store, err := records.Open(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer store.Close()
	const maxFileBytes = 300 << 10
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original)) }()
	for textBytes, key := 64<<10, ""; textBytes > 0; key += "k" {
		err := store.Update(func(batch *records.Batch) error {
			records.NewTable[string]("filler").Put(batch, key, strings.Repeat("x", textBytes))
			return nil
		})
		if err != nil {
			textBytes /= 4
		}
	}
	s, scan := &scanner{state: &state{config: &Config{Records: store}}}, []pairfiles.IdentifiedStyle{{Style: &pairfiles.Style{}, FileSum: 1}}
	s.recordScan(scan)
	expected, _ := computeScanDigests(scan)
	require.Equal(t, expected, s.getLastChange().Digest)
}
