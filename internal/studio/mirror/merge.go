package mirror

// This file merges what only the follower has into the agent's home, with the functions that also restore a backup.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/events"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/ledger"
	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// merger holds the state of one mergeFollower.
type merger struct {
	*session
	// differences is the result of findDifferences.
	differences map[itemKey]bool
	// requiresRestart is set once the agent's components hold outdated copies in memory.
	requiresRestart bool
}

// mergeFollower takes nothing of the caches, in which the follower may have what was learned from a deleted pair.
func (s *session) mergeFollower(differences map[itemKey]bool) error {
	m := &merger{session: s, differences: differences}
	var err error
	for _, merge := range []func() error{m.mergeTables, m.mergeIdentityFiles, m.mergeWorkspaceFiles, m.mergeMixes, m.mergeState, s.config.Store.Sync} {
		if err = merge(); err != nil {
			break
		}
	}
	if m.requiresRestart {
		s.config.StopAgent(ErrRestartRequired)
		return ErrRestartRequired
	}
	return err
}

// listKeys returns the different keys of a collection that the follower has, and that isSelected accepts.
func (m *merger) listKeys(collection int, isSelected func(key string) bool) (keys []string) {
	for item, isInFollower := range m.differences {
		if item.collection == collection && isInFollower && isSelected(item.key) {
			keys = append(keys, item.key)
		}
	}
	slices.Sort(keys)
	return keys
}

func selectAll(string) bool { return true }

// visitValues reads keys from the follower, chunkSize at a time, and visits those that it has intact.
func (m *merger) visitValues(collection int, keys []string, chunkSize int, visit func(*mirrorpb.Item) error) error {
	for chunk := range slices.Chunk(keys, chunkSize) {
		request := &mirrorpb.Request{}
		for _, key := range chunk {
			request.Reads = append(request.Reads, newItem(itemKey{collection, key}, nil))
		}
		response, err := m.callFollower(request)
		for _, item := range response.GetItems() {
			if err == nil && item.Value != nil {
				err = visit(item)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) mergeTables() error {
	var items []*mirrorpb.Item
	readErr := m.visitValues(tableCollection, m.listKeys(tableCollection, selectAll), maxRequestItemCount, func(item *mirrorpb.Item) error {
		items = append(items, item)
		return nil
	})
	others, err := decodeRecords(items)
	if err := cmp.Or(readErr, err); err != nil {
		return err
	}
	firstUnseenVersion := m.findFirstUnseenVersion(others)
	var changed []records.Record
	err = m.config.Records.Update(func(batch *records.Batch) error {
		for _, other := range others {
			own := records.FindRecord(batch, other.Table, other.Key)
			if account.IsResetWithoutAgent(other) {
				batch.Merge(other)
			} else {
				batch.MergeConcurrent(other, firstUnseenVersion)
			}
			if merged := records.FindRecord(batch, other.Table, other.Key); string(merged.Value) != string(own.Value) {
				changed = append(changed, merged)
			}
			if own.Table == "" {
				keepSuccessorsName(batch, other, firstUnseenVersion)
			}
		}
		batch.UseReserve() // The follower may have a restriction.
		batch.OnCommit(func() { m.requiresRestart = len(changed) > 0 })
		return nil
	})
	return cmp.Or(err, deleteRemovedFiles(m.config.Home, m.config.Records, changed))
}

// findFirstUnseenVersion returns the version of the first takeover that the follower has not seen. What it wrote since was not confirmed.
// If others has a takeover of the follower's own, the follower has confirmed writes after the earlier ones, so only the later ones count,
// and at least the last.
func (m *merger) findFirstUnseenVersion(others []records.Record) uint64 {
	var unseenVersions []uint64
	for item, isInFollower := range m.differences {
		if key, isTakeover := strings.CutPrefix(item.key, takeoverTable.GetName()+"\x00"); isTakeover && item.collection == tableCollection && !isInFollower {
			unseenVersions = append(unseenVersions, records.FindRecord(m.config.Records, takeoverTable.GetName(), key).Version)
		}
	}
	if len(unseenVersions) == 0 {
		return math.MaxUint64
	}
	slices.Sort(unseenVersions)
	for _, other := range others {
		for other.Table == takeoverTable.GetName() && len(unseenVersions) > 1 && unseenVersions[0] < other.Version {
			unseenVersions = unseenVersions[1:]
		}
	}
	return unseenVersions[0]
}

// keepSuccessorsName makes the account that the agent has added since firstUnseenVersion newer than added, if both have one name. Both
// stay, and the newer one keeps the name. A paused agent may execute a command after its successor has executed the repetition.
func keepSuccessorsName(batch *records.Batch, added records.Record, firstUnseenVersion uint64) {
	table := account.IdentityTable
	if added.Table != table.GetName() {
		return
	}
	identities, _ := table.List(batch) // The table's owner reports an invalid record.
	for id, identity := range identities {
		own := records.FindRecord(batch, added.Table, id)
		if id != added.Key && strings.EqualFold(identity.Name, identities[added.Key].Name) && own.Version >= firstUnseenVersion && own.Version <= added.Version {
			own.Version = added.Version + 1
			batch.Merge(own)
		}
	}
}

// mergeIdentityFiles keeps the agent's own intact file of a model. It takes no owner token, which the owner revokes by deleting it.
func (m *merger) mergeIdentityFiles() error {
	files := m.replica.collections[identityCollection]
	return m.visitValues(identityCollection, m.listKeys(identityCollection, selectAll), 1, func(item *mirrorpb.Item) error {
		name := string(item.GetKey())
		if name == keyringName {
			if own, err := files.readValue(name); own == nil && (err == nil || errors.Is(err, errUnreadable)) {
				m.requiresRestart = true
				return files.writeValues([]*mirrorpb.Item{item})
			}
			hasChanged, err := sealing.AddKeys(item.GetValue(), m.config.Home)
			m.requiresRestart = m.requiresRestart || hasChanged
			return err
		}
		model, isModel := external.ParseModelPath(name)
		isEnabled, _, tableErr := external.EnabledTable.Get(m.config.Records, model)
		if version, err := files.readVersion(name); !isModel || !isEnabled || version != nil || err != nil {
			return cmp.Or(tableErr, err)
		}
		m.requiresRestart = true
		return files.writeValues([]*mirrorpb.Item{item})
	})
}

func (m *merger) mergeWorkspaceFiles() error {
	files := m.replica.collections[workspaceCollection]
	keys := m.listKeys(workspaceCollection, func(name string) bool {
		content, _ := files.readValue(name)
		return content == nil && !workspace.IsRemoved(m.config.Records, name)
	})
	return m.visitValues(workspaceCollection, keys, 1, func(item *mirrorpb.Item) error { return files.writeValues([]*mirrorpb.Item{item}) })
}

// mergeMixes merges each mix whose record or generator differs.
func (m *merger) mergeMixes() error {
	generatorNames := map[string]string{}
	for _, name := range m.listKeys(generatorCollection, selectAll) {
		number, _ := strconv.ParseUint(name, 10, 64) // 0 is no mix.
		generatorNames[store.FormatMixKey(number)] = name
	}
	keys := slices.AppendSeq(m.listKeys(mixCollection, selectAll), maps.Keys(generatorNames))
	slices.Sort(keys)
	return m.visitValues(mixCollection, slices.Compact(keys), maxRequestItemCount, func(item *mirrorpb.Item) error {
		other := store.OtherMix{Record: &storepb.MixRecord{}}
		if err := proto.Unmarshal(item.GetValue(), other.Record); err != nil {
			return err
		}
		if name := generatorNames[string(item.GetKey())]; name != "" {
			err := m.visitValues(generatorCollection, []string{name}, 1, func(file *mirrorpb.Item) error {
				content, blobErr := blobfile.Decode(file.GetValue())
				header, generator, err := store.DecodeGeneratorFile(content)
				other.FileRecord, other.Generator = header.GetRecord(), generator
				return errors.Join(blobErr, err)
			})
			if err != nil {
				return fmt.Errorf("the standby's generator of mix %s: %w", name, err)
			}
		}
		return m.config.MergeMix(other)
	})
}

func (m *merger) mergeState() error {
	retention := store.Retention{
		OldestLedgerUnixMs: time.Now().Add(-ledger.RetentionPeriod).UnixMilli(),
		MaxEventCount:      events.MaxEventCount, OmittedEventKinds: events.ListConditionKinds(), HookPosition: math.MaxUint64,
	}
	err := m.visitValues(stateCollection, []string{store.FormatHookKey()}, 1, func(item *mirrorpb.Item) (err error) {
		retention.HookPosition, err = store.DecodeHookPosition(item.GetValue())
		return err
	})
	if err == nil {
		retention.StartSequence, err = m.config.Store.GetEventSequence()
	}
	if err != nil {
		return err
	}
	keys := m.listKeys(stateCollection, store.IsMergedKey)
	return m.visitValues(stateCollection, keys, maxRequestItemCount, func(item *mirrorpb.Item) error {
		return m.config.Store.MergeValue(string(item.GetKey()), item.GetValue(), retention)
	})
}
