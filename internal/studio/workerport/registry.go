// Package workerport is the agent's listener for workers, with the list of the workers that the owner has admitted.
package workerport

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const maxWorkerCount = 1000

// Worker is valid only under the studio's key with StudioKeyFingerprint. So a join also ends the workers that a later restore adds.
type Worker struct {
	Name                 string `json:"name"`
	KeyFingerprint       []byte `json:"key_fingerprint"`
	StudioKeyFingerprint []byte `json:"studio_key_fingerprint"`
}

// WorkerTable has Worker.KeyFingerprint in hexadecimal as its keys.
var WorkerTable = records.NewTable[Worker]("workers").WithFinalDeletion()

// PutWorker admits worker, unless it has been revoked.
func PutWorker(batch *records.Batch, worker Worker) {
	WorkerTable.Put(batch, hex.EncodeToString(worker.KeyFingerprint), worker)
}

// Registry is safe for concurrent use. A request that it refuses is an *apiv1.Refusal.
type Registry struct {
	store                *records.Store
	studioKeyFingerprint []byte

	mutex sync.Mutex // guards the fields below
	// suspendedWorkers can only be denied sketches and revoked.
	workers, suspendedWorkers []Worker
	// connections holds each open TCP connection.
	connections map[net.Conn]*connectionState
}

type connectionState struct {
	// workerName is set by the first admitted request, and does not change afterwards.
	workerName     string
	keyFingerprint []byte
	closed         chan struct{}
}

// OpenRegistry reads the workers in store that were admitted under the studio's key.
func OpenRegistry(store *records.Store, studioKeyFingerprint []byte) (*Registry, error) {
	registry := &Registry{store: store, studioKeyFingerprint: studioKeyFingerprint, connections: map[net.Conn]*connectionState{}}
	return registry, registry.updateLocked(deleteRevokedWorkers)
}

// deleteRevokedWorkers ends the workers that a merge has added after the revocation of their name.
func deleteRevokedWorkers(batch *records.Batch) {
	workers, _ := WorkerTable.List(batch) // updateLocked reports an invalid record.
	isRevoked := access.NewNameCheck(batch, access.Workers)
	for key, worker := range workers {
		if isRevoked(worker.Name, records.FindRecord(batch, WorkerTable.GetName(), key)) {
			WorkerTable.Delete(batch, key)
			batch.UseReserve()
		}
	}
}

// ListWorkers returns the workers in order of creation.
func (r *Registry) ListWorkers() []Worker {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.workers)
}

// FindWorkers returns the workers of a name, of which a merge can leave several, or a refusal.
func (r *Registry) FindWorkers(name string) ([]Worker, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := slices.DeleteFunc(slices.Concat(r.workers, r.suspendedWorkers), func(worker Worker) bool { return worker.Name != name })
	if len(found) == 0 {
		return nil, newUnknownWorkerError(name)
	}
	return found, nil
}

// FindNewestWorker returns the last admitted worker of a name, or a refusal. The owner may not know of the others.
func (r *Registry) FindNewestWorker(name string) (Worker, error) {
	for _, worker := range slices.Backward(r.ListWorkers()) {
		if worker.Name == name {
			return worker, nil
		}
	}
	return Worker{}, newUnknownWorkerError(name)
}

func newUnknownWorkerError(name string) error {
	return apiv1.NewInvalidRequest("no worker is named %q; see `sketchmix studio worker list`", name)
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
	case len(r.workers) >= maxWorkerCount:
		return apiv1.NewInvalidRequest("the studio has %d workers, which is the limit; revoke one first", len(r.workers))
	}
	return r.updateLocked(func(batch *records.Batch) {
		access.PrepareGrant(batch, access.Workers, name)
		PutWorker(batch, Worker{name, token.GetFingerprint(), r.studioKeyFingerprint})
		access.RecordGrant(batch, access.Workers, hex.EncodeToString(token.GetFingerprint()))
	})
}

// RevokeWorker invalidates a worker's token and closes its connections.
func (r *Registry) RevokeWorker(name string) error {
	revoked, err := r.FindWorkers(name)
	if err != nil {
		return err
	}
	defer r.CloseConnections(name)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.updateLocked(func(batch *records.Batch) {
		for _, worker := range revoked {
			WorkerTable.Delete(batch, hex.EncodeToString(worker.KeyFingerprint))
		}
		access.RevokeName(batch, access.Workers, name)
		batch.UseReserve()
	})
}

// ReloadWorkers applies the suspensions of package access, and closes the connections of the suspended workers.
func (r *Registry) ReloadWorkers() error {
	r.mutex.Lock()
	err := r.updateLocked(func(*records.Batch) {})
	suspendedWorkers := r.suspendedWorkers
	r.mutex.Unlock()
	for _, worker := range suspendedWorkers {
		r.CloseConnections(worker.Name)
	}
	return err
}

// CloseConnections ends a worker's calls and leases.
func (r *Registry) CloseConnections(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for connection, state := range r.connections {
		if state.workerName == name {
			_ = connection.Close() // It fails only if the connection is closed already.
		}
	}
}

// admitConnection reports whether a worker has the key. If so, it names the connection, and RevokeWorker will close it.
func (r *Registry) admitConnection(connection *connectionState, keyFingerprint []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.workers, func(worker Worker) bool { return bytes.Equal(worker.KeyFingerprint, keyFingerprint) })
	if index >= 0 && connection.workerName == "" {
		connection.workerName, connection.keyFingerprint = r.workers[index].Name, keyFingerprint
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
	return slices.IndexFunc(r.workers, func(worker Worker) bool { return worker.Name == name })
}

func (r *Registry) updateLocked(fill func(*records.Batch)) error {
	return r.store.Update(func(batch *records.Batch) error {
		fill(batch)
		workers, err := WorkerTable.ListInWriteOrder(batch)
		isSuspended, suspensionErr := access.NewSuspensionCheck(batch, access.Workers)
		var admitted, suspended []Worker
		for _, worker := range workers {
			switch {
			case !bytes.Equal(worker.StudioKeyFingerprint, r.studioKeyFingerprint):
			case isSuspended(hex.EncodeToString(worker.KeyFingerprint)):
				suspended = append(suspended, worker)
			default:
				admitted = append(admitted, worker)
			}
		}
		batch.OnCommit(func() { r.workers, r.suspendedWorkers = admitted, suspended })
		return errors.Join(err, suspensionErr)
	})
}
