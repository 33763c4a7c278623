package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// restartTimeout is how long a holder with an expired or released lease may be restarting, before it counts as off.
const restartTimeout = 12 * time.Second

const promotionAdvice = "if that home is lost, run `sketchmix studio standby promote` in this one"

const promotedCopyExplanation = "a copy of this home has taken its place, and two homes with one key do not merge; to merge this one, " +
	"leave it running, and stop that copy while the studio's other home is in sync; if the copy is lost, run `sketchmix studio standby promote` here"

const lostChangeExplanation = "a restore or a recovery of the coordinator has lost the addition or removal of this studio's standby, which " +
	"this home repeats once the administrator has upgraded every node"

func isKeyRefusal(err error) bool { return connect.CodeOf(err) == connect.CodeUnauthenticated }

func isLevelRefusal(err error) bool {
	return apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED
}

// GetStatus returns nil for a studio without a standby. h may be nil.
func (h *Home) GetStatus() *apiv1.StandbyStatus {
	lease := h.getFile().Lease
	if !lease.HasStandby() {
		return nil
	}
	current := h.getTerm()
	isSynchronized := lease.IsSynchronized && (current == nil || !current.isCandidateInherited.Load()) // The first confirmation may end it.
	return &apiv1.StandbyStatus{
		AgentName: h.describeSelf().Name, StandbyName: h.GetPeer().GetName(), IsSynchronized: isSynchronized, IsCutOff: h.IsCutOff(),
	}
}

// DescribeProblem returns what keeps the agent from acting, or "". h may be nil.
func (h *Home) DescribeProblem() string {
	switch {
	case h != nil && isLevelRefusal(h.getLeaseError()):
		return lostChangeExplanation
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

func explainMissingReport(peer *apiv1.StudioHome) string {
	return fmt.Sprintf("the coordinator was restored or recovered, and waits until the studio's other home %q has connected too; %s",
		peer.GetName(), promotionAdvice)
}

// ExplainMissingAgent returns why a request to this home must not wait for a takeover, or "". h may be nil.
func (h *Home) ExplainMissingAgent(ctx context.Context) string {
	if !h.HasStandby() {
		return ""
	} else if err := h.getLeaseError(); h.GetRole() == RoleStandby && (isKeyRefusal(err) || errors.Is(err, errUnwritable)) {
		return h.explainStandby(nil, err)
	} else if h.getLeaseError() != nil && h.GetRole() == RoleStandby && h.getFile().Report.GetIsHolder() {
		return "this home is a copy or a backup of a studio with a standby, so it acts only with the coordinator, which does not answer " +
			"or refuses its key; if both homes are lost, run `sketchmix studio join` with a new invitation"
	} else if h.isReplacedByCopy(h.getFile().Lease) {
		return promotedCopyExplanation
	} else if !h.isHolderOff() {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	lease, err := h.coordinator.GetLease(ctx) // The holder may have returned since the last read.
	if err != nil {
		return ""
	} else if h.recordExpiry(lease); !h.isHolderOff() || !lease.HasStandby() || lease.AwaitsReports || isComplete(lease, h.describeSelf()) {
		return ""
	}
	return h.explainStandby(lease, nil)
}

// isReplacedByCopy reports whether this directory has been a home, and another directory with its key holds lease. It is false while a
// synchronized standby is about to take over.
func (h *Home) isReplacedByCopy(lease *apiv1.AgentLease) bool {
	return !lease.GetAwaitsReports() && (!lease.GetIsExpired() || !lease.GetIsSynchronized()) && h.getFile().DirectoryID == h.directoryID &&
		lease.FindHome(h.keyFingerprint) == int(lease.GetHolderIndex()) && lease.GetHolder().GetDirectoryId() != h.directoryID
}

func (h *Home) isHolderOff() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.expiryTime.IsZero() && time.Since(h.expiryTime) >= restartTimeout
}

func (h *Home) recordExpiry(lease *apiv1.AgentLease) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !lease.IsExpired {
		h.expiryTime = time.Time{}
	} else if h.expiryTime.IsZero() || h.expiredCounter != lease.Counter {
		h.expiryTime, h.expiredCounter = time.Now(), lease.Counter
	}
}

// explainStandby returns what needs the owner of a home in RoleStandby, or "". err is that of reading lease.
func (h *Home) explainStandby(lease *apiv1.AgentLease, err error) string {
	switch {
	case isKeyRefusal(err):
		return "the coordinator refuses this home's key, as after `studio standby remove`, a revocation or the studio's departure. This " +
			"home may hold the only copy of the studio's data, so keep it until another home has that: stop it and run `sketchmix studio " +
			"join` in it with a new invitation, or run `sketchmix studio standby promote` to use its generators on this machine only"
	case errors.Is(err, errUnwritable):
		return fmt.Sprintf("the standby does not take over, because %v", err)
	case isLevelRefusal(err):
		return lostChangeExplanation
	case err != nil:
		return "the standby cannot reach the coordinator, without which it cannot take over"
	case lease.AwaitsReports && h.getFile().DirectoryID == h.directoryID:
		return explainMissingReport(h.GetPeer())
	case h.isReplacedByCopy(lease):
		return promotedCopyExplanation
	case lease.AwaitsReports, lease.FindHome(h.keyFingerprint) == int(lease.HolderIndex):
		return "this home is a copy or a backup, and waits for its original; " + promotionAdvice
	case lease.IsExpired && !isComplete(lease, h.describeSelf()):
		return fmt.Sprintf("the agent on %q is off, and this standby does not take over, because it may lack confirmed changes; %s",
			lease.GetHolder().GetName(), promotionAdvice)
	default:
		return ""
	}
}
