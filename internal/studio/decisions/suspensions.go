package decisions

// This file begins and ends the suspensions of package access.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

var accessNames = map[policypb.AccessKind]string{access.Tokens: "accounts' tokens", access.Workers: "workers", access.Models: "external models"}

// describeMissedRevocations returns a suspension whose MissedSum is 0 if the home lacks no revocation of kind.
func describeMissedRevocations(current *policy.Policy, kind policypb.AccessKind) access.Suspension {
	log := current.Point.GetLog()
	missed := access.Suspension{
		Kind: kind, MissedSum: current.SumMissedRevocations(kind), Generation: current.Point.GetGeneration(),
		LogLength: log.GetOmittedCount() + uint64(len(log.GetIds())),
	}
	if missed.MissedSum != 0 && log.GetOmittedCount() == 0 {
		missed.MissingIDs = slices.DeleteFunc(slices.Clone(log.GetIds()), func(id uint64) bool { return current.Records[id] != nil })
	}
	return missed
}

// isResolved reports whether the home has the revocations that caused suspension. A commit point that was rolled back does not show that.
func isResolved(current *policy.Policy, suspension access.Suspension) bool {
	missed := describeMissedRevocations(current, suspension.Kind)
	return (missed.MissedSum == 0 && missed.Generation == suspension.Generation && missed.LogLength >= suspension.LogLength) ||
		(len(suspension.MissingIDs) > 0 && !slices.ContainsFunc(suspension.MissingIDs, func(id uint64) bool { return current.Records[id] == nil }))
}

// isCovered reports whether missed has no revocation that is later than the exemptions of suspension.
func isCovered(missed, suspension access.Suspension) bool {
	isNew := func(id uint64) bool { return !slices.Contains(suspension.MissingIDs, id) }
	return missed.Kind == suspension.Kind &&
		(missed.MissedSum == suspension.MissedSum || (len(missed.MissingIDs) > 0 && !slices.ContainsFunc(missed.MissingIDs, isNew)))
}

// endResolvedSuspensions returns the other suspensions, and whether it has ended any.
func (l *Log) endResolvedSuspensions() (remaining []access.Suspension, hasEnded bool, err error) {
	suspensions, err := access.SuspensionTable.List(l.config.Store)
	for key, suspension := range suspensions {
		if !isResolved(l.GetPolicy(), suspension) {
			remaining = append(remaining, suspension)
			continue
		}
		hasEnded, err = true, errors.Join(err, l.config.Store.Update(func(batch *records.Batch) error {
			batch.UseReserve()
			access.SuspensionTable.Delete(batch, key)
			return nil
		}))
	}
	return remaining, hasEnded, err
}

// updateSuspensions follows each read of the commit point.
func (l *Log) updateSuspensions() error {
	if l.config.ReloadAccess == nil {
		return nil
	}
	suspensions, hasChanged, err := l.endResolvedSuspensions()
	for _, kind := range slices.Sorted(maps.Keys(accessNames)) {
		missed := describeMissedRevocations(l.GetPolicy(), kind)
		if missed.MissedSum == 0 || slices.ContainsFunc(suspensions, func(other access.Suspension) bool { return isCovered(missed, other) }) {
			continue
		}
		summary := "suspended all earlier " + accessNames[kind] + ", because this home has missed the revocation of one"
		l.config.Logger.Warn(summary)
		hasChanged, err = true, errors.Join(err, l.AddLocalRecord(&policypb.Record{Summary: summary}, func(batch *records.Batch) error {
			batch.UseReserve()
			access.SuspensionTable.Put(batch, rand.Text(), missed)
			return nil
		}))
	}
	if !hasChanged {
		return err
	}
	return cmp.Or(l.config.ReloadAccess(), err)
}
