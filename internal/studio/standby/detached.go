package standby

// A standby whose key has ended, as after the studio's departure, can never hold the lease. Its owner may detach it, after which it
// serves its own data on its own machine.

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func getDetachedMarkerPath(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), ".detached")
}

// CanDetach reports whether the coordinator has refused the key of a home with a standby.
func (s Summary) CanDetach() bool { return isKeyRefusal(s.ReadErr) && s.OwnIndex >= 0 }

// Detach requires Summary.CanDetach. It can run beside the home's process.
func (h *Home) Detach() error {
	return atomicfile.WriteFile(getDetachedMarkerPath(h.config.Home), h.keyFingerprint)
}

// IsDetached reports whether Detach has run with the present key, and the coordinator has not accepted that key since.
func (h *Home) IsDetached() bool {
	marker, _ := os.ReadFile(getDetachedMarkerPath(h.config.Home)) // Without it, the home is a standby.
	if !bytes.Equal(marker, h.keyFingerprint) {
		return false
	}
	// A restore of the cluster can revive the key.
	return h.getLeaseError() != nil || atomicfile.RemoveAll(getDetachedMarkerPath(h.config.Home)) != nil
}
