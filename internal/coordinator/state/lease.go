package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// LeaseDuration is the silence, on the logical clock, after which a standby may take over. Heartbeats renew a lease through
	// Presence, so it adds no log entry.
	LeaseDuration = 10 * time.Second

	maxLeaseUpdateBytes    = 4096
	maxRemovedHomeKeyCount = 32
	// maxReportedCounter leaves room for more updates than a lease can get, so that its counter never wraps.
	maxReportedCounter = 1 << 62
)

// GetLease returns a copy of the lease of an enrolled studio.
func (m *Machine) GetLease(studioID string) (*apiv1.AgentLease, error) {
	if !m.HasLevel4() {
		return nil, apiv1.NewLevelRefusal()
	}
	owner, err := m.findEnrolledStudio(studioID)
	if err != nil {
		return nil, err
	}
	lease := cmp.Or(owner.Lease.CloneVT(), new(apiv1.AgentLease))
	lease.Generation, lease.Instance = m.globals.Generation, owner.Instance
	for _, removedKey := range owner.RemovedHomeKeys {
		lease.RemovedHomeKeys = append(lease.RemovedHomeKeys, bytes.Clone(removedKey))
	}
	lease.IsExpired = owner.Instance == 0 || m.globals.NowMs-owner.LastHeardMs >= uint64(LeaseDuration.Milliseconds())
	return lease, nil
}

// ListKeys returns the fingerprints of the keys that may act as the studio, Studio.KeyFingerprint first.
func (m *Machine) ListKeys(studioID string) [][]byte { return m.studios[studioID].listKeys() }

func (s *studio) listKeys() [][]byte {
	switch {
	case !s.isEnrolled():
		return nil
	case s.Lease.HasStandby():
		return [][]byte{s.Studio.KeyFingerprint, s.getSecondKey()}
	}
	return [][]byte{s.Studio.KeyFingerprint}
}

// getSecondKey returns Studio.second_key_fingerprint.
func (s *studio) getSecondKey() []byte {
	if !s.Lease.HasStandby() {
		return nil
	}
	return s.Lease.Homes[1].KeyFingerprint
}

// getActingKey returns the key of the home that may run the agent.
func (s *studio) getActingKey() []byte {
	if s.Lease.HasStandby() {
		return s.Lease.GetHolder().KeyFingerprint
	}
	return s.Studio.KeyFingerprint
}

// needsLease is false for the commands that either home may send without an agent: a restriction, and an update of the lease.
// From feature level 5, a veto is such a restriction.
func (m *Machine) needsLease(command *statepb.Command) bool {
	if dropped := command.GetDropMembers().GetStudios(); len(dropped) == 1 && dropped[0] == command.Studio && m.HasLevel5() {
		return false
	}
	commit := command.GetCommitDecisions()
	return command.GetUpdateLease() == nil && command.GetRemoveStudio() == nil && (commit == nil || commit.IsWidening)
}

func (t *transaction) updateLease(owner *studio, request *apiv1.UpdateLeaseRequest, result *Result) error {
	base, err := t.GetLease(owner.Studio.Id)
	if err = cmp.Or(err, checkLeaseUpdate(request)); err != nil {
		return err
	}
	if request.Generation != base.Generation || request.Counter != base.Counter {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"the lease's counter is %d, not %d, or its generation has changed; read it again", base.Counter, request.Counter)
	}
	if t.HasLevel5() {
		if err := t.checkLeaseValues(owner, request); err != nil {
			return err
		}
	} else if request.Action == apiv1.LeaseAction_LEASE_ACTION_REPEAT_HOMES {
		return apiv1.NewInvalidRequest("action is %d, which is unknown", request.Action) // A node of 2f407166 has proposed it.
	} else {
		request = omitLevel5Fields(request)
	}
	next, err := base.ApplyUpdate(request)
	if err != nil {
		return err
	}
	owner.Instance = next.Instance
	next.Generation, next.Instance, next.IsExpired, next.RemovedHomeKeys = 0, 0, false, nil
	owner.Lease, next.LacksReports = next, next.LacksReports && t.HasLevel5()
	if request.Action == apiv1.LeaseAction_LEASE_ACTION_ACQUIRE {
		t.recordContact(owner)
	}
	t.recordChangeOfHomes(owner, base, request)
	t.markStudioDirty(owner)
	t.rekeyedStudios = append(t.rekeyedStudios, owner.Studio.Id)
	result.Lease, err = t.GetLease(owner.Studio.Id)
	return err
}

// omitLevel5Fields returns request as a node of 2f407166 reads it.
func omitLevel5Fields(request *apiv1.UpdateLeaseRequest) *apiv1.UpdateLeaseRequest {
	request = request.CloneVT()
	request.RequiresHolderReport = false
	if request.Caller.WriteSequence = 0; request.Action == apiv1.LeaseAction_LEASE_ACTION_REPORT ||
		request.Action == apiv1.LeaseAction_LEASE_ACTION_TAKE_OVER {
		request.Standby = nil
	} else if request.Standby != nil {
		request.Standby.WriteSequence = 0
	}
	return request
}

// UniteRemovedHomeKeys returns the last maxRemovedHomeKeyCount of the distinct keys in lists.
func UniteRemovedHomeKeys(lists ...[][]byte) (united [][]byte) {
	isListed := map[string]bool{}
	for _, removedKey := range slices.Concat(lists...) {
		if !isListed[string(removedKey)] {
			isListed[string(removedKey)], united = true, append(united, bytes.Clone(removedKey))
		}
	}
	return united[max(0, len(united)-maxRemovedHomeKeyCount):]
}

// adoptRemovedHomeKeys keeps the removals of a lost history. Only a roster of feature level 5 has such keys.
func (t *transaction) adoptRemovedHomeKeys(studioID string, removedKeys [][]byte) {
	if owner := t.studios[studioID]; owner != nil && len(removedKeys) > 0 {
		t.raiseLevelAtOnce(5)
		owner.RemovedHomeKeys = UniteRemovedHomeKeys(owner.RemovedHomeKeys, removedKeys)
		t.markStudioDirty(owner)
	}
}

// recordChangeOfHomes follows an update of base.
func (t *transaction) recordChangeOfHomes(owner *studio, base *apiv1.AgentLease, request *apiv1.UpdateLeaseRequest) {
	var remaining, removed, added *apiv1.StudioHome
	switch request.Action {
	case apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY:
		added = request.Standby
	case apiv1.LeaseAction_LEASE_ACTION_REMOVE_STANDBY:
		remaining, removed = base.GetHolder(), base.GetStandby()
	case apiv1.LeaseAction_LEASE_ACTION_REPEAT_HOMES:
		if added = request.Standby; base.HasStandby() {
			remaining, removed = request.Caller, base.Homes[1-base.FindHome(request.Caller.KeyFingerprint)]
		}
	default:
	}
	if removed != nil {
		t.recordHomeRemoval(owner, remaining.KeyFingerprint, removed.KeyFingerprint)
	}
	if added != nil {
		t.recordKeyEvent(apiv1.AuditAction_AUDIT_ACTION_ADD_STANDBY, owner, added.KeyFingerprint)
	}
}

// recordHomeRemoval makes remainingKey the studio's first key.
func (t *transaction) recordHomeRemoval(owner *studio, remainingKey, removedKey []byte) {
	t.recordKeyEvent(apiv1.AuditAction_AUDIT_ACTION_REMOVE_STANDBY, owner, removedKey)
	if t.HasLevel5() {
		owner.RemovedHomeKeys = UniteRemovedHomeKeys(owner.RemovedHomeKeys, [][]byte{removedKey})
		t.assignEndedKeyNumber(owner) // Each home has the studio's generators.
	}
	if !bytes.Equal(remainingKey, owner.Studio.KeyFingerprint) {
		owner.Studio.KeyFingerprint = remainingKey
		t.recordKeyEvent(apiv1.AuditAction_AUDIT_ACTION_JOIN, owner, remainingKey) // Rosters order a studio's keys by its joins.
	}
}

// checkLeaseValues refuses a counter that could wrap, and a new key that is malformed, removed or in use.
func (m *Machine) checkLeaseValues(owner *studio, request *apiv1.UpdateLeaseRequest) error {
	counter := max(request.Caller.Report.GetCounter(), request.Standby.GetReport().GetCounter())
	if limit := max(maxReportedCounter, owner.Lease.GetCounter()); counter > limit {
		return apiv1.NewInvalidRequest("report.counter is %d and must be at most %d", counter, limit)
	}
	if request.Standby == nil ||
		request.Action != apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY && request.Action != apiv1.LeaseAction_LEASE_ACTION_REPEAT_HOMES {
		return nil
	}
	added := request.Standby.KeyFingerprint
	if len(added) != sha256.Size {
		return apiv1.NewInvalidRequest("standby.key_fingerprint has %d bytes and must have %d", len(added), sha256.Size)
	}
	if slices.ContainsFunc(owner.RemovedHomeKeys, func(removed []byte) bool { return bytes.Equal(removed, added) }) {
		return apiv1.NewInvalidRequest("standby.key_fingerprint is that of a removed home")
	}
	for _, member := range m.studios {
		if slices.ContainsFunc(member.listKeys(), func(enrolled []byte) bool { return bytes.Equal(enrolled, added) }) {
			return apiv1.NewInvalidRequest("standby.key_fingerprint is that of an enrolled key")
		}
	}
	return nil
}

func (t *transaction) recordKeyEvent(action apiv1.AuditAction, owner *studio, fingerprint []byte) {
	t.recordAuditEvent(&apiv1.AuditEvent{Action: action, Subject: owner.Studio.Id, KeyFingerprint: fingerprint})
}

func checkLeaseUpdate(request *apiv1.UpdateLeaseRequest) error {
	added := request.Standby.GetKeyFingerprint()
	if request.Caller == nil || request.Action == apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY &&
		(len(added) == 0 || bytes.Equal(added, request.Caller.KeyFingerprint)) {
		return apiv1.NewInvalidRequest("caller is absent, or standby has no key_fingerprint of its own")
	}
	return checkLength("the update of the lease", request.SizeVT(), maxLeaseUpdateBytes)
}

// setSecondKey registers the standby of a roster, or none. Its lease waits for the reports, which name the homes again.
func (t *transaction) setSecondKey(owner *studio, fingerprint []byte) {
	if bytes.Equal(owner.getSecondKey(), fingerprint) {
		return
	}
	owner.Lease = &apiv1.AgentLease{Counter: owner.Lease.GetCounter() + 1}
	if len(fingerprint) > 0 {
		owner.Lease.Homes = []*apiv1.StudioHome{{KeyFingerprint: owner.Studio.KeyFingerprint}, {KeyFingerprint: fingerprint}}
	}
	t.awaitReports(owner)
	t.markStudioDirty(owner)
	t.rekeyedStudios = append(t.rekeyedStudios, owner.Studio.Id)
}

// awaitReports ends the lease of a studio with a standby, because the history in which it changed hands may be lost.
func (t *transaction) awaitReports(owner *studio) {
	if !owner.Lease.HasStandby() {
		return
	}
	owner.Instance, owner.Lease.AwaitsReports, owner.Lease.IsSynchronized = 0, true, false
	for _, home := range owner.Lease.Homes {
		home.Report = nil
	}
	t.markStudioDirty(owner)
	t.rekeyedStudios = append(t.rekeyedStudios, owner.Studio.Id)
}
