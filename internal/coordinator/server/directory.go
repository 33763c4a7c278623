package server

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/parallel"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/model"
)

// mixesPerWorker take about 100 µs to publish.
const mixesPerWorker = 16

func newReloadError() error { return newUnavailableError("the node has reloaded its state") }

// mixDefinition is the immutable part of a mix that an upload is validated against.
type mixDefinition struct {
	spec   *apiv1.MixSpec
	layout *model.Layout
}

func newMixDefinition(machine *state.Machine, spec *apiv1.MixSpec) (*mixDefinition, error) {
	layout, err := machine.GetLayout(spec.GetRequest().GetModel())
	if err != nil {
		return nil, err
	}
	return &mixDefinition{spec: spec, layout: layout.ResolvePlan(spec)}, nil
}

type liveMix struct {
	*mixDefinition
	members []*studio
	// status is the last one published. The state machine's mutex guards it.
	status *apiv1.MixStatus
}

// directory mirrors the studios and the live mixes, so that uploads, heartbeats and events never wait for Apply.
type directory struct {
	loadCount    atomic.Uint64
	featureLevel atomic.Uint32
	// headKeyChangeCount increases with each change of requesterSummaries, which only publishChanges uses, by studio.
	headKeyChangeCount atomic.Uint64
	requesterSummaries map[string]string

	mutex   sync.RWMutex // guards the maps
	studios map[string]*studio
	mixes   map[uint64]*liveMix
}

func newDirectory() *directory {
	return &directory{studios: map[string]*studio{}, mixes: map[uint64]*liveMix{}, requesterSummaries: map[string]string{}}
}

// getStudio returns nil for a studio that has never enrolled.
func (d *directory) getStudio(id string) *studio {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.studios[id]
}

func (d *directory) listStudios() []*studio {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.Collect(maps.Values(d.studios))
}

// findLiveMix returns nil unless the mix is live on this node and includes the studio.
func (d *directory) findLiveMix(studioID string, number uint64) *mixDefinition {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if mix := d.mixes[number]; mix != nil && slices.Contains(mix.members, d.studios[studioID]) {
		return mix.mixDefinition
	}
	return nil
}

// loadState ends every call, because the changes between the old state and the new one are unknown. The new state is
// empty if the node has discarded a corrupt disk, so a missing key does not mean a revocation.
func (d *directory) loadState(machine *state.Machine) error {
	d.loadCount.Add(1)
	explainReload := func([]byte) error { return newReloadError() }
	d.featureLevel.Store(machine.GetFeatureLevel())
	for _, studio := range d.listStudios() {
		studio.setKeys(machine.ListKeys(studio.id), explainReload)
		studio.cancelCalls(newReloadError())
	}
	for _, studio := range machine.ListStudios() {
		d.addStudio(studio.GetId()).setKeys(machine.ListKeys(studio.GetId()), explainReload)
		d.getStudio(studio.GetId()).hasCommitted.Store(machine.HasCommitted(studio.GetId()))
		d.getStudio(studio.GetId()).setInstance(machine.GetInstance(studio.GetId()))
	}
	mixes := map[uint64]*liveMix{}
	for _, mix := range machine.ListLiveMixes("") {
		live, err := d.newLiveMix(machine, mix)
		if err != nil {
			return err
		}
		mixes[mix.GetSpec().GetNumber()] = live
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mixes = mixes
	return nil
}

func (d *directory) addStudio(id string) *studio {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.studios[id] == nil {
		d.studios[id] = newStudio(id)
	}
	return d.studios[id]
}

func (d *directory) publishChanges(machine *state.Machine, store kv.Reader, changes state.Changes) error {
	for _, id := range changes.RekeyedStudios {
		studio := d.addStudio(id)
		studio.setKeys(machine.ListKeys(id), func(ended []byte) error { return newKeyError(machine, id, ended) })
		studio.hasCommitted.Store(machine.HasCommitted(id))
		studio.setInstance(machine.GetInstance(id))
		if summary, err := machine.SummarizeRequester(store, id); err != nil {
			return err
		} else if d.requesterSummaries[id] != summary && machine.HasLevel4() {
			d.requesterSummaries[id] = summary
			d.headKeyChangeCount.Add(1)
		}
	}
	if level := machine.GetFeatureLevel(); d.featureLevel.Swap(level) != level {
		for _, studio := range d.listStudios() {
			studio.cancelCalls(newUnavailableError("the cluster has raised its feature level"))
		}
	}
	lives := make([]*liveMix, len(changes.Mixes))
	for index, mix := range changes.Mixes {
		var err error
		if lives[index], err = d.updateMix(machine, mix); err != nil {
			return err
		}
	}
	return parallel.RunRanges(len(lives), mixesPerWorker, func(index int) error {
		lives[index].publishStatus(machine, store, changes.Mixes[index])
		return nil
	})
}

func (d *directory) newLiveMix(machine *state.Machine, mix *apiv1.Mix) (*liveMix, error) {
	definition, err := newMixDefinition(machine, mix.GetSpec())
	live := &liveMix{mixDefinition: definition, status: mix.GetStatus()}
	for _, share := range mix.GetSpec().GetRequest().GetCohort() {
		live.members = append(live.members, d.addStudio(share.GetStudio()))
	}
	return live, err
}

// updateMix adds a new mix and removes an ended one. It reads the map without the mutex, because only its caller writes.
func (d *directory) updateMix(machine *state.Machine, mix *apiv1.Mix) (_ *liveMix, err error) {
	number, isFinal := mix.GetSpec().GetNumber(), mix.GetStatus().GetState().IsFinal()
	live := d.mixes[number]
	if live != nil && !isFinal {
		return live, nil
	}
	if live == nil {
		if live, err = d.newLiveMix(machine, mix); err != nil {
			return nil, err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.mixes[number] = live; isFinal {
		delete(d.mixes, number)
	}
	return live, nil
}
