package model

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Weights is one version of a mix, in fixed point. It is not safe for concurrent use. A method that returns an error
// leaves it unchanged.
type Weights struct {
	layout  *Layout
	receipt *apiv1.Receipt
	// A nil vector has its initial values. rows is indexed by member.
	shared []int32
	rows   [][]int32
}

// NewWeights returns version 0 of a mix.
func (l *Layout) NewWeights(spec *apiv1.MixSpec) *Weights {
	return &Weights{layout: l, receipt: &apiv1.Receipt{Hash: spec.GetGenesisHash()}, rows: make([][]int32, len(spec.GetRequest().GetCohort()))}
}

// GetVersion returns the version number.
func (w *Weights) GetVersion() uint32 { return w.receipt.GetVersion() }

// GetHash returns the version's hash in the chain.
func (w *Weights) GetHash() []byte { return w.receipt.GetHash() }

// GetShared returns a copy of the averaged tensors, concatenated in manifest order.
func (w *Weights) GetShared() []float32 {
	return w.layout.shared.convertToFloat(selectVector(w.shared, w.layout.initialShared))
}

// GetRow returns a copy of a member's row. A row that the reader may not see keeps its initial values.
func (w *Weights) GetRow(memberIndex int) []float32 {
	return w.layout.row.convertToFloat(selectVector(w.rows[memberIndex], w.layout.initialRow))
}

func selectVector(current, initial []int32) []int32 {
	if current == nil {
		return initial
	}
	return current
}

// ApplyVersion verifies the next version and adds its update or rows. Weights saturate instead of overflowing.
func (w *Weights) ApplyVersion(version *apiv1.Version) error {
	receipt := version.GetReceipt()
	phase := w.layout.FindPhase(w.GetVersion())
	if receipt.GetVersion() != w.GetVersion()+1 || receipt.GetPhase() != phase {
		return fmt.Errorf("got version %d of phase %d, expected version %d of phase %d", receipt.GetVersion(), receipt.GetPhase(), w.GetVersion()+1, phase)
	}
	if err := VerifyVersion(w.GetHash(), version); err != nil {
		return err
	}
	apply := w.applyUpdate
	if w.layout.IsPerMember(phase) {
		apply = w.applyRows
	}
	if err := apply(&w.layout.phases[phase], version); err != nil {
		return fmt.Errorf("version %d: %w", receipt.GetVersion(), err)
	}
	w.receipt = proto.CloneOf(receipt)
	return nil
}

func (w *Weights) applyUpdate(set *tensorSet, version *apiv1.Version) error {
	if len(version.GetRows()) > 0 {
		return fmt.Errorf("got %d rows in an averaged phase", len(version.GetRows()))
	}
	if _, refusal := set.addPayloads(nil, updatePayload, version.GetUpdate()); refusal != nil {
		return refusal
	}
	addValidPayload(set, &w.shared, w.layout.initialShared, updatePayload, version.GetUpdate())
	return nil
}

func (w *Weights) applyRows(set *tensorSet, version *apiv1.Version) error {
	if len(version.GetUpdate()) > 0 {
		return fmt.Errorf("got an update of %d bytes in the per-member phase", len(version.GetUpdate()))
	}
	for _, row := range version.GetRows() {
		if err := w.checkMemberIndex(row); err != nil {
			return err
		}
		if _, refusal := set.addPayloads(nil, deltaPayload, row.GetPayload()); refusal != nil {
			return refusal
		}
	}
	for _, row := range version.GetRows() {
		addValidPayload(set, &w.rows[row.GetMemberIndex()], w.layout.initialRow, deltaPayload, row.GetPayload())
	}
	return nil
}

func addValidPayload(set *tensorSet, vector *[]int32, initial []int32, kind payloadKind, payload []byte) {
	if *vector == nil {
		*vector = slices.Clone(initial)
	}
	if _, refusal := set.addPayloads(*vector, kind, payload); refusal != nil {
		panic("model: a validated payload does not decode: " + refusal.GetMessage())
	}
}

func (w *Weights) checkMemberIndex(row *apiv1.Row) error {
	if row.GetMemberIndex() >= uint32(len(w.rows)) {
		return fmt.Errorf("got a row of member %d in a cohort of %d", row.GetMemberIndex(), len(w.rows))
	}
	return nil
}

// LoadCheckpoint replaces the weights with those of a version that is not older. An absent row has its initial values.
func (w *Weights) LoadCheckpoint(checkpoint *apiv1.Checkpoint) error {
	receipt := checkpoint.GetReceipt()
	switch {
	case len(receipt.GetHash()) != sha256.Size:
		return fmt.Errorf("the checkpoint of version %d has a hash of %d bytes, expected %d", receipt.GetVersion(), len(receipt.GetHash()), sha256.Size)
	case receipt.GetVersion() < w.GetVersion():
		return fmt.Errorf("the checkpoint of version %d is older than version %d", receipt.GetVersion(), w.GetVersion())
	case receipt.GetVersion() == w.GetVersion() && !slices.Equal(receipt.GetHash(), w.GetHash()):
		return fmt.Errorf("the checkpoint of version %d has hash %x, expected %x", receipt.GetVersion(), receipt.GetHash(), w.GetHash())
	}
	shared, err := w.layout.shared.decodeExact(checkpoint.GetShared())
	if err != nil {
		return fmt.Errorf("checkpoint of version %d: %w", receipt.GetVersion(), err)
	}
	rows := make([][]int32, len(w.rows))
	for _, row := range checkpoint.GetRows() {
		if err = w.checkMemberIndex(row); err == nil {
			rows[row.GetMemberIndex()], err = w.layout.row.decodeExact(row.GetPayload())
		}
		if err != nil {
			return fmt.Errorf("checkpoint of version %d: %w", receipt.GetVersion(), err)
		}
	}
	w.receipt, w.shared, w.rows = proto.CloneOf(receipt), shared, rows
	return nil
}

// EncodeCheckpoint returns the exact weights. It omits each row that no version has changed.
func (w *Weights) EncodeCheckpoint() *apiv1.Checkpoint {
	checkpoint := &apiv1.Checkpoint{Receipt: proto.CloneOf(w.receipt), Shared: w.layout.shared.encodeExact(selectVector(w.shared, w.layout.initialShared))}
	for i, row := range w.rows {
		if row != nil {
			checkpoint.Rows = append(checkpoint.Rows, &apiv1.Row{MemberIndex: uint32(i), Payload: w.layout.row.encodeExact(row)})
		}
	}
	return checkpoint
}
