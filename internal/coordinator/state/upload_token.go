package state

// An upload names the commit point that its sender has seen. From feature level 5, only a restriction outdates that, and not a commit that
// adds pairs, approves a mix or widens a list.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// checkUploadToken is checkReportedToken for an upload or the keys of a deposit.
func (m *Machine) checkUploadToken(caller *studio, token uint64) error {
	if current := m.computeToken(caller); token&1 == 1 && (current-token)>>1 <= caller.EarlierTokenCount {
		token = current
	}
	return m.checkReportedToken(caller, token)
}

// updateEarlierTokenCount follows a commit of request, which has increased the token of base by one step.
func (t *transaction) updateEarlierTokenCount(owner *studio, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest) {
	if !t.HasLevel5() {
		return
	}
	isRestricted := !base.IsReported || len(request.WithdrawnStyles) > 0 || restrictsDigests(base.Log.GetDigests(), request.Digests) ||
		owner.Studio.Sharing.GetForbidsPrivateRequests() && !base.Sharing.GetForbidsPrivateRequests()
	change := consentChange{before: base.Sharing, after: owner.Studio.Sharing}
	isRestricted = isRestricted || change.restrictsStyle("") ||
		slices.ContainsFunc(base.Sharing.GetStyles(), func(named *apiv1.StyleSharing) bool { return change.restrictsStyle(named.Style) })
	if owner.EarlierTokenCount++; isRestricted {
		owner.EarlierTokenCount = 0
	}
}

// restrictsDigests reports whether next, which may be nil, is paused or forbids the offline use of a further style.
func restrictsDigests(previous, next *apiv1.DecisionDigests) bool {
	earlierStyles := slices.Sorted(slices.Values(previous.GetOnlineOnlyStyles()))
	return next.GetIsPaused() || slices.ContainsFunc(next.GetOnlineOnlyStyles(), func(style string) bool {
		_, isEarlier := slices.BinarySearch(earlierStyles, style)
		return !isEarlier
	})
}
