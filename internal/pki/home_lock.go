package pki

import (
	"fmt"
	"path/filepath"

	"github.com/gofrs/flock"
)

const homeLockFile = ".identity.lock"

// RunWithHomeLock calls update while no other command changes the identity of an administrator's home, and after c has adopted
// the revocation lists that they have stored. The home of any other role has one writing process. The lock is not reentrant.
func (c *Credentials) RunWithHomeLock(update func() error) error {
	home := c.getHome()
	if home == "" || c.GetIdentity().Role != RoleAdmin {
		return update()
	}
	// Locking needs only read access, which the home's owner keeps if root creates the file.
	lock := flock.New(filepath.Join(home, homeLockFile), flock.SetPermissions(0o644))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("cannot lock home %q: %w", home, err)
	}
	defer lock.Close()
	if err := c.readRevocationList(home); err != nil {
		return err
	}
	return update()
}

func (c *Credentials) getHome() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.home
}
