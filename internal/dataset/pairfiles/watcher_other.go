//go:build !linux

package pairfiles

// Watcher reports nothing on this system.
type Watcher struct{}

// NewWatcher returns nil.
func NewWatcher() *Watcher { return nil }

func (*Watcher) addDirectory(string) bool { return false }

// DrainEvents returns false.
func (*Watcher) DrainEvents() bool { return false }

// Close does nothing.
func (*Watcher) Close() {}
