//go:build unix && !linux

package pairfiles

// readDevice returns a value that is equal for the paths of one mounted file system.
func readDevice(path string) (string, error) { return readDeviceNumber(path) }
