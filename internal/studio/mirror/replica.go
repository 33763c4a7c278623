// Package mirror keeps a standby's home equal to its agent's.
//
// The follower, which is the home that is not the agent, opens one stream. The agent sends requests on it, one at a time:
//
//  1. It compares digests of both homes, which finds their different items whatever crashes or rollbacks have happened.
//  2. It reads those items from the follower, and merges them durably into its own home. Only the agent merges.
//  3. It overwrites them in the follower, and then each item that changes.
//
// A missing or damaged file is a difference, and never a deletion: the home that has it intact repairs the other.
//
// So neither home stores a position, an interrupted step 3 keeps its progress, and the follower loses nothing that the agent lacks.
package mirror

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// The collections of a replica. An item depends only on those of earlier collections, which therefore reach the follower first.
const (
	identityCollection = iota
	baseCollection
	keptStyleCollection
	workspaceCollection
	tableCollection
	generatorCollection
	mixCollection
	// stateCollection has the other keys of the store: the ledger, the events, and the state from which they continue.
	stateCollection
	collectionCount
)

// collection is one kind of item. A version changes with the value, and is cheaper to read. Both are nil for an absent item.
type collection interface {
	visitVersions(visit func(key string, version []byte)) error
	readVersion(key string) ([]byte, error)
	readValue(key string) ([]byte, error)
	writeValues(items []*mirrorpb.Item) error
}

type keySets [collectionCount]map[string]bool

func (s *keySets) addKey(collection int, key string) {
	if s[collection] == nil {
		s[collection] = map[string]bool{}
	}
	s[collection][key] = true
}

// replica is the replicated part of a home. Only markChanged is safe for concurrent use.
type replica struct {
	home        string
	guard       HomeGuard
	tables      *records.Store
	store       *store.Store
	collections [collectionCount]collection
	// index is nil until the first refreshIndex.
	index *index
	// polledVersions has the result of the latest pollFiles of each collection whose writers report no change.
	polledVersions [collectionCount]map[string]string

	mutex sync.Mutex // guards the fields below
	// The keys that have changed since the index has read them, and since the follower has got them. They are nil while there is none.
	unindexed, unsent *keySets
}

func newReplica(home string, tables *records.Store, database *store.Store) *replica {
	r := &replica{home: home, guard: NewHomeGuard(home), tables: tables, store: database}
	r.collections = [collectionCount]collection{
		newIdentityFiles(home, tables), newBaseFiles(home), newKeptStyleFiles(home), newWorkspaceFiles(home, tables), tableRecords{tables},
		newGeneratorFiles(home), storeValues{database, true}, storeValues{database, false},
	}
	return r
}

func (r *replica) markChanged(items ...itemKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, sets := range []*keySets{r.unindexed, r.unsent} {
		for i := 0; i < len(items) && sets != nil; i++ {
			sets.addKey(items[i].collection, items[i].key)
		}
	}
}

func (r *replica) markUnindexed(collection int, keys []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range keys {
		r.unindexed.addKey(collection, key)
	}
}

// collectChanges adds to unsent every change that the index lacks, now and until the next call. unsent may be nil.
func (r *replica) collectChanges(unsent *keySets) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for collection := 0; collection < collectionCount && unsent != nil; collection++ {
		unsent[collection] = maps.Clone(r.unindexed[collection])
	}
	r.unsent = unsent
}

// takeKeys empties one collection of sets, and returns its keys in order.
func (r *replica) takeKeys(sets *keySets, collection int) []string {
	r.mutex.Lock()
	keys := sets[collection]
	sets[collection] = nil
	r.mutex.Unlock()
	return slices.Sorted(maps.Keys(keys))
}

func (r *replica) observeChanges() {
	r.tables.ObserveChanges(func(writes []records.Record) { r.markChanged(listChangedItems(writes)...) })
	r.store.Generators.ObserveFiles(func(name string) { r.markChanged(itemKey{generatorCollection, name}) })
	r.store.ObserveChanges(func(keys []string) {
		for _, key := range keys {
			r.markChanged(itemKey{selectStoreCollection(key), key})
		}
	})
}

// pollFiles marks the changed files of the collections up to lastCollection, which have at most a few hundred.
func (r *replica) pollFiles(lastCollection int) error {
	for collection := range lastCollection + 1 {
		previous, versions := r.polledVersions[collection], map[string]string{}
		if err := r.collections[collection].visitVersions(func(key string, version []byte) { versions[key] = string(version) }); err != nil {
			return err
		}
		for _, compared := range []map[string]string{previous, versions} {
			for key := range compared {
				if previous[key] != versions[key] {
					r.markChanged(itemKey{collection, key})
				}
			}
		}
		r.polledVersions[collection] = versions
	}
	return nil
}

// refreshIndex reads the whole home in its first call, and then only what has changed.
func (r *replica) refreshIndex() (err error) {
	defer func() {
		if err != nil {
			r.index = nil
		}
	}()
	if r.index == nil {
		r.mutex.Lock()
		r.index, r.unindexed = &index{}, &keySets{}
		r.mutex.Unlock()
		r.observeChanges()
		clear(r.polledVersions[:])
		for collection := keptStyleCollection + 1; collection < collectionCount && err == nil; collection++ {
			err = r.collections[collection].visitVersions(func(key string, version []byte) { r.index.putItem(itemKey{collection, key}, version) })
		}
	}
	for collection, items := range r.collections {
		if files, hasFiles := items.(*directoryFiles); hasFiles {
			r.markUnindexed(collection, files.expireVerifications())
		}
	}
	err = cmp.Or(err, r.pollFiles(keptStyleCollection))
	for collection, items := range r.collections {
		for _, key := range r.takeKeys(r.unindexed, collection) {
			version, readErr := items.readVersion(key)
			r.index.putItem(itemKey{collection, key}, version)
			err = cmp.Or(err, readErr)
		}
	}
	return err
}

func newItem(item itemKey, value []byte) *mirrorpb.Item {
	return &mirrorpb.Item{Collection: uint32(item.collection), Key: []byte(item.key), Value: value}
}

func getItemKey(item *mirrorpb.Item) itemKey {
	return itemKey{int(item.GetCollection()), string(item.GetKey())}
}

func checkItems(items []*mirrorpb.Item) error {
	for _, item := range items {
		if item.GetCollection() >= collectionCount || len(item.GetKey()) == 0 {
			return fmt.Errorf("the other home has sent the invalid key %q of collection %d", item.GetKey(), item.GetCollection())
		}
	}
	return nil
}
