// Package storage keeps a replica's data directory: its identity, its Raft log and its state store.
//
//	LOCK                       held by the running process
//	replica/identity.json      format version, cluster ID, name, Raft ID
//	replica/log/N.log          log segments (see record.go); the last write names the current store,
//	                           which refers to values in them (see logvalues.go)
//	replica/state-N/           Pebble stores: the current one, and snapshots being received
//	replica/purged-N           records the last purge of deleted values (see purge.go)
//	replica-discarded-N/       data that was corrupt or superseded; never read, and deleted only if the new copy needs the space
//
// All access goes through vfs.FS, so that tests can drop unsynced writes and fail calls.
package storage

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	iofs "io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	// formatVersion covers identity.json, the log, the entry payloads and the store's own keys. Version 2 adds
	// segmentHeader.FirstSequence and logValuesKey, whose absence means the same in both. Version 3 adds suspension and
	// the protocol version to memberships, adds kindValue, and admits commands that an older release would apply differently.
	// Version 4 adds Identity.JoinTerm, and the entry that replaces all members. Version 5 adds the seal to the log's
	// marker, and Membership.PromotionCount.
	formatVersion = 5

	replicaName         = "replica"
	temporaryName       = "replica.tmp"
	discardedNameFormat = "replica-discarded-%d"
	identityName        = "identity.json"
	logName             = "log"
	storeNameFormat     = "state-%d"
	firstGeneration     = 1
)

// Errors that describe a data directory.
var (
	ErrEmpty   = errors.New("the data directory is empty")
	ErrExists  = errors.New("the data directory already holds a replica, which is never replaced")
	ErrCorrupt = errors.New("the data directory is corrupt")
)

// Options locates a data directory.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the size from which the log starts a new segment.
	SegmentBytes int64
	Logger       *slog.Logger
	// OnBackgroundError receives failures of flushes and compactions, and corruption that any read finds.
	OnBackgroundError func(error)
	// RunInBackground, if set, runs the deletion of log segments, each of which would delay an append by tens of
	// milliseconds. The work must end before Disk.Close is called.
	RunInBackground func(work func() error)
	// isReadOnly is set by WriteOfflineBackup. Open then repairs and migrates nothing, and applied entries stay in memory.
	isReadOnly bool
}

func (o Options) joinPath(names ...string) string {
	return o.FS.PathJoin(append([]string{o.Directory}, names...)...)
}

type identityFile struct {
	FormatVersion int
	Identity      protocol.Identity
	Checksum      uint32
}

func computeIdentityChecksum(identity protocol.Identity) uint32 {
	data := fmt.Appendf(nil, "%q %q %d %d", identity.ClusterID, identity.Name, identity.ID, identity.JoinIndex)
	if identity.JoinTerm != 0 {
		data = fmt.Appendf(data, " %d", identity.JoinTerm)
	}
	return crc32.Checksum(data, crcTable)
}

// LockDirectory creates the data directory if necessary and locks it against other processes.
func LockDirectory(options Options) (io.Closer, error) {
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("create the data directory %s: %w", options.Directory, err)
	}
	lock, err := options.FS.Lock(options.joinPath("LOCK"))
	// A lock that another process holds can also give EACCES, but not as a PathError.
	if _, isOpenError := errors.AsType[*iofs.PathError](err); isOpenError {
		return nil, fmt.Errorf("the data directory %s is not writable by this user or its groups: %w", options.Directory, err)
	} else if err != nil {
		return nil, fmt.Errorf("lock the data directory %s, which another process may be using: %w", options.Directory, err)
	}
	return lock, nil
}

// createDirectory durably creates path and its missing parents.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); !errors.Is(err, iofs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

// syncTree makes path and everything below it durable. It skips what the process may not open.
func syncTree(fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	} else if !info.IsDir() {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified) // Windows syncs only a writable handle.
		if err != nil {
			return ignorePermissionError(err)
		}
		return errors.Join(file.Sync(), file.Close())
	}
	names, err := fs.List(path)
	if err != nil {
		return ignorePermissionError(err)
	}
	for _, name := range names {
		if err := syncTree(fs, fs.PathJoin(path, name)); err != nil {
			return err
		}
	}
	return syncDirectory(fs, path)
}

// syncReplica makes a replica durable that an operator has just copied in, or whose rename a process crash has left only visible.
func syncReplica(options Options) error {
	if options.isReadOnly {
		return nil
	}
	return errors.Join(syncTree(options.FS, options.joinPath(replicaName)), syncDirectory(options.FS, options.Directory),
		ignorePermissionError(syncDirectory(options.FS, options.FS.PathDir(options.Directory))))
}

func ignorePermissionError(err error) error {
	if errors.Is(err, iofs.ErrPermission) {
		return nil
	}
	return err
}

// DiscardReplica moves the replica aside, which leaves the data directory empty, and returns its new path.
func DiscardReplica(options Options) (string, error) {
	numbers, err := listNumberedFiles(options.FS, options.Directory, discardedNameFormat)
	if err != nil {
		return "", err
	}
	path := options.joinPath(fmt.Sprintf(discardedNameFormat, slices.Max(append(numbers, 0))+1))
	return path, renameDurably(options.FS, options.joinPath(replicaName), path)
}

// CreateJoiningReplica creates the empty replica of a node that the leader has admitted.
func CreateJoiningReplica(options Options, identity protocol.Identity) error {
	return createReplica(options, protocol.Checkpoint{}, nil, func(*pebble.DB) (protocol.Identity, error) { return identity, nil })
}

// Genesis is the initial state of a cluster. All its members must be created from the same one.
type Genesis struct {
	ClusterID string
	Peers     []protocol.Peer
	// Backup, if set, provides the initial contents of the store.
	Backup io.Reader
	// FirstCommand, if set, is committed before any other command.
	FirstCommand []byte
}

// CreateInitialReplica creates the replica of one of a cluster's initial members. The stored cluster ID includes a
// digest of genesis, so that nodes created from different ones reject each other instead of diverging.
func CreateInitialReplica(options Options, name string, genesis Genesis) error {
	membership, err := buildInitialMembership(genesis.Peers)
	if err != nil {
		return err
	}
	self, isMember := membership.FindByName(name)
	if !isMember {
		return fmt.Errorf("node %q is not among the peers %v", name, genesis.Peers)
	}
	if genesis.ClusterID == "" || strings.Contains(genesis.ClusterID, protocol.FingerprintSeparator) {
		return fmt.Errorf("cluster ID %q must be nonempty and must not contain %q", genesis.ClusterID, protocol.FingerprintSeparator)
	}
	checkpoint := protocol.Checkpoint{Applied: membership.Position, Membership: membership}
	var entries []*raftpb.Entry
	if genesis.FirstCommand != nil {
		data := protocol.EncodeBatch(protocol.Batch{Commands: [][]byte{genesis.FirstCommand}})
		entries = append(
			entries,
			&raftpb.Entry{Term: new(checkpoint.Applied.Term), Index: new(checkpoint.Applied.Index + 1), Data: data},
		)
	}
	return createReplica(options, checkpoint, entries, func(db *pebble.DB) (identity protocol.Identity, err error) {
		var inputs []byte
		if genesis.Backup != nil {
			inputs, err = loadStream(db, genesis.Backup)
		}
		for _, member := range membership.Members {
			inputs = fmt.Appendf(inputs, "%q", member.Name)
		}
		digest := sha256.Sum256(append(inputs, genesis.FirstCommand...))
		clusterID := genesis.ClusterID + protocol.FingerprintSeparator + hex.EncodeToString(digest[:8])
		return protocol.Identity{ClusterID: clusterID, Name: name, ID: self.ID}, err
	})
}

func buildInitialMembership(peers []protocol.Peer) (protocol.Membership, error) {
	// The log starts after index 1, so that a node that joins with an empty log always gets a snapshot.
	membership := protocol.Membership{Position: protocol.Position{Term: 1, Index: 1}, Version: protocol.Version}
	for i, peer := range slices.SortedFunc(slices.Values(peers), func(a, b protocol.Peer) int { return strings.Compare(a.Name, b.Name) }) {
		if _, isDuplicate := membership.FindByName(peer.Name); isDuplicate || peer.Name == "" {
			return membership, fmt.Errorf("peer name %q is empty or appears twice", peer.Name)
		}
		membership.Members = append(membership.Members, protocol.Member{Peer: peer, ID: uint64(i + 1), IsVoter: true})
	}
	return membership, nil
}

// createReplica builds a replica under a temporary name and renames it, so that it appears complete or not at all.
func createReplica(
	options Options, checkpoint protocol.Checkpoint, entries []*raftpb.Entry, fillStore func(*pebble.DB) (protocol.Identity, error),
) error {
	fs, root := options.FS, options.joinPath(temporaryName)
	if _, err := fs.Stat(options.joinPath(replicaName)); err == nil {
		return fmt.Errorf("%s: %w", options.Directory, ErrExists)
	} else if !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	if err := errors.Join(fs.RemoveAll(root), createDirectory(fs, fs.PathJoin(root, logName))); err != nil {
		return err
	}
	var identity protocol.Identity
	err := createStore(options, fs.PathJoin(root, fmt.Sprintf(storeNameFormat, firstGeneration)), func(db *pebble.DB) (err error) {
		if identity, err = fillStore(db); err != nil {
			return err
		}
		return writeCheckpoint(db, checkpoint)
	})
	if err == nil {
		err = errors.Join(
			createLog(options, fs.PathJoin(root, logName), checkpoint.Applied, entries),
			writeIdentity(fs, root, identity),
		)
	}
	if err != nil {
		return errors.Join(err, fs.RemoveAll(root))
	}
	return renameDurably(fs, root, options.joinPath(replicaName))
}

// createStore creates a store, fills it, makes it durable and closes it.
func createStore(options Options, path string, fill func(*pebble.DB) error) error {
	created, err := openStore(options, path, true)
	if err != nil {
		return err
	}
	if err = fill(created.db); err == nil {
		err = created.db.Flush()
	}
	return errors.Join(err, created.closeFiles())
}

func createLog(options Options, directory string, base protocol.Position, committed []*raftpb.Entry) error {
	state := logState{HardState: protocol.HardState{Term: base.Term, Commit: base.Index}, Base: base, Generation: firstGeneration}
	writer, err := createSegment(options.FS, directory, segmentHeader{Sequence: 1}, encodeFixed(state), 0)
	if err != nil {
		return err
	}
	log := &segmentLog{
		fs: options.FS, directory: directory, segmentBytes: options.SegmentBytes, writer: writer,
		pool: &segmentPool{firstSequence: 1}, state: state,
	}
	state.HardState.Commit += uint64(len(committed))
	err = log.appendTask(protocol.AppendTask{Entries: committed, HardState: state.HardState})
	return errors.Join(err, log.writer.file.Close())
}

func writeIdentity(fs vfs.FS, root string, identity protocol.Identity) error {
	return writeJSONFile(fs, fs.PathJoin(root, identityName),
		identityFile{FormatVersion: formatVersion, Identity: identity, Checksum: computeIdentityChecksum(identity)})
}

// writeJSONFile replaces the file at path atomically and durably.
func writeJSONFile(fs vfs.FS, path string, value any) error {
	file, err := fs.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(value)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return renameDurably(fs, path+".tmp", path)
}

// openIdentity reads the identity, and raises an older format version so that an older release refuses the directory.
func openIdentity(options Options, name string) (protocol.Identity, error) {
	path := options.joinPath(replicaName, identityName)
	var stored identityFile
	data, err := readFile(options.FS, path)
	if err != nil {
		return stored.Identity, markMissingData(err)
	}
	switch err = json.Unmarshal(data, &stored); {
	case stored.FormatVersion > formatVersion:
		err = fmt.Errorf("%s has format version %d, and this release reads up to %d; upgrade sketchmix",
			path, stored.FormatVersion, formatVersion)
	case err != nil:
		err = newCorruptionError("read %s: %w", path, err)
	case stored.Checksum != computeIdentityChecksum(stored.Identity):
		err = fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, path)
	case stored.Identity.Name != name:
		err = fmt.Errorf("%s belongs to node %q, not to %q; check the data directory", path, stored.Identity.Name, name)
	case stored.FormatVersion < formatVersion && !options.isReadOnly:
		err = writeIdentity(options.FS, options.joinPath(replicaName), stored.Identity)
	}
	return stored.Identity, err
}
