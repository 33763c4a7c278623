package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// migrateAcceptedPlans replaces the accepted-* files of format version 4 with a seal in the log.
func (d *Disk) migrateAcceptedPlans() error {
	names, err := d.options.FS.List(d.options.joinPath(replicaName))
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "accepted-") })
	if err != nil || len(names) == 0 {
		return err
	}
	seal := protocol.BuildLapsedSeal(0)
	for _, name := range names {
		accepted, err := d.readAcceptedPlan(name)
		if err != nil {
			return err
		}
		seal.Epoch = max(seal.Epoch, accepted.Epoch)
		seal.Inherit(accepted)
	}
	if d.log.seal.Generation == (protocol.Generation{}) { // A power loss can return the files after a later seal.
		if err := d.log.appendTask(protocol.AppendTask{HardState: d.log.state.HardState, Seal: seal}); err != nil {
			return err
		}
	}
	for _, name := range names {
		err = errors.Join(err, d.options.FS.Remove(d.options.joinPath(replicaName, name)))
	}
	return err
}

// readAcceptedPlan reads accepted-waiver, accepted-term-TERM or accepted-replacement-TERM.json.
func (d *Disk) readAcceptedPlan(name string) (protocol.Seal, error) {
	var term uint64
	_, _ = fmt.Sscanf(name[strings.LastIndex(name, "-")+1:], "%d", &term)
	if !strings.HasSuffix(name, ".json") {
		return protocol.BuildLapsedSeal(term), nil
	}
	data, err := readFile(d.options.FS, d.options.joinPath(replicaName, name))
	var stored struct {
		Replacement json.RawMessage
		Checksum    uint32
	}
	var plan struct {
		VoterIDs map[string]uint64 `json:"voter_ids"`
		Bound    protocol.Seal     `json:"mix_number_bound"`
	}
	if json.Unmarshal(data, &stored) != nil || stored.Checksum != crc32.Checksum(stored.Replacement, crcTable) ||
		json.Unmarshal(stored.Replacement, &plan) != nil {
		plan.VoterIDs = map[string]uint64{"unknown nodes": 0}
	}
	seal := protocol.BuildLapsedSeal(term, plan.VoterIDs)
	seal.LastMixNumber, seal.RollbackCount = plan.Bound.LastMixNumber, seal.RollbackCount+plan.Bound.RollbackCount
	return seal, err
}
