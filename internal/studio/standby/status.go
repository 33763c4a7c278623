package standby

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// maxStartDuration is the time that a holder has between a takeover or a release and its next acquisition before it counts as off.
const maxStartDuration = 10 * time.Second

const promotionAdvice = "if that home is lost, run `sketchmix studio standby promote` in this one"

// GetStatus returns nil for a studio without a standby. h may be nil.
func (h *Home) GetStatus() *apiv1.StandbyStatus {
	lease := h.getFile().Lease
	if !lease.HasStandby() {
		return nil
	}
	return &apiv1.StandbyStatus{
		AgentName: h.describeSelf().Name, StandbyName: h.GetPeer().GetName(), IsSynchronized: lease.IsSynchronized, IsCutOff: h.IsCutOff(),
	}
}

// DescribeProblem returns what keeps the agent from acting, or "". h may be nil.
func (h *Home) DescribeProblem() string {
	switch {
	case h.getFile().Lease.GetAwaitsReports():
		return explainMissingReport(h.GetPeer())
	case h.IsCutOff() && h.isKeyRefused():
		return "the key of this home has ended, so another home may be the studio's agent, and this one confirms no change"
	case h.IsCutOff():
		return fmt.Sprintf("the agent reaches neither its standby %q nor the coordinator, so the standby may have taken over; "+
			"it confirms no change meanwhile", h.GetPeer().GetName())
	default:
		return ""
	}
}

// reportSynchronization causes one event when the standby has been out of sync for minReportedDuration, and one when that ends.
func (h *Home) reportSynchronization(current *term) {
	lease := h.getFile().Lease
	if !lease.HasStandby() || lease.IsSynchronized {
		if current.hasReportedLag && lease.HasStandby() {
			current.ReportEvent("standby_in_sync", fmt.Sprintf("The standby %s is in sync again.", h.GetPeer().GetName()))
		}
		current.synchronizedTime, current.hasReportedLag = time.Now(), false
	} else if !current.hasReportedLag && time.Since(current.synchronizedTime) >= minReportedDuration {
		current.hasReportedLag = true
		current.ReportEvent("standby_out_of_sync", fmt.Sprintf("The standby %s is out of sync, so it would not take over.", h.GetPeer().GetName()))
	}
}

func explainMissingReport(peer *apiv1.StudioHome) string {
	return fmt.Sprintf("the coordinator was restored or recovered, and waits until the studio's other home %q has connected too; %s",
		peer.GetName(), promotionAdvice)
}

// ExplainMissingAgent returns why a request to this home must not wait for a takeover, or "". It reads the lease. h may be nil.
func (h *Home) ExplainMissingAgent(ctx context.Context) string {
	if !h.HasStandby() {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	lease, err := h.coordinator.GetLease(ctx)
	if err != nil || !lease.HasStandby() || !lease.IsExpired || lease.AwaitsReports || isComplete(lease, h.describeSelf()) {
		return ""
	}
	h.mutex.Lock()
	mayBeStarting := lease.Instance == 0 && (lease.Counter != h.file.Lease.GetCounter() || time.Since(h.counterTime) < maxStartDuration)
	h.mutex.Unlock()
	if mayBeStarting {
		return ""
	}
	return h.explainStandby(lease, nil)
}

// explainStandby returns what needs the owner of a home in RoleStandby, or "". err is that of reading lease.
func (h *Home) explainStandby(lease *apiv1.AgentLease, err error) string {
	switch {
	case connect.CodeOf(err) == connect.CodeUnauthenticated:
		return "this home is no longer the studio's standby, and holds its keys and data: delete it"
	case err != nil:
		return "the standby cannot reach the coordinator, without which it cannot take over"
	case lease.AwaitsReports && h.getFile().DirectoryID == h.directoryID:
		return explainMissingReport(h.GetPeer())
	case lease.AwaitsReports, lease.FindHome(h.keyFingerprint) == int(lease.HolderIndex):
		return "this home is a copy or a backup, and waits for its original; " + promotionAdvice
	case lease.IsExpired && !isComplete(lease, h.describeSelf()):
		return fmt.Sprintf("the agent on %q is off, and this standby does not take over, because it may lack confirmed changes; %s",
			lease.GetHolder().GetName(), promotionAdvice)
	default:
		return ""
	}
}
