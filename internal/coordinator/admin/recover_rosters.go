package admin

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// describeLostHistory returns a request without a plan, with what the home knows of the history beyond the survivors' logs.
func (c *Client) describeLostHistory(plan *RecoveryPlan) (*apiv1.StartRecoveryRequest, error) {
	// The seal's count includes the rollback of this plan.
	request := &apiv1.StartRecoveryRequest{LastMixNumber: plan.Seal.LastMixNumber, RollbackCount: max(plan.Seal.RollbackCount, 1) - 1}
	rosters, err := c.readRecoveryRosters(plan)
	var ownRosters []*apiv1.Roster
	for _, roster := range rosters {
		request.LastMixNumber = max(request.LastMixNumber, roster.GetLastMixNumber())
		request.AuditEventCount = max(request.AuditEventCount, roster.GetAuditEventCount())
		if !hasAnotherAuthority(roster, c.credentials) {
			ownRosters = append(ownRosters, roster)
		}
	}
	request.EndedAccesses, request.StyleHolders = listEndedAccesses(ownRosters), uniteStyleHolders(ownRosters)
	for _, roster := range ownRosters {
		for studioID, history := range roster.GetHistories() {
			united := request.StyleHolders[studioID]
			if log := history.GetCommittedLog(); log != nil && log.CountIDs() >= united.GetCommittedLog().CountIDs() {
				united.CommittedLog = log
			}
		}
	}
	request.StandbyRosters, request.ConsentRosters = listStandbyRosters(ownRosters), listConsentRosters(ownRosters)
	request.Version1Rosters = slices.DeleteFunc(selectHeads(ownRosters), func(head *apiv1.Roster) bool { return head.FormatVersion >= 2 })
	return request, err
}

// readRecoveryRosters returns the rosters of the home. An unreadable one is an error only if plan may lose acknowledged writes.
func (c *Client) readRecoveryRosters(plan *RecoveryPlan) (map[string]*apiv1.Roster, error) {
	rosters, failures := backup.ReadRosters(pki.GetIdentityDirectory(c.home), c.home)
	if len(failures) > 0 && len(plan.Risks) > 0 {
		return nil, fmt.Errorf("%w\nan unreadable roster may hold revocations and removals of studios that the survivors lack: replace it "+
			"with another administrator's or a node's backups/NODE.roster, or move it away and repeat those after the recovery",
			errors.Join(failures...))
	}
	return rosters, nil
}

// listStandbyRosters returns StartRecoveryRequest.standby_rosters.
func listStandbyRosters(rosters []*apiv1.Roster) (reduced []*apiv1.Roster) {
	for _, head := range selectHeads(rosters) {
		roster := &apiv1.Roster{AuditEventCount: head.GetAuditEventCount()}
		for _, studio := range head.GetStudios() {
			roster.Studios = append(roster.Studios, &apiv1.Studio{
				Id: studio.GetId(), KeyFingerprint: studio.GetKeyFingerprint(), SecondKeyFingerprint: studio.GetSecondKeyFingerprint(),
			})
		}
		reduced = append(reduced, roster)
	}
	return reduced
}

// listConsentRosters returns StartRecoveryRequest.consent_rosters.
func listConsentRosters(rosters []*apiv1.Roster) (reduced []*apiv1.Roster) {
	for _, head := range selectHeads(rosters) {
		roster := &apiv1.Roster{RestoreCount: head.GetRestoreCount(), RestoreUnixMs: head.GetRestoreUnixMs(), LastMixNumber: head.GetLastMixNumber()}
		for _, studio := range head.GetStudios() {
			roster.Studios = append(roster.Studios, &apiv1.Studio{Id: studio.GetId(), Sharing: studio.GetSharing(), SharingRevision: studio.GetSharingRevision()})
		}
		reduced = append(reduced, roster)
	}
	return reduced
}

// listEndedAccesses returns the removals that rosters show, and each key with which a studio has joined and which it no longer has.
func listEndedAccesses(rosters []*apiv1.Roster) (accesses []*apiv1.EndedAccess) {
	for _, roster := range selectHeads(rosters) {
		for _, studio := range roster.GetStudios() {
			history := roster.GetHistories()[studio.GetId()]
			endedKeys := slices.DeleteFunc(slices.Clone(history.GetKeyFingerprints()), func(fingerprint []byte) bool {
				return bytes.Equal(fingerprint, studio.GetKeyFingerprint())
			})
			if len(endedKeys) > 0 || history.GetRemovalUnixMs() != 0 {
				accesses = append(accesses, &apiv1.EndedAccess{
					Studio: studio.GetId(), KeyFingerprints: endedKeys, RemovalUnixMs: history.GetRemovalUnixMs(),
					RosterAuditEventCount: roster.GetAuditEventCount(), RosterUnixMs: roster.GetUnixMs(),
					RemovedKeyFingerprint: history.GetRemovedKeyFingerprint(),
				})
			}
		}
	}
	return accesses
}
