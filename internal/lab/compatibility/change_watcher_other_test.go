//go:build unix && !linux

package compatibility

import "testing"

func newChangeWatcher(*testing.T, string, int) (watchChanges, closeWatcher func()) {
	return func() {}, func() {}
}
