package mixes

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
)

const (
	instancesFormatVersion = 1
	// maxInstanceCount is the limit of client.Config.Instances.
	maxInstanceCount = 8
	// DefaultConflictCheckInterval is several times a fenced agent's delay between two attempts, and exceeds the time for which
	// an agent that is no successor waits for a stopped predecessor.
	DefaultConflictCheckInterval = 15 * time.Second
	// minHeardIntervalMs exceeds the delay after which the last heartbeat of a dead agent is recorded.
	minHeardIntervalMs = 5000

	conflictProblem = "another agent tries to act as this studio, from a copy or a backup of its home, and takes over whenever " +
		"this one is offline; stop it, or ask the administrator for a new invitation and join again"
)

// instancesFile lists the agent processes that have run in one home, newest first. It is outside the identity directory, so
// that an agent that is restored from a backup is no successor of the original.
type instancesFile struct {
	FormatVersion int      `json:"format_version"`
	Instances     []uint64 `json:"instances"`
	// Location is the result of identifyDirectory, so that a copy of the home is no successor either.
	Location string `json:"location"`
}

func getInstancesPath(home string) string { return filepath.Join(home, "instances.json") }

// HasRegisteredInstance reports whether RegisterInstance has been called for home.
func HasRegisteredInstance(home string) bool {
	_, err := os.Stat(getInstancesPath(home))
	return err == nil
}

// Instance is one agent process. It is safe for concurrent use.
type Instance struct {
	// Numbers is the value of client.Config.Instances.
	Numbers []uint64

	isTentative atomic.Bool
	// firstRefusalTime and firstHeardMs, which is the first apiv1.Refusal.LastHeardMs, are guarded by the session's mutex.
	firstRefusalTime time.Time
	firstHeardMs     uint64
}

// IsTentative reports whether a fence is no evidence of a second agent yet. After a reboot, a remount, a move or a restore, the
// home cannot be told from a copy. So the process is no successor, but the online one is probably dead. That also holds for
// its own successors until one has connected, so every process begins as tentative.
func (i *Instance) IsTentative() bool { return i.isTentative.Load() }

// recordRefusal ends the tentative period once the fence has lasted, and the acting agent has been heard meanwhile. lastHeardMs is
// that of the apiv1.Refusal. If it is 0, only the duration counts.
func (i *Instance) recordRefusal(now time.Time, lastHeardMs uint64) {
	i.firstRefusalTime, i.firstHeardMs = cmp.Or(i.firstRefusalTime, now), cmp.Or(i.firstHeardMs, lastHeardMs)
	wasHeard := lastHeardMs == 0 || lastHeardMs >= i.firstHeardMs+minHeardIntervalMs
	if wasHeard && now.Sub(i.firstRefusalTime) >= DefaultConflictCheckInterval {
		i.isTentative.Store(false)
	}
}

// RegisterInstance durably records a new agent process in home.
func RegisterInstance(home string) (*Instance, error) {
	location, err := identifyDirectory(home)
	if err != nil {
		return nil, err
	}
	path := getInstancesPath(home)
	next := instancesFile{FormatVersion: instancesFormatVersion, Instances: []uint64{rand.Uint64() | 1}, Location: location}
	// Without a readable file, the agent only waits until the coordinator finds its predecessor offline.
	var previous instancesFile
	if err := jsonfile.ReadFile(path, instancesFormatVersion, &previous); errors.Is(err, jsonfile.ErrNewerFormat) {
		return nil, err
	} else if err == nil && previous.Location == next.Location {
		next.Instances = append(next.Instances, previous.Instances[:min(len(previous.Instances), maxInstanceCount-1)]...)
	}
	instance := &Instance{Numbers: next.Instances}
	instance.isTentative.Store(true)
	return instance, jsonfile.WriteFileWithoutChecksum(path, next)
}
