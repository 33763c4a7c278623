//go:build unix

package mixes

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// The limit on the size of files applies to a whole process, so the test runs in one of its own.
func TestFullDiskKeepsALimitedNumberOfResponsesToVetoes(t *testing.T) {
	t.Parallel()
	const homeVariable, maxFileBytes = "FULL_DISK_HOME", 300 << 10
	home := os.Getenv(homeVariable)
	if home == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), homeVariable+"="+t.TempDir())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	tables, err := records.Open(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer tables.Close()
	response := &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 1}, Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_FAILED}}
	require.NoError(t, DeferResponse(tables, response))
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original)) }()
	for textBytes, key := 64<<10, ""; textBytes > 0; key += "k" {
		if tables.Update(func(batch *records.Batch) error {
			records.NewTable[string]("filler").Put(batch, key, strings.Repeat("x", textBytes))
			return nil
		}) != nil {
			textBytes /= 4
		}
	}
	response.Spec.Request = &apiv1.MixRequest{Id: strings.Repeat("x", 200)} // It is larger than the last filler.
	for range 100 {
		require.NoError(t, DeferResponse(tables, response))
	}
	for range 100 {
		err = DeferResponse(tables, response)
	}
	knownbug.ExpectFailure(t, "full-disk-veto", err)
	require.NoError(t, tables.Update(func(batch *records.Batch) error { // The restrictions still have their reserve of 128 KiB.
		batch.UseReserve()
		records.NewTable[string]("filler").Put(batch, "restriction", strings.Repeat("x", 127<<10))
		return nil
	}))
}
