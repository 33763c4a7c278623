package mixes

import (
	"math/rand/v2"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/jsonfile"
)

const (
	instancesFormatVersion = 1
	// maxInstanceCount is the limit of client.Config.Instances.
	maxInstanceCount = 8
)

// instancesFile lists the agent processes that have run in one home, newest first. It is outside the identity directory, so
// that an agent that is restored from a backup is no successor of the original.
type instancesFile struct {
	FormatVersion int      `json:"format_version"`
	Instances     []uint64 `json:"instances"`
	// Location is the path of the home. A copy at another path is no successor either. The host name is left out, because that
	// of a laptop or a container changes.
	Location string `json:"location"`
}

// RegisterInstance durably records a new agent process in home, and returns the value of client.Config.Instances.
func RegisterInstance(home string) ([]uint64, error) {
	absoluteHome, err := filepath.Abs(home)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(home, "instances.json")
	next := instancesFile{FormatVersion: instancesFormatVersion, Instances: []uint64{rand.Uint64() | 1}, Location: absoluteHome}
	// Without a readable file, the agent only waits until the coordinator finds its predecessor offline.
	if previous := (instancesFile{}); jsonfile.ReadFile(path, instancesFormatVersion, &previous) == nil &&
		previous.Location == next.Location {
		next.Instances = append(next.Instances, previous.Instances[:min(len(previous.Instances), maxInstanceCount-1)]...)
	}
	return next.Instances, jsonfile.WriteFile(path, next)
}
