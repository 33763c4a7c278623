//go:build unix

package pki

import (
	"os"

	"github.com/gofrs/flock"
)

// newHomeLock uses the identity directory itself, because a file that root has created could exclude the home's owner.
func newHomeLock(home string) *flock.Flock {
	return flock.New(GetIdentityDirectory(home), flock.SetFlag(os.O_RDONLY))
}
