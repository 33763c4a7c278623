package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// ErrHomeLost ends a process whose identity or state directory has vanished, as in an unmount.
var ErrHomeLost = errors.New("the studio's home has vanished while it was in use")

// HomeGuard has the paths of an open home that nothing removes or creates again.
type HomeGuard []string

// NewHomeGuard follows the opening of the store of home.
func NewHomeGuard(home string) HomeGuard {
	paths := []string{filepath.Join(pki.GetIdentityDirectory(home), "credentials.pem"), store.GetDirectory(home)}
	return slices.DeleteFunc(paths, isMissing) // The store may be in memory.
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (g HomeGuard) checkHome() error {
	if index := slices.IndexFunc(g, isMissing); index >= 0 {
		return fmt.Errorf("%w: %s is missing; mount or restore it, and start again", ErrHomeLost, g[index])
	}
	return nil
}

// WatchHome returns ErrHomeLost, or nil once ctx has ended.
func (g HomeGuard) WatchHome(ctx context.Context) (err error) {
	for err == nil && clock.Sleep(ctx, heartbeatInterval) == nil {
		err = g.checkHome()
	}
	return err
}
