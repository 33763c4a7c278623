package standby

// A tool that restores a directory in place skips the unchanged file from which the directory ID comes. So a running home keeps
// changing a second file, the stamp, which such a tool must replace. Only the kernel can give a file equal modification and change
// times, so a replaced stamp is recognized without any other record, and an update needs no fsync.

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// stampInterval bounds the age at which a restored copy passes for its original.
	stampInterval = time.Second
	// stampUpdateTimeout bounds a command's wait for the home's process, which may not run.
	stampUpdateTimeout = 3 * stampInterval
	maxStampBytes      = 4096
)

func getStampPath(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "directory-stamp")
}

// isStampRestored reads the attributes twice, because the home's process may be between the updates of the two times.
func isStampRestored(home string) bool {
	if !hasForeignModificationTime(getStampPath(home)) {
		return false
	}
	time.Sleep(stampInterval / 20)
	return hasForeignModificationTime(getStampPath(home))
}

// waitForStampUpdate lets a running process record a change of attributes, which a command would otherwise take for a restore.
func waitForStampUpdate(home string) {
	deadline := time.Now().Add(stampUpdateTimeout)
	for hasForeignModificationTime(getStampPath(home)) && readStopMarker(home) == 0 && time.Now().Before(deadline) {
		time.Sleep(stampInterval / 20)
	}
}

// updateStamp changes the stamp's size, which allocates no disk space. It leaves no stamp on a file system that sets the two times apart.
func updateStamp(home string) error {
	file, err := os.OpenFile(getStampPath(home), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Truncate(1+rand.Int64N(maxStampBytes)), file.Close()); hasForeignModificationTime(file.Name()) {
		return os.Remove(file.Name())
	}
	return err
}

// startStampUpdates updates the stamp once, after each change of its attributes, and regularly while the studio has a standby. The role's
// own writes report a failing disk.
func (h *Home) startStampUpdates() (stop func()) {
	keeper := newIDKeeper(h.config.Home, h.directoryID)
	ctx, cancel := context.WithCancel(context.Background())
	var loop sync.WaitGroup
	loop.Go(func() {
		for clock.Sleep(ctx, stampInterval) == nil {
			if h.HasStandby() || hasForeignModificationTime(getStampPath(h.config.Home)) {
				keeper.updateStamp()
			}
		}
	})
	return func() {
		cancel()
		loop.Wait()
		keeper.writeStopMarker()
	}
}
