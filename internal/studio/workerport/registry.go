// Package workerport is the agent's listener for workers, with the list of the workers that the owner has admitted.
package workerport

import (
	"bytes"
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	formatVersion  = 2
	maxWorkerCount = 1000
)

type record struct {
	Name           string `json:"name"`
	KeyFingerprint []byte `json:"key_fingerprint"`
}

type file struct {
	FormatVersion int      `json:"format_version"`
	Workers       []record `json:"workers"`
}

// Registry is safe for concurrent use. A request that it refuses is an *apiv1.Refusal.
type Registry struct {
	path string

	mutex   sync.Mutex // guards the fields below
	records []record
	// connections holds each open TCP connection.
	connections map[net.Conn]*connectionState
}

type connectionState struct {
	// workerName is set by the first admitted request, and does not change afterwards.
	workerName string
	closed     chan struct{}
}

// OpenRegistry reads the workers of home.
func OpenRegistry(home string) (*Registry, error) {
	path := filepath.Join(pki.GetIdentityDirectory(home), "workers.json")
	var stored file
	if err := jsonfile.ReadAndMigrateFile(path, formatVersion, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &Registry{path: path, records: stored.Workers, connections: map[net.Conn]*connectionState{}}, nil
}

// ListNames returns the workers in order of creation.
func (r *Registry) ListNames() (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, worker := range r.records {
		names = append(names, worker.Name)
	}
	return names
}

// ListMissingFiles returns the path of the registry's file if that is missing, and has held a worker.
func (r *Registry) ListMissingFiles() []string {
	return atomicfile.ListMissingFiles(map[string]bool{r.path: len(r.ListNames()) > 0})
}

// AddWorker admits the holder of token.
func (r *Registry) AddWorker(name string, token pki.WorkerToken) error {
	if err := pki.ValidateName("worker name", name); err != nil {
		return apiv1.NewInvalidRequest("%v", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.findIndex(name) >= 0:
		return apiv1.NewInvalidRequest("worker %q exists; revoke it first to replace its token", name)
	case len(r.records) >= maxWorkerCount:
		return apiv1.NewInvalidRequest("the studio has %d workers, which is the limit; revoke one first", len(r.records))
	}
	return r.replaceRecords(append(slices.Clone(r.records), record{Name: name, KeyFingerprint: token.GetFingerprint()}))
}

// RevokeWorker invalidates a worker's token and closes its connections.
func (r *Registry) RevokeWorker(name string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := r.findIndex(name)
	if index < 0 {
		return apiv1.NewInvalidRequest("no worker is named %q; see `sketchmix studio worker list`", name)
	}
	if err := r.replaceRecords(slices.Delete(slices.Clone(r.records), index, index+1)); err != nil {
		return err
	}
	for connection, state := range r.connections {
		if state.workerName == name {
			_ = connection.Close() // It fails only if the connection is closed already.
		}
	}
	return nil
}

// RevokeWorkersAbsentFrom revokes the workers of home whose keys sourceHome, an extracted backup, lacks. No agent may run in home.
func RevokeWorkersAbsentFrom(sourceHome, home string) error {
	source, sourceErr := OpenRegistry(sourceHome)
	destination, err := OpenRegistry(home)
	if err := errors.Join(sourceErr, err); err != nil || len(destination.records) == 0 {
		return err
	}
	return destination.replaceRecords(slices.DeleteFunc(destination.records, func(worker record) bool {
		return !slices.ContainsFunc(source.records, func(other record) bool { return bytes.Equal(other.KeyFingerprint, worker.KeyFingerprint) })
	}))
}

// admitConnection reports whether a worker has the key. If so, it names the connection, and RevokeWorker will close it.
func (r *Registry) admitConnection(connection *connectionState, keyFingerprint []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.records, func(worker record) bool { return bytes.Equal(worker.KeyFingerprint, keyFingerprint) })
	if index >= 0 && connection.workerName == "" {
		connection.workerName = r.records[index].Name
	}
	return index >= 0
}

func (r *Registry) addConnection(connection net.Conn) *connectionState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connections[connection] = &connectionState{closed: make(chan struct{})}
	return r.connections[connection]
}

func (r *Registry) removeConnection(connection net.Conn) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.connections[connection].closed)
	delete(r.connections, connection)
}

func (r *Registry) findIndex(name string) int {
	return slices.IndexFunc(r.records, func(worker record) bool { return worker.Name == name })
}

func (r *Registry) replaceRecords(records []record) error {
	err := jsonfile.WriteFile(r.path, file{FormatVersion: formatVersion, Workers: records})
	if err == nil {
		r.records = records
	}
	return err
}
