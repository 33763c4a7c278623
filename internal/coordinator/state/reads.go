package state

import (
	"cmp"
	"maps"
	"math"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/model"
)

// The reads return values that later commands do not change and that callers must not change. A viewer is a studio ID, or
// "" for the administrator. An expected error is an *apiv1.Refusal.

func compareMixes(left, right *mixEntry) int { return cmp.Compare(left.Spec.Number, right.Spec.Number) }

func sortMixes(mixes map[uint64]*mixEntry) []*mixEntry {
	sorted := make([]*mixEntry, 0, len(mixes))
	for _, number := range slices.Sorted(maps.Keys(mixes)) { // Comparing the entries would miss the cache.
		sorted = append(sorted, mixes[number])
	}
	return sorted
}

func (mix *mixEntry) takeSnapshot() *apiv1.Mix {
	return &apiv1.Mix{Spec: mix.Spec, Status: mix.Status.CloneVT()}
}

// GetMix returns a live or ended mix that viewer may see.
func (m *Machine) GetMix(store kv.Reader, viewer string, number uint64) (*apiv1.Mix, error) {
	mix, _, err := m.findMix(store, viewer, number)
	if err != nil {
		return nil, err
	}
	snapshot := mix.takeSnapshot()
	snapshot.Usage = mix.Usage.CloneVT()
	if snapshot.Usage != nil && mix.Spec.IsSealed() {
		snapshot.Usage.HeadMembers, err = mix.listHeadMembers(store)
	}
	return snapshot, err
}

// ListLiveMixes returns the unfinished mixes that viewer may see, oldest first.
func (m *Machine) ListLiveMixes(viewer string) []*apiv1.Mix {
	var visible map[uint64]*mixEntry
	if viewer == "" {
		visible = m.liveMixes
	} else if member := m.studios[viewer]; member != nil {
		visible = member.liveMixes
	}
	snapshots := make([]*apiv1.Mix, 0, len(visible))
	for _, mix := range sortMixes(visible) {
		snapshots = append(snapshots, mix.takeSnapshot())
	}
	return snapshots
}

// ListMixes returns up to limit mixes that viewer may see and whose numbers exceed afterMix, oldest first.
func (m *Machine) ListMixes(store kv.Reader, viewer string, afterMix uint64, limit int) ([]*apiv1.Mix, error) {
	if afterMix == math.MaxUint64 {
		return nil, nil
	}
	prefixes := []key{getMembershipPrefix(viewer)}
	if viewer == "" {
		prefixes = []key{newKey(livePrefix), newKey(endedPrefix)}
	}
	var numbers []uint64
	for _, prefix := range prefixes {
		found, err := readLastNumbers(store, prefix.addNumber(afterMix+1), prefix.getUpperBound(), limit)
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, found...)
	}
	slices.Sort(numbers)
	numbers = numbers[:min(limit, len(numbers))]
	mixes := make([]*apiv1.Mix, 0, len(numbers))
	for _, number := range numbers {
		if err := YieldLock(store); err != nil {
			return nil, err
		}
		if mix, err := m.GetMix(store, viewer, number); err == nil {
			mixes = append(mixes, mix)
		} else if _, canExpire := store.(LockHolder); !canExpire || apiv1.FindRefusal(err) == nil {
			return nil, err
		}
	}
	if len(mixes) == 0 && len(numbers) > 0 { // All have expired meanwhile, and an empty page would be the last.
		return m.ListMixes(store, viewer, numbers[len(numbers)-1], limit)
	}
	return mixes, nil
}

// GetLastMixNumber returns a number that no mix exceeds.
func (m *Machine) GetLastMixNumber() uint64 { return m.globals.LastMixNumber }

// findWeights is findMix for a reader of versions, which a dropped member or one that has not approved the mix still is.
func (m *Machine) findWeights(store kv.Reader, viewer string, number uint64) (*mixEntry, int, error) {
	mix, viewerIndex, err := m.findMix(store, viewer, number)
	if err == nil && mix.IsVersionUnconfirmed {
		return nil, 0, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WEIGHTS_EXPIRED,
			"mix %d has failed in a recovery that could not confirm its last version", number)
	}
	if err == nil && mix.AreWeightsExpired {
		return nil, 0, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WEIGHTS_EXPIRED,
			"the weights of mix %d were deleted after their retention period", number)
	}
	if err == nil && viewerIndex > 0 && mix.Spec.UsesDeposits() {
		err = mix.checkRequester(viewerIndex, "read the weights of")
	}
	if err == nil {
		err = m.checkRemovalsApplied(mix)
	}
	return mix, viewerIndex, err
}

// findVersions is findWeights for a download. A withdrawal can fail a mix of deposits, whose version then has the ended deposit's delta.
func (m *Machine) findVersions(store kv.Reader, viewer string, number uint64) (*mixEntry, int, error) {
	mix, viewerIndex, err := m.findWeights(store, viewer, number)
	if err == nil && viewerIndex == 0 && mix.Spec.UsesDeposits() &&
		(mix.Status.State == apiv1.MixState_MIX_STATE_FAILED || mix.Status.State == apiv1.MixState_MIX_STATE_CANCELLED) {
		err = mix.newEndedRefusal()
	}
	return mix, viewerIndex, err
}

// selectRows returns the rows of the versions firstVersion to lastVersion that the viewer may see: its own row and, for
// the requester, those of the active members. In a sealed mix they are the stored heads, and otherwise a part of rows.
func (m *Machine) selectRows(
	store kv.Reader, mix *mixEntry, viewerIndex int, rows []*apiv1.Row, firstVersion, lastVersion uint32,
) (_ []*apiv1.Row, err error) {
	if mix.Spec.IsSealed() && viewerIndex == 0 {
		rows, err = mix.readHeads(store, firstVersion, lastVersion)
	}
	return slices.DeleteFunc(rows, func(row *apiv1.Row) bool {
		index := int(row.MemberIndex)
		return index != viewerIndex && (viewerIndex != 0 || !mix.Status.Members[index].IsActive()) || m.isBeingErased(mix, index)
	}), err
}

// listErasedMembers returns the members whose rows the viewer would see without their removal.
func (mix *mixEntry) listErasedMembers(viewerIndex int) (indexes []uint32) {
	for index, member := range mix.studios {
		if mix.Spec.Number <= member.LastErasedMix && (viewerIndex == 0 || viewerIndex == index) {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// GetVersion returns one version, or nil if it is not committed yet or is folded into the checkpoint.
func (m *Machine) GetVersion(store kv.Reader, viewer string, number uint64, version uint32) (*apiv1.Version, error) {
	mix, viewerIndex, err := m.findVersions(store, viewer, number)
	if err != nil || version <= mix.CheckpointVersion || version > mix.Status.Version {
		return nil, err
	}
	stored, err := mix.readVersion(store, version)
	if stored != nil {
		stored.MergedUpdate = nil
		stored.Rows, err = m.selectRows(store, mix, viewerIndex, stored.Rows, version, version)
		if len(stored.Update) == 0 {
			stored.ErasedMembers = mix.listErasedMembers(viewerIndex)
		}
	}
	return stored, err
}

// GetCheckpoint returns the mix's checkpoint, or nil if it has none.
func (m *Machine) GetCheckpoint(store kv.Reader, viewer string, number uint64) (*apiv1.Checkpoint, error) {
	mix, viewerIndex, err := m.findVersions(store, viewer, number)
	if err != nil {
		return nil, err
	}
	stored, err := readRecord[apiv1.Checkpoint](store, newKey(checkpointPrefix, number))
	if stored != nil {
		stored.Rows, err = m.selectRows(store, mix, viewerIndex, stored.Rows, 1, mix.CheckpointVersion)
		stored.ErasedMembers = mix.listErasedMembers(viewerIndex)
	}
	return stored, err
}

// ListReceipts returns the receipts of a mix's closed rounds, committed and refused, in round order.
func (m *Machine) ListReceipts(store kv.Reader, number uint64) ([]*apiv1.Receipt, error) {
	// Rounds close in order. A scan would visit every receipt in the store's write buffer.
	var receipts []*apiv1.Receipt
	for round := uint64(1); ; round++ {
		receipt, err := readRecord[apiv1.Receipt](store, newKey(receiptPrefix, number, round))
		if receipt == nil || err != nil {
			return receipts, err
		}
		receipts = append(receipts, receipt)
	}
}

// GetLayout returns the layout of a registered model.
func (m *Machine) GetLayout(name string) (*model.Layout, error) {
	if layout := m.layouts[name]; layout != nil {
		return layout, nil
	}
	return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN,
		"model %.80q is not registered; the models are %q", name, slices.Sorted(maps.Keys(m.layouts)))
}

// GetModel returns a registered model with its initial weights.
func (m *Machine) GetModel(store kv.Reader, name string) (*apiv1.Model, error) {
	if _, err := m.GetLayout(name); err != nil {
		return nil, err
	}
	return ReadModel(store, name)
}

// ReadModel is GetModel for a name that is registered. It need not exclude Apply, because a model never changes.
func ReadModel(store kv.Reader, name string) (*apiv1.Model, error) {
	if stored, err := readRecord[apiv1.Model](store, newKey(modelPrefix).addName(name)); stored != nil || err != nil {
		return interpretModel(stored, modelPrefix), err
	}
	return readRecord[apiv1.Model](store, newKey(level2ModelPrefix).addName(name))
}

// ListManifests returns the manifests of the registered models, by name.
func (m *Machine) ListManifests() []*apiv1.Manifest {
	var manifests []*apiv1.Manifest
	for _, name := range slices.Sorted(maps.Keys(m.layouts)) {
		manifests = append(manifests, m.layouts[name].GetManifest())
	}
	return manifests
}

// GetStudio returns a studio that has been invited, or nil.
func (m *Machine) GetStudio(studioID string) *apiv1.Studio {
	if found := m.studios[studioID]; found != nil {
		return found.Studio.CloneVT()
	}
	return nil
}

// CountLiveMixes returns the number of a studio's mixes that are held in memory.
func (m *Machine) CountLiveMixes(studioID string) int {
	if found := m.studios[studioID]; found != nil {
		return len(found.liveMixes)
	}
	return 0
}

// HasMixID reports whether the requester has created a mix with mixID.
func HasMixID(store kv.Reader, requester, mixID string) (bool, error) {
	encodedNumber, err := store.Get(newKey(mixIDPrefix).addName(requester).addName(mixID))
	return encodedNumber != nil, err
}

// MeasureSharing returns the encoded size of a studio's consent.
func (m *Machine) MeasureSharing(studioID string) int {
	found := m.studios[studioID]
	if found == nil {
		return 0
	}
	cached := found.sharingSize.Load()
	if cached == nil || cached.sharing != found.Studio.Sharing {
		cached = &sharingSize{found.Studio.Sharing, found.Studio.Sharing.SizeVT()}
		found.sharingSize.Store(cached)
	}
	return cached.sizeBytes
}

// sharingSize is the encoded size of a stored consent, which is replaced and never modified.
type sharingSize struct {
	sharing   *apiv1.Sharing
	sizeBytes int
}

// ListStudios returns every studio that has been invited, by ID.
func (m *Machine) ListStudios() []*apiv1.Studio {
	var studios []*apiv1.Studio
	for _, studioID := range m.studioIDs {
		studios = append(studios, m.GetStudio(studioID))
	}
	return studios
}

// GetSettings returns the consortium's settings.
func (m *Machine) GetSettings() *apiv1.Settings { return m.globals.Settings }
