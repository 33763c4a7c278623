package state

import (
	"cmp"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// maxSharingLength bounds the list of one style, and maxSharingBytes the whole consent, which is held in memory.
	maxSharingLength = apiv1.MaxSharingLength
	maxSharingBytes  = apiv1.MaxSharingBytes
)

func (t *transaction) replaceSharing(owner *studio, request *apiv1.SetSharingRequest) error {
	if owner.HasCommitted {
		return apiv1.NewOutdatedAgentRefusal(owner.Studio.Id)
	}
	if revision := owner.Studio.SharingRevision; request.BaseRevision != nil && *request.BaseRevision != revision {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"base_revision is %d, and the consent of studio %q has revision %d; read it again",
			*request.BaseRevision, owner.Studio.Id, revision)
	}
	if err := t.setSharing(owner, request.Sharing); err != nil || !t.HasLevel3() {
		return err
	}
	owner.SharingChangeId = request.ChangeId
	return nil
}

// GetSharingChangeID returns the value of GetSharingResponse.change_id.
func (m *Machine) GetSharingChangeID(studioID string) uint64 {
	if found := m.studios[studioID]; found != nil {
		return found.SharingChangeId
	}
	return 0
}

// mergeEnrolledSharing keeps the safeguards of a studio that enrolls again, as after the loss of its home.
func (m *Machine) mergeEnrolledSharing(owner *studio, received *apiv1.Sharing) *apiv1.Sharing {
	if !m.hasLevel2() || owner.Studio.Sharing == nil {
		return received
	}
	merged := owner.Studio.Sharing.CloneVT()
	merged.IsSharedWithAll, merged.Studios = received.GetIsSharedWithAll(), received.GetStudios()
	merged.RequiresApproval = merged.RequiresApproval || received.GetRequiresApproval()
	return merged
}

// setSharing also drops the studio from the live mixes that the new consent forbids. In its own mixes it becomes private.
func (t *transaction) setSharing(owner *studio, received *apiv1.Sharing, withdrawnStyles ...string) error {
	sharing, err := t.copyStyleSharing(received)
	if err == nil && t.hasLevel2() {
		err = t.copyNamedStyles(sharing, received)
	}
	if err != nil {
		return err
	}
	previous := owner.Studio.Sharing
	owner.Studio.Sharing, owner.SharingChangeId = sharing, 0
	t.deleteRestrictedDeposits(owner, previous, withdrawnStyles)
	owner.Studio.SharingRevision++
	t.markStudioDirty(owner)
	for _, mix := range sortMixes(owner.liveMixes) {
		switch index := mix.Spec.FindMember(owner.Studio.Id); {
		case mix.isSharedWithCohort(index) || mix.Status.State.IsFinal():
		case index > 0:
			t.dropMember(mix, index, t.getWithdrawalReason())
			t.advanceMix(mix)
		case mix.Spec.Request.AllowsPrivateRequester:
			setField(t, mix, &mix.Status.Members[0].IsPrivate, true)
			t.advanceMix(mix)
		}
	}
	return nil
}

func (mix *mixEntry) isSharedWithCohort(index int) bool {
	owner, cohort := mix.studios[index].Studio, mix.Spec.Request.Cohort
	style := owner.Sharing.FindStyle(cohort[index].Style)
	return style.FindForbiddenStudio(owner.Id, cohort) == "" && !mix.Spec.LacksTerms(index, style.GetTerms())
}

// copyStyleSharing validates the consent for one style, and returns it without any other field.
func (m *Machine) copyStyleSharing(received *apiv1.Sharing) (*apiv1.Sharing, error) {
	if length := len(received.GetStudios()); length > maxSharingLength {
		return nil, apiv1.NewInvalidRequest("the sharing list has %d studios and must have at most %d", length, maxSharingLength)
	}
	for _, studioID := range received.GetStudios() {
		if err := apiv1.CheckStudioID(studioID); err != nil {
			return nil, err
		}
	}
	copied := &apiv1.Sharing{
		IsSharedWithAll: received.GetIsSharedWithAll(), Studios: received.GetStudios(),
		RequiresApproval: received.GetRequiresApproval(),
	}
	if !m.HasLevel4() {
		return copied, nil
	}
	copied.Terms = apiv1.CombineTerms(received.GetTerms(), nil)
	return copied, received.GetTerms().Validate()
}

func (m *Machine) copyNamedStyles(sharing, received *apiv1.Sharing) error {
	sharing.ForbidsPrivateRequests = received.GetForbidsPrivateRequests()
	isListed := map[string]bool{}
	for _, named := range received.GetStyles() {
		copied, err := m.copyStyleSharing(named.Sharing)
		if err = cmp.Or(apiv1.CheckStyleName(named.Style), err); err != nil {
			return err
		}
		if isListed[named.Style] {
			return apiv1.NewInvalidRequest("style %q is listed twice", named.Style)
		}
		isListed[named.Style] = true
		sharing.Styles = append(sharing.Styles, &apiv1.StyleSharing{Style: named.Style, Sharing: copied})
	}
	return checkLength("the consent of all styles", sharing.SizeVT(), maxSharingBytes)
}

// getWithdrawalReason depends on the feature level, because the state stores the text.
func (t *transaction) getWithdrawalReason() string {
	if t.HasLevel4() {
		return "stopped sharing its style with the studios of this mix"
	}
	return "stopped sharing its style with this cohort"
}
