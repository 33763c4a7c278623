package pki

import "fmt"

// RunWithHomeLock calls update while no other process changes the identity of c's home, and after c has adopted the revocation
// lists that they have stored. The lock is not reentrant.
func (c *Credentials) RunWithHomeLock(update func() error) error {
	home := c.GetHome()
	if home == "" {
		return update()
	}
	lock := newHomeLock(home)
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("cannot lock home %q: %w", home, err)
	}
	defer lock.Close()
	if err := c.readRevocationList(home); err != nil {
		return err
	}
	return update()
}

// GetHome returns the directory of the credentials, which is empty until Save.
func (c *Credentials) GetHome() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.home
}
