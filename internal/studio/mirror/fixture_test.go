package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	settingTable  = records.NewTable[string]("settings")
)

func putAccount(batch *records.Batch, id, name string) {
	account.IdentityTable.Put(batch, id, account.Identity{ID: id, Name: name})
}

type testPin struct{ epoch atomic.Uint64 }

func (p *testPin) GetPinnedEpoch() (restoreSequence, epoch uint64) { return 0, p.epoch.Load() }

// testHome is one process in a home, which can have either role. Its store is on a disk that drops unsynced writes.
type testHome struct {
	t    testing.TB
	path string
	// disk is nil for the operating system's, which a restore needs.
	disk   *vfs.MemFS
	owner  string
	pin    testPin
	tables *records.Store
	store  *store.Store
	// Exactly one of source and follower is set.
	source          *Source
	follower        *Follower
	requiresRestart atomic.Bool
}

func newTestHome(t testing.TB, isAgent bool) *testHome {
	home := &testHome{t: t, path: t.TempDir(), disk: vfs.NewCrashableMem(), owner: store.JoinOwner("paris", "test")}
	require.NoError(t, atomicfile.CreateDirectory(pki.GetIdentityDirectory(home.path), 0o700))
	home.openHome(isAgent)
	t.Cleanup(home.closeHome)
	return home
}

func (h *testHome) openHome(isAgent bool) {
	var err error
	fileSystem := vfs.Default
	if h.disk != nil {
		fileSystem = h.disk
	}
	h.store, err = store.Open(fileSystem, store.GetDirectory(h.path), h.owner, discardLogger)
	require.NoError(h.t, err)
	h.tables, err = records.Open(h.path, discardLogger)
	require.NoError(h.t, errors.Join(err, h.store.AttachTables(h.tables)))
	if h.source, h.follower = nil, nil; !isAgent {
		require.NoError(h.t, account.TrackOwnerToken(h.path, h.tables))
		h.follower = &Follower{replica: newReplica(h.path, h.tables, h.store), pin: &h.pin}
		return
	}
	_, err = RecordTakeover(h.path, h.tables, h.store)
	require.NoError(h.t, EndTakeover(h.path))
	require.NoError(h.t, err)
	h.source = NewSource(SourceConfig{
		Home: h.path, Records: h.tables, Store: h.store, Pin: &h.pin, Logger: discardLogger,
		StopAgent: func(error) { h.requiresRestart.Store(true) },
		MergeMix: func(other store.OtherMix) error {
			_, merged, err := h.store.MergeOtherMix(other)
			if merged == nil {
				return err
			}
			return h.store.PutMix(merged)
		},
	})
}

func (h *testHome) closeHome() {
	if h.source != nil {
		h.source.Close()
	}
	require.NoError(h.t, errors.Join(h.store.Close(), h.tables.Close()))
}

// restartHome loses the store's unsynced writes.
func (h *testHome) restartHome(isAgent bool) {
	crashed := h.disk
	if crashed != nil {
		crashed = h.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	h.closeHome()
	h.disk = crashed
	h.openHome(isAgent)
}

func (h *testHome) updateTables(fill func(*records.Batch)) {
	require.NoError(h.t, h.tables.Update(func(batch *records.Batch) error {
		fill(batch)
		return nil
	}))
}

func (h *testHome) putSetting(key, value string) {
	h.updateTables(func(batch *records.Batch) { settingTable.Put(batch, key, value) })
}

func (h *testHome) getSetting(key string) string {
	value, _, err := settingTable.Get(h.tables, key)
	require.NoError(h.t, err)
	return value
}

// findMix returns nil for an unknown ID.
func (h *testHome) findMix(id string) *storepb.MixRecord {
	number, findErr := h.store.FindMix(id)
	record, err := h.store.GetMix(number)
	require.NoError(h.t, errors.Join(findErr, err))
	return record
}

// createMix stores a live local mix. With the number 0, the store chooses one.
func (h *testHome) createMix(id string, number uint64) {
	if number == 0 {
		var err error
		number, err = h.store.FindNextLocalMix()
		require.NoError(h.t, err)
	}
	h.putMix(newMixRecord(id, number))
}

func newMixRecord(id string, number uint64) *storepb.MixRecord {
	request := &apiv1.MixRequest{Id: id, Cohort: []*apiv1.Share{{Studio: "paris"}}}
	return &storepb.MixRecord{Mix: &apiv1.Mix{
		Spec:   &apiv1.MixSpec{Number: number, Request: request, GenesisHash: []byte(rand.Text()), CreatedUnixMs: time.Now().UnixMilli()},
		Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_RUNNING, Members: []*apiv1.MemberStatus{{}}},
	}}
}

func (h *testHome) putMix(record *storepb.MixRecord, events ...*storepb.Event) {
	require.NoError(h.t, errors.Join(h.store.PutMix(record, events...), h.store.Sync()))
}

func (h *testHome) completeMix(id, generator string) {
	record := h.findMix(id)
	info := &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{{Studio: "paris", Revision: 1}}}
	require.NoError(h.t, h.store.Generators.PutGenerator(record, &storepb.Generator{Info: info, Generator: []byte(generator)}))
	record.Generator, record.Mix.Status.State = info, apiv1.MixState_MIX_STATE_COMPLETE
	h.putMix(record, &storepb.Event{Event: &apiv1.StudioEvent{Kind: "mix_complete", Mix: record.GetMix().GetSpec().GetNumber()}})
}

func (h *testHome) deleteMix(id string) {
	record := h.findMix(id)
	record.IsDeleted, record.Generator = true, nil
	h.putMix(record)
}

// readGenerator returns "" if the mix has none.
func (h *testHome) readGenerator(id string) string {
	generator, err := h.store.Generators.GetGenerator(h.findMix(id).GetMix().GetSpec().GetNumber())
	require.NoError(h.t, err)
	return string(generator.GetGenerator())
}

func formatFileID(content string) string {
	return fmt.Sprintf("%032x", crc32.ChecksumIEEE([]byte(content)))
}

func (h *testHome) getFilePath(content string) string {
	return filepath.Join(workspace.GetDirectory(h.path), "owner", formatFileID(content))
}

func (h *testHome) addFile(content string) {
	path, id := h.getFilePath(content), formatFileID(content)
	require.NoError(h.t, errors.Join(atomicfile.CreateDirectory(filepath.Dir(path), 0o700), atomicfile.WriteFile(path, []byte(content))))
	h.updateTables(func(batch *records.Batch) {
		workspace.GetFileTable("owner").Put(batch, id, &apiv1.WorkspaceFile{Id: id, Checksum: new(crc32.ChecksumIEEE([]byte(content)))})
	})
}

func (h *testHome) removeFile(content string) {
	h.updateTables(func(batch *records.Batch) { workspace.GetFileTable("owner").Delete(batch, formatFileID(content)) })
	require.NoError(h.t, atomicfile.RemoveAll(h.getFilePath(content)))
}

// readContents returns every replicated value.
func (h *testHome) readContents() map[itemKey]string {
	contents := map[itemKey]string{}
	for index, items := range newReplica(h.path, h.tables, h.store).collections {
		require.NoError(h.t, items.visitVersions(func(key string, _ []byte) {
			value, err := items.readValue(key)
			if require.NoError(h.t, err); value != nil {
				contents[itemKey{index, key}] = string(value)
			}
		}))
	}
	return contents
}

// testLink is one connection, which fails once it has carried maxBytes.
type testLink struct {
	source                 *Source
	carriedBytes, maxBytes atomic.Int64
	// resumed, if set, holds the follower's reads until it is closed.
	resumed  atomic.Pointer[chan struct{}]
	cutLink  func()
	hasEnded chan struct{}
	// The errors are set when hasEnded is closed.
	sourceErr, followerErr error
}

type linkReader struct {
	link  *testLink
	input io.Reader
}

func (r linkReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if resumed := r.link.resumed.Load(); resumed != nil {
		<-*resumed
	}
	if r.link.carriedBytes.Add(int64(count)) > r.link.maxBytes.Load() {
		r.link.cutLink()
		return 0, io.ErrUnexpectedEOF
	}
	return count, err
}

func connectHomes(agent, standby *testHome, maxBytes int64) *testLink {
	requestReader, requestWriter := io.Pipe()
	responseReader, responseWriter := io.Pipe()
	link := &testLink{source: agent.source, hasEnded: make(chan struct{})}
	link.maxBytes.Store(maxBytes)
	ctx, cancel := context.WithCancel(context.Background())
	link.cutLink = func() {
		cancel()
		_ = errors.Join(requestReader.Close(), responseReader.Close())
	}
	flush, followerErrors := func() error { return nil }, make(chan error)
	go func() {
		err := standby.follower.serveRequests(newStream(linkReader{link, requestReader}, responseWriter, flush, &standby.pin), "desk")
		link.cutLink()
		followerErrors <- err
	}()
	go func() {
		link.sourceErr = link.source.serveStream(ctx, newStream(linkReader{link, responseReader}, requestWriter, flush, &agent.pin), link.cutLink)
		link.followerErr = <-followerErrors
		close(link.hasEnded)
	}()
	return link
}

func (l *testLink) closeLink() {
	l.cutLink()
	<-l.hasEnded
}

// confirmWrites reports whether the follower has all writes before the link ends.
func (l *testLink) confirmWrites() bool {
	for {
		if _, err := l.source.WaitForReplica(context.Background()); err == nil {
			return true
		}
		select {
		case <-l.hasEnded:
			return false
		case <-time.After(time.Millisecond):
		}
	}
}

// synchronizeHomes returns the bytes that it took.
func synchronizeHomes(agent, standby *testHome) (sizeBytes int64) {
	for {
		link := connectHomes(agent, standby, math.MaxInt64)
		isConfirmed := link.confirmWrites()
		link.closeLink()
		if sizeBytes += link.carriedBytes.Load(); isConfirmed {
			return sizeBytes
		}
		require.True(agent.t, agent.requiresRestart.Swap(false), "%v; %v", link.sourceErr, link.followerErr)
		agent.restartHome(true)
	}
}
