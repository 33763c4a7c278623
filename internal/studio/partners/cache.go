package partners

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	keptFormatVersion = 1
	// maxKeptCount bounds the files, of at most about 400 KB each.
	maxKeptCount = 256
)

// styleKey identifies the work that mixes can share.
type styleKey struct {
	// fileName depends on the model and the partner's style, so a new revision replaces the earlier one.
	fileName       string
	revision       uint64
	ancestryDigest uint32
	// ownStyle separates the flights, because one waits for the pairs and the one-time training of that style.
	ownStyle string
}

func formatFileName(request *apiv1.MixRequest, memberIndex int) string {
	share := request.GetCohort()[memberIndex]
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", request.GetModel(), share.GetStudio(), share.GetStyle()))
	return fmt.Sprintf("%x", name[:16])
}

func newStyleKey(mix *apiv1.Mix, memberIndex int) styleKey {
	request, member := mix.GetSpec().GetRequest(), mix.GetStatus().GetMembers()[memberIndex]
	return styleKey{
		fileName: formatFileName(request, memberIndex), revision: member.GetStyleRevision(), ancestryDigest: member.GetAncestryDigest(),
		ownStyle: request.GetCohort()[0].GetStyle(),
	}
}

// flight is one mix's training of a partner's style, in progress or finished.
type flight struct {
	originMix uint64
	// designer has requested that mix. isShared is set once another designer's mix waits for the flight.
	designer string
	isShared atomic.Bool
	// digest is that of the deposit that the mix uses.
	digest []byte
	// sources is empty unless the flight was read from a file.
	sources []*apiv1.PairSource
	// isReplaced is set if a deposit of the mix's version has been replaced, so that the coordinator refuses it as an origin.
	isReplaced bool
	// done is closed once result is set. That is nil if the training has stopped.
	done   chan struct{}
	result *storepb.KeptStyle
}

func newFlight(spec *apiv1.MixSpec, digest []byte) *flight {
	return &flight{originMix: spec.GetNumber(), designer: spec.GetRequest().GetDesigner(), digest: digest, done: make(chan struct{})}
}

func (f *flight) waitForResult(ctx context.Context) (*storepb.KeptStyle, error) {
	if err := lifecycle.WaitForTrigger(ctx, f.done); err != nil {
		return nil, err
	}
	return f.result, nil
}

// cache holds one file per partner's style and model, and the flights in progress.
type cache struct {
	directory string

	mutex sync.Mutex // guards flights and the files
	// flights has several for one key while mixes may not share a generator, as when they have different deposits of one revision.
	flights map[styleKey][]*flight
}

func newCache(directory string) *cache {
	return &cache{directory: directory, flights: map[styleKey][]*flight{}}
}

// readFile returns nil if the file is absent, damaged or of another format version. The caller holds the mutex.
func (c *cache) readFile(name string) *storepb.KeptStyle {
	kept := &storepb.KeptStyle{}
	if contents, err := blobfile.Read(filepath.Join(c.directory, name)); err != nil || proto.Unmarshal(contents, kept) != nil ||
		kept.GetFormatVersion() != keptFormatVersion {
		return nil
	}
	return kept
}

// acquireSource returns the style's file, or nil, and the flight from which to take a generator: that of the file or a running one if
// isUsable accepts it, and otherwise own. The caller must then call finishFlight for own. It takes the oldest running flight, unless
// prefersNewest is set: the newest mix is the least likely to have an ended deposit.
func (c *cache) acquireSource(key styleKey, own *flight, prefersNewest bool, isUsable func(*flight) bool) (*storepb.KeptStyle, *flight) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	kept := c.readFile(key.fileName)
	deposit := kept.GetDownload().GetDeposit()
	if len(kept.GetGenerator()) > 0 && deposit.GetStyleRevision() == key.revision && deposit.GetAncestryDigest() == key.ancestryDigest {
		stored := &flight{
			originMix: kept.GetOriginMix(), digest: deposit.GetDigest(), sources: kept.GetSources(), done: make(chan struct{}), result: kept,
		}
		if close(stored.done); isUsable(stored) {
			_ = os.Chtimes(filepath.Join(c.directory, key.fileName), time.Time{}, time.Now()) // It only orders the evictions.
			return kept, stored
		}
	}
	if usable := slices.DeleteFunc(slices.Clone(c.flights[key]), func(running *flight) bool { return !isUsable(running) }); len(usable) > 0 {
		running := usable[0]
		if prefersNewest {
			running = slices.MaxFunc(usable, func(first, second *flight) int { return cmp.Compare(first.originMix, second.originMix) })
		}
		running.isShared.CompareAndSwap(false, running.designer != own.designer)
		return kept, running
	}
	c.flights[key] = append(c.flights[key], own)
	return kept, own
}

// peekSources returns the file of a style, and its oldest running flight for ownStyle, of any revision. Each may be nil.
func (c *cache) peekSources(fileName, ownStyle string) (kept *storepb.KeptStyle, oldest *flight) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, flights := range c.flights {
		if key.fileName == fileName && key.ownStyle == ownStyle && (oldest == nil || flights[0].originMix < oldest.originMix) {
			oldest = flights[0]
		}
	}
	return c.readFile(fileName), oldest
}

// finishFlight passes result, which may be nil, to the mixes that wait for own, and stores it.
func (c *cache) finishFlight(key styleKey, own *flight, result *storepb.KeptStyle) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flights[key] = slices.DeleteFunc(c.flights[key], func(running *flight) bool { return running == own }); len(c.flights[key]) == 0 {
		delete(c.flights, key)
	}
	own.result = result
	defer close(own.done)
	if result == nil {
		return nil
	}
	result.FormatVersion = keptFormatVersion
	contents, err := proto.Marshal(result)
	if err == nil {
		err = blobfile.WriteUnsynced(filepath.Join(c.directory, key.fileName), contents)
	}
	return errors.Join(err, c.evictFiles())
}

func (c *cache) listFiles() ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(c.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

// evictFiles removes the least recently used files beyond maxKeptCount. The caller holds the mutex.
func (c *cache) evictFiles() error {
	entries, err := c.listFiles()
	if len(entries) <= maxKeptCount {
		return err
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		files = append(files, info)
	}
	slices.SortFunc(files, func(first, second fs.FileInfo) int { return second.ModTime().Compare(first.ModTime()) })
	for _, file := range files[maxKeptCount:] {
		err = errors.Join(err, atomicfile.RemoveAll(filepath.Join(c.directory, file.Name())))
	}
	return err
}

// removeFiles removes the unreadable files, and those that isRemoved selects.
func (c *cache) removeFiles(isRemoved func(*storepb.KeptStyle) bool) error {
	entries, err := c.listFiles()
	for _, entry := range entries {
		c.mutex.Lock()
		if kept := c.readFile(entry.Name()); kept == nil || isRemoved(kept) {
			err = errors.Join(err, atomicfile.RemoveAll(filepath.Join(c.directory, entry.Name())))
		}
		c.mutex.Unlock()
	}
	return err
}
