package pki

// GetPinnedEpoch returns the latest restore and recovery that the process knows of. Only its first call reads the disk.
func (c *Credentials) GetPinnedEpoch() (restoreSequence, epoch uint64) {
	c.pins.mutex.Lock()
	current, isLoaded := c.pins.current, c.pins.isLoaded
	c.pins.mutex.Unlock()
	if !isLoaded {
		current, _ = c.updatePin() // GetPin reports a home that is not writable.
	}
	return c.GetRevocationList().RestoreSequence, current.Generation.Epoch
}
