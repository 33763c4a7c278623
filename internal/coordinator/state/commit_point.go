package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const (
	// maxListedIDCount bounds a stored log to 8 KB. A home that is further behind must commit all its restrictions again.
	maxListedIDCount = 1024
	// maxRosterIDCount is the same bound in a roster, which holds the logs of all studios.
	maxRosterIDCount = 32
	maxDigestsBytes  = apiv1.MaxDigestsBytes
)

func getCommittedLogKey(studioID string) key { return newKey(committedLogPrefix).addName(studioID) }

// HasCommitted reports whether the studio keeps a decision log, so that agents without one must not act for it.
func (m *Machine) HasCommitted(studioID string) bool {
	found := m.studios[studioID]
	return found != nil && found.HasCommitted
}

// computeToken relies on SharingRevision, which increases with every commit and every join. It is odd, and so never 0.
func (m *Machine) computeToken(owner *studio) uint64 {
	return (m.globals.Generation+owner.Studio.SharingRevision)<<1 | 1
}

// readCommittedLog returns nil before the studio's first commit.
func (s *studio) readCommittedLog(store kv.Reader) (*apiv1.CommittedLog, error) {
	if !s.HasCommitted {
		return nil, nil
	}
	log, err := readRecord[apiv1.CommittedLog](store, getCommittedLogKey(s.Studio.Id))
	return cmp.Or(log, new(apiv1.CommittedLog)), err
}

func (t *transaction) writeCommittedLog(owner *studio, log *apiv1.CommittedLog) {
	if logKey := getCommittedLogKey(owner.Studio.Id); log.SizeVT() == 0 {
		t.batch.Delete(logKey)
	} else {
		t.writeRecord(logKey, log.CompactIDs(maxListedIDCount))
	}
	owner.HasCommitted = true
	t.markStudioDirty(owner)
	t.rekeyedStudios = append(t.rekeyedStudios, owner.Studio.Id)
}

// GetCommitPoint returns the commit point of an enrolled studio.
func (m *Machine) GetCommitPoint(store kv.Reader, studioID string) (*apiv1.CommitPoint, error) {
	if !m.HasLevel4() {
		return nil, apiv1.NewLevelRefusal()
	}
	owner, err := m.findEnrolledStudio(studioID)
	if err != nil {
		return nil, err
	}
	log, err := owner.readCommittedLog(store)
	return &apiv1.CommitPoint{
		Token: m.computeToken(owner), Generation: m.globals.Generation, Log: log, Sharing: owner.Studio.Sharing, IsReported: owner.IsReported,
	}, err
}

func (m *Machine) checkToken(caller *studio, token uint64) error {
	if token != m.computeToken(caller) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED,
			"commit point %x is not the current one of studio %q; read it again", token, caller.Studio.Id)
	}
	return nil
}

// checkCommitPoint admits an upload only if its sender has seen every committed restriction, and the coordinator
// every restriction that a rollback may have lost.
func (m *Machine) checkCommitPoint(caller *studio, token uint64) error {
	if !m.HasLevel4() || !caller.HasCommitted && token == 0 {
		return nil
	}
	return m.checkUploadToken(caller, token)
}

func (m *Machine) checkReportedToken(caller *studio, token uint64) error {
	if !caller.IsReported {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED,
			"studio %q has not reported its restrictions since its join or the cluster's last restore or recovery", caller.Studio.Id)
	}
	return m.checkToken(caller, token)
}

func (t *transaction) commitDecisions(owner *studio, request *apiv1.CommitDecisionsRequest, result *Result) error {
	base, err := t.GetCommitPoint(t.batch, owner.Studio.Id)
	if err != nil {
		return err
	}
	if len(request.Ids) > apiv1.MaxCommitIDCount {
		return apiv1.NewInvalidRequest("ids has %d entries and must have at most %d", len(request.Ids), apiv1.MaxCommitIDCount)
	}
	log := cmp.Or(base.Log.CloneVT(), new(apiv1.CommittedLog))
	for _, id := range request.Ids {
		if !slices.Contains(log.Ids, id) {
			log.Ids = append(log.Ids, id)
		}
	}
	if isRepeated := len(request.Ids) > 0 && log.CountIDs() == base.Log.CountIDs(); isRepeated && request.BaseToken != base.Token {
		result.CommitPoint = base
		return nil
	}
	err = cmp.Or(t.checkToken(owner, request.BaseToken), checkLength("digests", request.Digests.SizeVT(), maxDigestsBytes))
	sharing := cmp.Or(request.Sharing, owner.Studio.Sharing)
	if request.IsWidening {
		err = cmp.Or(err, t.checkReportedToken(owner, request.BaseToken))
	} else if err == nil {
		sharing = apiv1.IntersectSharing(owner.Studio.Sharing, sharing)
	}
	if err == nil {
		err = t.setSharing(owner, sharing, request.WithdrawnStyles...)
	}
	if err != nil {
		return err
	}
	t.updateEarlierTokenCount(owner, base, request)
	log.Digests, owner.IsReported = cmp.Or(request.Digests, log.Digests), request.IsWidening || !request.IsPartial
	t.writeCommittedLog(owner, log)
	if owner.AreDepositsSuspended && owner.IsReported {
		owner.AreDepositsSuspended = false
		t.advanceDepositMixes(owner)
	}
	result.CommitPoint, err = t.GetCommitPoint(t.batch, owner.Studio.Id)
	return err
}

// beginGeneration ends what relies on a history that a restore or a recovery may have lost. The last tick, which holds the term
// and the time, distinguishes two histories that begin with the same state.
func (t *transaction) beginGeneration() {
	if t.HasLevel4() {
		t.invalidateCommitPoints()
		t.endAllDeposits()
	}
}

// beginLosslessGeneration follows a recovery that has kept every acknowledged write, if the administrator is right that no survivor is an old
// copy. The deposits stay for the generators that must be trained again, but each studio first repeats its restrictions.
func (t *transaction) beginLosslessGeneration() {
	t.invalidateCommitPoints()
	for _, member := range t.studios {
		member.AreDepositsSuspended = member.NextDepositSweepMs != 0
		t.markStudioDirty(member)
	}
}

func (t *transaction) invalidateCommitPoints() {
	t.globals.Generation = computeShortDigest(binary.BigEndian.AppendUint64(t.encodeRecord(t.globals.LastTick), t.globals.LastMixNumber))
	for _, member := range t.studios {
		member.IsReported = false
		t.awaitReports(member)
	}
	resetTimers(t.liveMixes)
}

// addCommittedLogs completes a roster of this state.
func (m *Machine) addCommittedLogs(store kv.Reader, roster *apiv1.Roster) error {
	for _, studioID := range m.studioIDs {
		if err := YieldLock(store); err != nil {
			return err
		}
		member := m.studios[studioID]
		if log, err := member.readCommittedLog(store); err != nil {
			return err
		} else if log != nil {
			history := roster.GetOrAddHistory(studioID)
			history.CommittedLog, history.IsReported = log.CompactIDs(maxRosterIDCount), member.IsReported
		}
	}
	return nil
}

// adoptCommittedLog replaces the log of a restored backup by that of the newest roster, if that has one.
func (t *transaction) adoptCommittedLog(restored *studio, latest *apiv1.CommittedLog) error {
	stored, err := restored.readCommittedLog(t.batch)
	if latest != nil {
		t.writeCommittedLog(restored, latest.ExpandIDs(stored))
	}
	return err
}
