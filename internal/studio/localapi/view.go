package localapi

import (
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/retired"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// These are the parts of a progress bar that the rounds fill. The generator fills the rest.
const liveRoundsFraction, depositRoundFraction = 0.7, 0.1

// readView returns the current view of a recorded mix.
func (s *Server) readView(caller account.Account, number uint64) (*apiv1.LocalMix, error) {
	record, err := s.store.GetMix(number)
	if err != nil {
		return nil, err
	}
	return s.buildView(caller, record), nil
}

func (s *Server) buildView(caller account.Account, record *storepb.MixRecord) *apiv1.LocalMix {
	spec, status := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	var progress mixes.Progress
	if !status.GetState().IsFinal() {
		progress = s.mixes.GetProgress(spec.GetNumber())
	}
	view := &apiv1.LocalMix{
		Mix: mixes.RevealOwnStyle(record), Name: record.GetName(), Generator: mixes.GetCurrentGenerator(record), Styles: mixes.ListStyles(record),
		RepeatedMix: record.GetRepeatedMix(), Disclosure: s.measureDisclosure(record), IsVetoed: record.GetIsVetoed(),
		IsChangeable: s.hasRequested(caller, record) || (caller.IsOwner && s.isRequester(spec)),
		NeedsApproval: (s.isApprovalRequested(record) || progress.HasKeyChanged || progress.IsApprovalPending) &&
			progress.Departure == "" && !status.GetState().IsFinal(),
		HasPreview: progress.Preview != nil, EtaMs: progress.RemainingMs, HasKeyChanged: progress.HasKeyChanged,
		IsDeleted: record.GetIsDeleted(), HasUnknownPairs: s.hasUnknownPairs(record), IsBlendUnverified: record.GetIsBlendUnverified(),
	}
	if mixes.IsOutcomeUnknown(record, s.studio) { // Only this studio's part has ended, so no final state is shown.
		view.Mix = &apiv1.Mix{Spec: view.GetMix().GetSpec(), Status: status.CloneVT()}
		view.Mix.Status.State, view.Mix.Status.EndedUnixMs = apiv1.MixState_MIX_STATE_WAITING, 0
	}
	for _, style := range progress.Preview.GetInfo().GetStyles() {
		view.PreviewLabels = append(view.PreviewLabels, apiv1.FormatLabel(style))
	}
	roundsFraction := liveRoundsFraction
	if spec.UsesDeposits() {
		view.PlannedRoundCount, roundsFraction = 1, depositRoundFraction
	} else if layout, err := s.compute.FindLayout(spec.GetRequest().GetModel()); err == nil && !mixes.IsLocal(spec) {
		view.PlannedRoundCount = layout.ResolvePlan(spec).GetRoundCount()
	} else if _, isRetired := retired.GetImageSize(spec.GetRequest().GetModel()); isRetired {
		view.PlannedRoundCount = retired.PlannedRoundCount
	}
	view.CompletedFraction = roundsFraction*min(1, float64(status.GetVersion())/float64(max(1, view.GetPlannedRoundCount()))) +
		(1-roundsFraction)*progress.GeneratorFraction
	if mixes.HasSucceeded(status) {
		view.CompletedFraction = 1
		view.IsGeneratorUnrecoverable = s.mixes.NeedsRecovery(record) && s.isRecoveryImpossible(record)
		s.markOutdatedStyles(view)
	}
	withdrawnLabels := s.listWithdrawnStyles(spec)
	for _, style := range view.GetStyles() {
		style.IsWithdrawn = slices.Contains(withdrawnLabels, apiv1.FormatLabel(style)) || style.GetStudio() == s.studio && s.hasOwnStyleUseEnded(spec)
	}
	view.Generator = limitDefaultBlend(view.GetGenerator(), spec, withdrawnLabels)
	view.QualityProblem = describeQuality(view.GetGenerator())
	view.Explanation = s.explainMix(record, view, progress)
	return view
}

func (s *Server) isRecoveryImpossible(record *storepb.MixRecord) bool {
	_, isRemoved := s.mixes.GetDownloadRefusal(record)
	return isRemoved || mixes.IsBlendLost(record) || record.GetRecoveryError() != ""
}

func (s *Server) getOwnMember(mix *apiv1.Mix) *apiv1.MemberStatus {
	return mix.GetStatus().GetMembers()[mix.GetSpec().FindMember(s.studio)]
}

// isApprovalRequested reports whether the owner was asked to approve the mix and has not answered. The mix may have ended.
func (s *Server) isApprovalRequested(record *storepb.MixRecord) bool {
	return !record.GetIsVetoed() && s.getOwnMember(record.GetMix()).GetNeedsApproval() &&
		s.getOwnMember(record.GetMix()).IsActive() && !s.decisions.GetPolicy().IsMixApproved(record.GetMix().GetSpec())
}

func (s *Server) markOutdatedStyles(view *apiv1.LocalMix) {
	mix := view.GetMix()
	for _, style := range view.GetStyles() {
		if style.GetRevision() != 0 && mix.GetStatus().GetMembers()[mix.GetSpec().FindMember(style.GetStudio())].IsActive() {
			style.IsOutdated = s.hasStyleChanged(mix.GetSpec().GetNumber(), style)
			view.IsOutdated = view.GetIsOutdated() || style.GetIsOutdated()
		}
	}
}

// measureDisclosure also counts what the coordinator has committed, because the record may be older than an upload.
func (s *Server) measureDisclosure(record *storepb.MixRecord) apiv1.Disclosure {
	disclosure, member := max(record.GetDisclosure(), apiv1.Disclosure_DISCLOSURE_NOTHING), s.getOwnMember(record.GetMix())
	if member.GetRowCount() > 0 {
		disclosure = apiv1.Disclosure_DISCLOSURE_STYLE
	} else if member.GetContributionCount() > 0 {
		disclosure = max(disclosure, apiv1.Disclosure_DISCLOSURE_DELTAS)
	}
	if s.isRequester(record.GetMix().GetSpec()) {
		return min(disclosure, apiv1.Disclosure_DISCLOSURE_DELTAS) // No other studio receives the requester's head.
	}
	return disclosure
}

func describeQuality(generator *apiv1.GeneratorInfo) string {
	var problems []string
	for _, style := range generator.GetStyles() {
		if style.GetQualityProblem() != "" {
			problems = append(problems, "for "+apiv1.FormatLabel(style)+", "+style.GetQualityProblem())
		}
	}
	return strings.Join(problems, "; ")
}
