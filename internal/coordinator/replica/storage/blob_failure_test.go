package storage

import (
	"log"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFullDiskDuringABlobFileIsReported(t *testing.T) {
	t.Parallel()
	const variable = "SKETCHMIX_TEST_FAILED_OPERATION"
	kinds := map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "sync": errorfs.OpFileSyncData}
	if kind, isChild := kinds[os.Getenv(variable)]; isChild {
		options := buildOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && strings.HasSuffix(operation.Path, ".blob") {
				return syscall.ENOSPC
			}
			return nil
		})), "/data")
		options.OnBackgroundError = func(err error) { log.Fatal("reported: ", err) } // The stalled flush would keep the test from ending.
		tested := createSlotReplica(t, options)
		tested.commitCommands(buildSlotCommand(operationSet, 0, make([]byte, 2*separatedValueBytes)))
		require.NoError(t, tested.disk.FlushStore())
		return
	}
	for name := range kinds {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), variable+"="+name)
		output, err := child.CombinedOutput()
		require.EqualError(t, err, "exit status 1", "%s: %s", name, output)
		require.Contains(t, string(output), "reported: "+syscall.ENOSPC.Error())
	}
}
