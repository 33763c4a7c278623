package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// repeatLostRestrictions revokes and removes the studios that the home's rosters show as revoked or removed in a history which
// current does not continue. A recovery or a restore from another administrator's home has not known of them.
func (c *Client) repeatLostRestrictions(ctx context.Context, current *apiv1.Roster) (isChanged bool, err error) {
	stored, _ := backup.ReadRosters(pki.GetIdentityDirectory(c.home), c.home) // A recovery and a restore report an unreadable one.
	var lost []*apiv1.Roster
	for _, roster := range stored {
		if roster.GetPosition().CompareClusters(current.GetPosition()) != 0 && !hasAnotherAuthority(roster, c.credentials) {
			lost = append(lost, roster)
		}
	}
	studios := indexStudios(current)
	for _, ended := range listUnrepeatedAccesses(lost, current) {
		studio, history, request := studios[ended.Studio], current.Histories[ended.Studio], &apiv1.StudioReference{Studio: ended.Studio}
		switch {
		case studio == nil || studio.IsRemoved || hasNeverJoined(studio) || history.GetRedemptionUnixMs() >= ended.RosterUnixMs:
			continue
		case ended.RemovalUnixMs > history.GetRemovalUnixMs():
			_, err = changeAtRevision(ctx, c, apiv1connect.AdminServiceClient.RemoveStudio, request, ended.Studio, &request.BaseRevision)
		case slices.ContainsFunc(ended.KeyFingerprints, func(key []byte) bool { return bytes.Equal(key, studio.KeyFingerprint) }):
			_, err = changeAtRevision(ctx, c, apiv1connect.AdminServiceClient.RevokeStudio, request, ended.Studio, &request.BaseRevision)
		default:
			continue
		}
		if isChanged = true; err != nil {
			return true, fmt.Errorf("repeat the lost revocation or removal of studio %q: %w", ended.Studio, err)
		}
	}
	return isChanged, nil
}

// listUnrepeatedAccesses is listEndedAccesses for a studio whose first key may differ because one of its homes has removed the other.
func listUnrepeatedAccesses(lost []*apiv1.Roster, current *apiv1.Roster) (accesses []*apiv1.EndedAccess) {
	studios := indexStudios(current)
	for _, head := range selectHeads(lost) {
		lostStudios := indexStudios(head)
		for _, ended := range listEndedAccesses([]*apiv1.Roster{head}) {
			studio, lostKey := studios[ended.Studio], lostStudios[ended.Studio].GetKeyFingerprint()
			redemptionUnixMs := head.Histories[ended.Studio].GetRedemptionUnixMs()
			switch {
			case len(lostKey) > 0 && bytes.Equal(lostKey, studio.GetSecondKeyFingerprint()):
				ended.KeyFingerprints = nil // The second home repeats its removal of the first.
			case len(lostKey) == 0 && len(studio.GetKeyFingerprint()) > 0 && redemptionUnixMs != 0 &&
				redemptionUnixMs == current.Histories[ended.Studio].GetRedemptionUnixMs():
				ended.KeyFingerprints = append(ended.KeyFingerprints, studio.GetKeyFingerprint()) // A revocation covers each successor.
			}
			accesses = append(accesses, ended)
		}
	}
	return accesses
}
