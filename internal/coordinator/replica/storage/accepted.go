package storage

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// replacementNameFormat takes the term of the plan.
const replacementNameFormat = "accepted-replacement-%d.json"

// acceptedTermNameFormat names an empty file for each accepted plan. The highest term is DiskState.AcceptedTerm.
const acceptedTermNameFormat = "accepted-term-%d"

type replacementFile struct {
	Replacement protocol.AcceptedReplacement `json:"replacement"`
	Checksum    uint32                       `json:"checksum"`
}

func computeReplacementChecksum(accepted protocol.AcceptedReplacement) uint32 {
	data, _ := json.Marshal(accepted) // Its type cannot fail to encode, and map keys are sorted.
	return crc32.Checksum(data, crcTable)
}

func (o Options) getReplacementPath(term uint64) string {
	return o.joinPath(replicaName, fmt.Sprintf(replacementNameFormat, term))
}

// RecordAcceptedPlan durably adds plan to DiskState.AcceptedTerm, and to DiskState.HasAcceptedWaiver or
// DiskState.AcceptedReplacements, for every later Open.
func (d *Disk) RecordAcceptedPlan(plan protocol.RecoveryPlan) error {
	if d.recordedPlanTerm.Load() != plan.Term {
		if err := d.createMarker(fmt.Sprintf(acceptedTermNameFormat, plan.Term)); err != nil {
			return err
		}
		d.recordedPlanTerm.Store(plan.Term)
	}
	if plan.Replacement == nil {
		return d.RecordAcceptedWaiver()
	}
	d.replacementMutex.Lock()
	defer d.replacementMutex.Unlock()
	accepted, isNeeded := plan.BuildAcceptedReplacement(d.identity.Name)
	if !isNeeded || accepted.Term == d.recordedReplacementTerm {
		return nil
	}
	path := d.options.getReplacementPath(accepted.Term)
	if err := writeJSONFile(d.options.FS, path, replacementFile{accepted, computeReplacementChecksum(accepted)}); err != nil {
		return err
	}
	d.recordedReplacementTerm = accepted.Term
	return nil
}

// RemoveAcceptedReplacement deletes the record of a resolved plan. If a crash returns the file, the Core resolves it again.
func (d *Disk) RemoveAcceptedReplacement(term uint64) error {
	return d.options.FS.RemoveAll(d.options.getReplacementPath(term))
}

func readAcceptedReplacements(options Options) (replacements []protocol.AcceptedReplacement, err error) {
	if options.isReadOnly {
		return nil, nil // An offline backup needs none, so a damaged one must not prevent it.
	}
	terms, err := listNumberedFiles(options.FS, options.joinPath(replicaName), replacementNameFormat)
	if err != nil {
		return nil, err
	}
	slices.Sort(terms)
	for _, term := range terms {
		path := options.getReplacementPath(term)
		data, err := readFile(options.FS, path)
		if err != nil {
			return nil, err
		}
		var stored replacementFile
		if json.Unmarshal(data, &stored) != nil || stored.Checksum != computeReplacementChecksum(stored.Replacement) {
			options.Logger.Warn("the record of an accepted recovery plan fails its checksum; a recovery assumes that the plan has started",
				"path", path)
			stored.Replacement = protocol.AcceptedReplacement{Term: term, IsDamaged: true}
		}
		replacements = append(replacements, stored.Replacement)
	}
	return replacements, nil
}
