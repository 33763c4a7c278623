package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/ledger"
	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// agentTimeout is the silence after which a follower ends its connection. It is several heartbeats.
const agentTimeout = 5 * time.Second

var errAgentSilent = fmt.Errorf("the agent has been silent for %s", agentTimeout)

// FollowerConfig configures a Follower.
type FollowerConfig struct {
	Home        string
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// SubtractTraffic, if set, is pendingtraffic.Counter.SubtractBytes.
	SubtractTraffic func(recordedBytes uint64) (pendingBytes uint64)
	// FileSystem holds the store. Nil selects the operating system's.
	FileSystem vfs.FS
}

// Follower is a home while the studio's other home is the agent.
type Follower struct {
	replica *replica
	pin     Pin
	// subtractTraffic may be nil.
	subtractTraffic func(recordedBytes uint64) (pendingBytes uint64)
	// writeCount is the number of items that Follow has received.
	writeCount atomic.Uint64
}

// getFollowerMarkerPath returns the file that exists from the time that a home follows until it has taken over.
func getFollowerMarkerPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), ".follower")
}

// OpenFollower opens and locks a home.
func OpenFollower(config FollowerConfig) (*Follower, error) {
	database, err := store.Open(cmp.Or(config.FileSystem, vfs.Default), store.GetDirectory(config.Home), store.FormatOwner(config.Credentials), config.Logger)
	if err != nil {
		return nil, err
	}
	tables, err := records.Open(config.Home, config.Logger) // The migrations of an empty home would add records that its agent lacks.
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	follower := &Follower{replica: newReplica(config.Home, tables, database), pin: config.Credentials, subtractTraffic: config.SubtractTraffic}
	// A crash as the agent may have left a reservation, which only this home knows of.
	traffic := ledger.New(database, func() uint64 { return 0 })
	if err := errors.Join(account.TrackOwnerToken(config.Home, tables), deleteRemovedFiles(config.Home, tables, tables.ListRecords()),
		database.Generators.DeleteAllWarmStarts(), // They are not replicated, and the agent may delete their pairs.
		database.AttachTables(tables), traffic.Reserve(time.Now()), traffic.Close(time.Now())); err != nil {
		return nil, errors.Join(err, follower.Close())
	}
	return follower, nil
}

// GetRecords returns the home's tables, which the caller only reads.
func (f *Follower) GetRecords() *records.Store { return f.replica.tables }

// GetWriteCount returns the number of items that Follow has received.
func (f *Follower) GetWriteCount() uint64 { return f.writeCount.Load() }

// WatchHome is HomeGuard.WatchHome.
func (f *Follower) WatchHome(ctx context.Context) error { return f.replica.guard.WatchHome(ctx) }

// Close releases the home. Follow must have returned.
func (f *Follower) Close() error {
	return errors.Join(f.replica.store.Close(), f.replica.tables.Close())
}

// Follow serves one connection to the agent at baseURL, and returns why it has ended. id is the result of the agent's WaitForReplica.
// Calls must not overlap.
func (f *Follower) Follow(ctx context.Context, client *http.Client, baseURL, id string) (err error) {
	if err := f.replica.refreshIndex(); err != nil { // The first one takes longer than the agent waits for a response.
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		err = cmp.Or(context.Cause(ctx), err)
		cancel(nil)
	}()
	body, output := io.Pipe()
	context.AfterFunc(ctx, func() { _ = body.Close() })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, baseURL+Path, body)
	if err != nil {
		return err
	}
	timer := time.AfterFunc(agentTimeout, func() { cancel(errAgentSilent) })
	response, err := client.Do(request)
	if timer.Stop(); err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
		return fmt.Errorf("the agent refuses to replicate (%s): %s", response.Status, strings.TrimSpace(string(message)))
	}
	connection := newStream(response.Body, output, func() error { return nil }, f.pin)
	go func() {
		for clock.Sleep(ctx, heartbeatInterval) == nil {
			if connection.getSilence() > agentTimeout {
				cancel(errAgentSilent)
			}
		}
	}()
	return f.serveRequests(connection, id)
}

func (f *Follower) serveRequests(connection *stream, id string) (err error) {
	for response := (&mirrorpb.Response{FollowerId: id}); ; {
		response.Header = connection.buildHeader()
		if err := cmp.Or(err, connection.sendMessage(response)); err != nil {
			return err
		}
		request := &mirrorpb.Request{}
		if err := connection.receiveMessage(request); err != nil {
			return err
		}
		if response, err = f.handleRequest(request); err != nil {
			response = &mirrorpb.Response{Error: strings.ToValidUTF8(err.Error(), "?")}
		}
		if f.subtractTraffic != nil {
			response.PendingTrafficBytes = f.subtractTraffic(request.GetRecordedTrafficBytes())
		}
	}
}

func (f *Follower) handleRequest(request *mirrorpb.Request) (*mirrorpb.Response, error) {
	if err := cmp.Or(f.replica.guard.checkHome(), checkItems(slices.Concat(request.GetReads(), request.GetWrites()))); err != nil {
		return nil, err
	} else if err := account.TrackOwnerToken(f.replica.home, f.replica.tables); err != nil {
		return nil, err
	} else if len(request.GetBucketDigests()) > 0 {
		return f.listDifferences(request.GetBucketDigests())
	}
	for _, item := range request.GetReads() {
		value, err := f.replica.collections[item.GetCollection()].readValue(string(item.GetKey()))
		if item.Value = value; err != nil && !errors.Is(err, errUnreadable) {
			return nil, err
		}
	}
	return &mirrorpb.Response{Items: request.GetReads()}, f.writeItems(request.GetWrites())
}

func (f *Follower) listDifferences(bucketDigests []uint64) (*mirrorpb.Response, error) {
	if len(bucketDigests) != bucketCount {
		return nil, fmt.Errorf("the agent has sent %d bucket digests, expected %d", len(bucketDigests), bucketCount)
	} else if err := errors.Join(atomicfile.WriteFile(getFollowerMarkerPath(f.replica.home), nil), f.replica.refreshIndex()); err != nil {
		return nil, err
	}
	response := &mirrorpb.Response{}
	for bucket, digests := range f.replica.index.buckets {
		if bucketDigests[bucket] == f.replica.index.bucketDigests[bucket] {
			continue
		}
		response.DifferentBuckets = append(response.DifferentBuckets, uint32(bucket))
		for key, digest := range digests {
			item := newItem(key, nil)
			item.Digest, response.Items = digest, append(response.Items, item)
		}
	}
	return response, nil
}

// writeItems stores the items of each collection before those of the next, so that a crash leaves none without what it depends on.
func (f *Follower) writeItems(items []*mirrorpb.Item) error {
	defer f.writeCount.Add(uint64(len(items)))
	var itemsByCollection [collectionCount][]*mirrorpb.Item
	for _, item := range items {
		itemsByCollection[item.GetCollection()] = append(itemsByCollection[item.GetCollection()], item)
		defer f.replica.markChanged(getItemKey(item))
	}
	for collection, written := range itemsByCollection {
		if len(written) == 0 {
			continue
		}
		if err := f.replica.collections[collection].writeValues(written); err != nil {
			return err
		}
	}
	if len(itemsByCollection[identityCollection]) > 0 {
		if err := account.TrackOwnerToken(f.replica.home, f.replica.tables); err != nil {
			return err
		}
	}
	written, err := decodeRecords(itemsByCollection[tableCollection])
	if err := cmp.Or(err, deleteRemovedFiles(f.replica.home, f.replica.tables, written)); err != nil {
		return err
	}
	return f.replica.store.SyncThrough(f.replica.store.GetWriteCount())
}
