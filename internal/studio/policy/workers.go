package policy

import (
	"bytes"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// AllowsSketches reports whether the owner's last decision that the home has lets the worker with the key receive real sketches.
func (p *Policy) AllowsSketches(keyFingerprint []byte) bool {
	var deniedNames []string
	for _, record := range slices.Backward(p.applied) {
		if decision := record.GetWorker(); decision != nil && bytes.Equal(decision.GetKeyFingerprint(), keyFingerprint) {
			return decision.GetAllowsSketches() && record.GetKind() == policypb.Kind_KIND_WIDENING && !slices.Contains(deniedNames, decision.GetName())
		} else if decision.GetName() != "" && !decision.GetAllowsSketches() {
			deniedNames = append(deniedNames, decision.GetName())
		}
		if slices.ContainsFunc(record.GetRevocations(), func(revocation *policypb.Revocation) bool {
			return revocation.GetKind() == policypb.AccessKind_ACCESS_KIND_WORKERS && revocation.GetIsTotal()
		}) {
			return false
		}
	}
	return false
}

// MaySendSketches is AllowsSketches in a home that knows that it lacks no later denial. A denial counts as a revocation of a worker.
func (p *Policy) MaySendSketches(keyFingerprint []byte) bool {
	if !p.WasSynchronized || !p.AllowsSketches(keyFingerprint) {
		return false
	} else if p.SumMissedRevocations(policypb.AccessKind_ACCESS_KIND_WORKERS) == 0 {
		return true
	}
	for _, id := range slices.Backward(p.Point.GetLog().GetIds()) {
		if record := p.Records[id]; record == nil || bytes.Equal(record.GetWorker().GetKeyFingerprint(), keyFingerprint) {
			return record != nil
		}
	}
	return false
}

// BuildWorkerDecision returns the record that allows or denies real sketches to a worker.
func BuildWorkerDecision(name string, keyFingerprint []byte, allowsSketches bool) *policypb.Record {
	record := &policypb.Record{Worker: &policypb.WorkerDecision{KeyFingerprint: keyFingerprint, AllowsSketches: allowsSketches, Name: name}}
	if record.Summary = "allowed real sketches for worker " + name; !allowsSketches {
		record.Summary = "denied real sketches to worker " + name
		record.Revocations = []*policypb.Revocation{{Kind: policypb.AccessKind_ACCESS_KIND_WORKERS}}
	}
	return record
}
