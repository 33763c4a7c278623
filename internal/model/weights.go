package model

import (
	"crypto/sha256"
	"fmt"
	"slices"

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
	// velocity is nil before the first update of a phase, and without momentum.
	velocity []int32
	// heads replaces rows in a sealed mix.
	heads [][]byte
}

// NewWeights returns version 0 of a mix.
func (l *Layout) NewWeights(spec *apiv1.MixSpec) *Weights {
	memberCount := len(spec.GetRequest().GetCohort())
	return &Weights{
		layout: l.ResolvePlan(spec), receipt: &apiv1.Receipt{Hash: spec.GetGenesisHash()},
		rows: make([][]int32, memberCount), heads: make([][]byte, memberCount),
	}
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

// GetHead returns the payload of a member's latest sealed head, or nil. Only the requester receives any. See ParseHead.
func (w *Weights) GetHead(memberIndex int) []byte { return w.heads[memberIndex] }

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
		return fmt.Errorf("got version %d of phase %d, expected version %d of phase %d",
			receipt.GetVersion(), receipt.GetPhase(), w.GetVersion()+1, phase)
	}
	if err := VerifyVersion(w.GetHash(), version); err != nil {
		return err
	}
	apply := w.applyUpdate
	if w.layout.IsPerMember(phase) {
		apply = w.applyRows
	} else if len(receipt.GetMergedUpdateDigest()) > 0 {
		apply = w.applyAndRound
	}
	err := w.checkMemberIndexes(version.GetRows())
	if err == nil {
		err = apply(&w.layout.phases[phase], version)
	}
	if err != nil {
		return fmt.Errorf("version %d: %w", receipt.GetVersion(), err)
	}
	w.storeHeads(version.GetRows())
	if w.layout.IsLastOfPhase(w.GetVersion()) {
		w.velocity = nil
	}
	w.receipt = receipt.CloneVT()
	return nil
}

func (w *Weights) storeHeads(rows []*apiv1.Row) {
	if w.layout.isSealed {
		for _, row := range rows {
			w.heads[row.GetMemberIndex()] = slices.Clone(row.GetPayload())
		}
	}
}

// filterPlainRows returns rows unless they are sealed heads.
func (w *Weights) filterPlainRows(rows []*apiv1.Row) []*apiv1.Row {
	if w.layout.isSealed {
		return nil
	}
	return rows
}

func (w *Weights) applyUpdate(set *tensorSet, version *apiv1.Version) error {
	if rows := w.filterPlainRows(version.GetRows()); len(rows) > 0 {
		return fmt.Errorf("got %d rows in an averaged phase", len(rows))
	}
	if _, refusal := set.addPayloads(nil, updatePayload, version.GetUpdate()); refusal != nil {
		return refusal
	}
	momentum := int64(w.layout.manifest.GetMomentumPermille())
	if momentum == 0 {
		addValidPayload(set, &w.shared, w.layout.initialShared, updatePayload, version.GetUpdate())
		return nil
	}
	if w.velocity == nil {
		w.velocity = make([]int32, set.vectorSize)
	}
	for i, value := range w.velocity {
		w.velocity[i] = int32(int64(value) * momentum / 1000)
	}
	addValidPayload(set, &w.velocity, nil, updatePayload, version.GetUpdate())
	if w.shared == nil {
		w.shared = slices.Clone(w.layout.initialShared)
	}
	for i, value := range w.velocity {
		w.shared[i] = int32(max(-maxMagnitude, min(int64(w.shared[i])+int64(value), maxMagnitude)))
	}
	return nil
}

func (w *Weights) applyRows(set *tensorSet, version *apiv1.Version) error {
	if len(version.GetUpdate()) > 0 {
		return fmt.Errorf("got an update of %d bytes in the per-member phase", len(version.GetUpdate()))
	}
	for _, row := range w.filterPlainRows(version.GetRows()) {
		if _, refusal := set.addPayloads(nil, deltaPayload, row.GetPayload()); refusal != nil {
			return refusal
		}
	}
	for _, row := range w.filterPlainRows(version.GetRows()) {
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

func (w *Weights) checkMemberIndexes(rows []*apiv1.Row) error {
	for _, row := range rows {
		if row.GetMemberIndex() >= uint32(len(w.rows)) {
			return fmt.Errorf("got a row of member %d in a cohort of %d", row.GetMemberIndex(), len(w.rows))
		}
	}
	return nil
}

// LoadCheckpoint replaces the weights with those of a version that is not older. An absent row has its initial values.
func (w *Weights) LoadCheckpoint(checkpoint *apiv1.Checkpoint) error {
	receipt := checkpoint.GetReceipt()
	switch {
	case len(receipt.GetHash()) != sha256.Size:
		return fmt.Errorf("the checkpoint of version %d has a hash of %d bytes, expected %d",
			receipt.GetVersion(), len(receipt.GetHash()), sha256.Size)
	case receipt.GetVersion() < w.GetVersion():
		return fmt.Errorf("the checkpoint of version %d is older than version %d", receipt.GetVersion(), w.GetVersion())
	case receipt.GetVersion() == w.GetVersion() && !slices.Equal(receipt.GetHash(), w.GetHash()):
		return fmt.Errorf("the checkpoint of version %d has hash %x, expected %x",
			receipt.GetVersion(), receipt.GetHash(), w.GetHash())
	}
	loaded := Weights{
		layout: w.layout, receipt: receipt.CloneVT(), rows: make([][]int32, len(w.rows)), heads: make([][]byte, len(w.rows)),
	}
	if err := loaded.decodeCheckpoint(checkpoint); err != nil {
		return fmt.Errorf("checkpoint of version %d: %w", receipt.GetVersion(), err)
	}
	*w = loaded
	return nil
}

func (w *Weights) decodeCheckpoint(checkpoint *apiv1.Checkpoint) (err error) {
	if err := w.checkMemberIndexes(checkpoint.GetRows()); err != nil {
		return err
	}
	if merged := checkpoint.GetMergedUpdate(); len(merged) > 0 {
		err = w.loadMergedUpdate(merged, checkpoint.GetReceipt())
	} else {
		w.shared, err = w.layout.shared.decodeExact(checkpoint.GetShared())
	}
	if err != nil {
		return err
	}
	for _, row := range w.filterPlainRows(checkpoint.GetRows()) {
		if w.rows[row.GetMemberIndex()], err = w.layout.row.decodeExact(row.GetPayload()); err != nil {
			return err
		}
	}
	w.storeHeads(checkpoint.GetRows())
	if len(checkpoint.GetVelocity()) > 0 {
		w.velocity, err = w.layout.shared.decodeExact(checkpoint.GetVelocity())
	}
	return err
}

// EncodeCheckpoint returns the exact weights, with the sealed heads. It omits each row that no version has changed.
func (w *Weights) EncodeCheckpoint() *apiv1.Checkpoint {
	checkpoint := &apiv1.Checkpoint{
		Receipt: w.receipt.CloneVT(), Shared: w.layout.shared.encodeExact(selectVector(w.shared, w.layout.initialShared)),
	}
	if w.velocity != nil {
		checkpoint.Velocity = w.layout.shared.encodeExact(w.velocity)
	}
	for i, head := range w.heads {
		if head != nil {
			checkpoint.Rows = append(checkpoint.Rows, &apiv1.Row{MemberIndex: uint32(i), Payload: head})
		}
	}
	for i, row := range w.rows {
		if row != nil {
			checkpoint.Rows = append(checkpoint.Rows, &apiv1.Row{MemberIndex: uint32(i), Payload: w.layout.row.encodeExact(row)})
		}
	}
	return checkpoint
}
