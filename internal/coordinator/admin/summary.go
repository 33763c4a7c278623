package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/enrollment"
)

// SummarizeOverview returns the part of a status that describes studios and mixes.
func SummarizeOverview(overview *apiv1.Overview) *ClusterStatus {
	status := &ClusterStatus{
		Studios: []StudioReport{}, LiveMixes: []MixReport{}, EndedMixes: []AuditRecord{}, Warnings: []string{},
		MixCounts: map[string]uint32{}, NextAfter: overview.GetNextAfter(),
	}
	for state := apiv1.MixState_MIX_STATE_QUEUED; state <= apiv1.MixState_MIX_STATE_CANCELLED; state++ {
		status.MixCounts[state.GetName()] = overview.GetEndedMixCounts()[state.GetName()]
	}
	if overview.GetAreEndedMixesIncomplete() {
		status.addWarning("the node is still counting the ended mixes, so it shows too few: repeat the command")
	}
	studios, manifests := map[string]*StudioReport{}, map[string]*apiv1.Manifest{}
	for _, studio := range slices.Concat(overview.GetStudios(), overview.GetRelatedStudios()) {
		if time.Since(time.UnixMilli(studio.GetInstanceConflictUnixMs())) < conflictWarningPeriod {
			status.addWarning("two agents have tried to act as studio %s: ask its owner to stop one", studio.GetId())
		}
		studios[studio.GetId()] = &StudioReport{
			ID: studio.GetId(), State: describeStudioState(studio), Sharing: describeAllSharing(studio.GetSharing()),
			BacklogMs: studio.GetBacklogMs(), AcceptedDeltaBytes: studio.GetAcceptedDeltaBytes(),
			BlockedMixes: []string{}, PendingMixes: []string{},
			Release: studio.DescribeRelease(), LastContactUnixMs: studio.GetAgent().GetContactUnixMs(), Standby: studio.GetAgent().DescribeStandby(),
			StandingDepositCount: studio.GetAgent().GetStandingDepositCount(), LastBackupUnixMs: studio.GetAgent().GetReport().GetBackupUnixMs(),
		}
	}
	for _, id := range overview.GetUninvitedStudios() {
		if studio := studios[id]; studio != nil && studio.State == "invited" {
			studio.State = "revoked"
		}
	}
	for _, manifest := range overview.GetManifests() {
		manifests[manifest.GetName()] = manifest
	}
	mixes := slices.SortedFunc(slices.Values(overview.GetLiveMixes()), func(left, right *apiv1.Mix) int {
		return cmp.Or(cmp.Compare(right.GetStatus().GetState(), left.GetStatus().GetState()),
			cmp.Compare(left.GetSpec().GetNumber(), right.GetSpec().GetNumber()))
	})
	for _, mix := range mixes {
		report := summarizeMix(mix, studios)
		report.PlannedRoundCount = countPlannedRounds(mix.GetSpec(), manifests[mix.GetSpec().GetRequest().GetModel()])
		status.LiveMixes = append(status.LiveMixes, report)
		status.MixCounts[report.State]++
	}
	for _, mix := range overview.GetEndedMixes() {
		status.EndedMixes = append(status.EndedMixes, newAuditRecord(mix, nil))
	}
	status.checkOutliers(slices.Concat(mixes, overview.GetEndedMixes()))
	for _, studio := range overview.GetStudios() {
		status.Studios = append(status.Studios, *studios[studio.GetId()])
	}
	slices.SortFunc(status.Studios, func(left, right StudioReport) int { return cmp.Compare(left.ID, right.ID) })
	status.countStudios(overview.GetStudioCounts())
	return status
}

// countStudios takes nil from an older node, which lists all studios.
func (s *ClusterStatus) countStudios(counts *apiv1.StudioCounts) {
	if s.OnlineStudioCount, s.OfflineStudioCount = counts.GetOnlineCount(), counts.GetOfflineCount(); counts != nil {
		return
	}
	for _, studio := range s.Studios {
		switch studio.State {
		case "online", "stalled":
			s.OnlineStudioCount++
		case "offline":
			s.OfflineStudioCount++
		}
	}
}

func (s *ClusterStatus) checkOutliers(mixes []*apiv1.Mix) {
	mixCounts := map[string]int{}
	for _, mix := range mixes {
		for i, member := range mix.GetStatus().GetMembers() {
			if member.IsOutlier() {
				mixCounts[mix.GetSpec().GetRequest().GetCohort()[i].GetStudio()]++
			}
		}
	}
	for _, studio := range slices.Sorted(maps.Keys(mixCounts)) {
		s.addWarning("the deltas of studio %s were repeatedly clipped in %d of the recent mixes", studio, mixCounts[studio])
	}
}

// summarizeMix also records the mix in the reports of its members.
func summarizeMix(mix *apiv1.Mix, studios map[string]*StudioReport) MixReport {
	request, status := mix.GetSpec().GetRequest(), mix.GetStatus()
	report := MixReport{
		Number: mix.GetSpec().GetNumber(), ID: request.GetId(), Designer: request.GetDesigner(),
		State:   status.GetState().GetName(),
		Version: status.GetVersion(), CreatedAt: time.UnixMilli(mix.GetSpec().GetCreatedUnixMs()).UTC(),
	}
	number := strconv.FormatUint(report.Number, 10)
	var blocking, pending []string
	for i, member := range status.GetMembers() {
		studio := studios[request.GetCohort()[i].GetStudio()]
		report.Cohort = append(report.Cohort, studio.ID)
		if member.IsActive() {
			studio.LiveMixCount++
		}
		isRequesterRevoked := studios[report.Cohort[0]].State == "revoked" && status.GetState() == apiv1.MixState_MIX_STATE_WAITING
		switch {
		case isRequesterRevoked && i > 0 && member.GetDepositNeed() == apiv1.DepositNeed_DEPOSIT_NEED_KEY: // It has no key to wrap for.
		case member.GetIsAwaited(), isRequesterRevoked && i == 0:
			studio.BlockedMixes = append(studio.BlockedMixes, number)
			blocking = append(blocking, fmt.Sprintf("%s (%s)", studio.ID, describeAbsence(member, studio)))
		case member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_EXPECTED, i == 0 && status.GetHasFinishedRounds():
			studio.PendingMixes = append(studio.PendingMixes, number)
			pending = append(pending, studio.ID)
		}
	}
	switch {
	case status.GetState() == apiv1.MixState_MIX_STATE_QUEUED:
		report.Cause = report.Cohort[0] + " is at its limit of concurrent mixes"
	case len(blocking) > 0:
		report.Cause = "cannot proceed without " + strings.Join(blocking, ", ")
	case status.GetHasFinishedRounds():
		report.Cause = report.Cohort[0] + " is training the generator"
	default:
		report.Cause = fmt.Sprintf("round %d expects %s", status.GetRound(),
			cmp.Or(strings.Join(pending, ", "), "no further delta"))
	}
	return report
}

func describeAbsence(member *apiv1.MemberStatus, studio *StudioReport) string {
	if member.GetNeedsApproval() {
		return "has not approved"
	}
	if reason := member.GetPauseReason(); reason != "" && studio.State == "online" {
		return "paused: " + reason
	}
	return studio.State
}

func describeStudioState(studio *apiv1.Studio) string {
	switch hasKey := len(studio.GetKeyFingerprint()) > 0; {
	case studio.GetIsRemoved():
		return "removed"
	case !hasKey && studio.GetSharing() == nil:
		return "invited"
	case !hasKey:
		return "revoked"
	case !studio.GetIsOnline():
		return "offline"
	case studio.GetIsStalled():
		return "stalled"
	default:
		return "online"
	}
}

func describeAllSharing(sharing *apiv1.Sharing) string {
	descriptions := []string{enrollment.DescribeSharing(sharing)}
	for _, named := range sharing.GetStyles() {
		descriptions = append(descriptions, named.GetStyle()+": "+enrollment.DescribeSharing(named.GetSharing()))
	}
	return strings.Join(descriptions, "; ")
}

// countPlannedRounds is the length of the plan of model.Layout.ResolvePlan, which needs the weights that an overview omits.
func countPlannedRounds(spec *apiv1.MixSpec, manifest *apiv1.Manifest) uint32 {
	roundCount, headRoundCount := CountRounds(manifest), uint32(0)
	isPerMember := func(tensor *apiv1.Tensor) bool { return tensor.GetKind() == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER }
	if phases := manifest.GetPhases(); spec.IsSealed() && slices.ContainsFunc(manifest.GetTensors(), isPerMember) {
		roundCount, headRoundCount = roundCount-phases[len(phases)-1].GetRoundCount(), 1
	}
	return cmp.Or(spec.GetRequest().GetRoundCount(), roundCount) + headRoundCount
}

// CountRounds returns the number of rounds in a model's plan.
func CountRounds(manifest *apiv1.Manifest) (roundCount uint32) {
	for _, phase := range manifest.GetPhases() {
		roundCount += phase.GetRoundCount()
	}
	return roundCount
}
