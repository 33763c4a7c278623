//go:build !unix

package pki

import (
	"path/filepath"

	"github.com/gofrs/flock"
)

// newHomeLock uses a file, because Windows cannot lock a directory.
func newHomeLock(home string) *flock.Flock { return flock.New(filepath.Join(home, ".identity.lock")) }
