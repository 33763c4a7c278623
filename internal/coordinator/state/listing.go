package state

import (
	"cmp"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// LockHolder is a store whose reader excludes Apply.
type LockHolder interface {
	// YieldLock may let Apply run before it returns. After an error, the machine and the store must not be used.
	YieldLock() error
}

// YieldLock precedes each item of a listing that grows with the consortium or its history. It does nothing unless store is a LockHolder.
func YieldLock(store kv.Reader) error {
	if holder, isHolder := store.(LockHolder); isHolder {
		return holder.YieldLock()
	}
	return nil
}

// indexStudioID keeps the elements that a listing has yet to visit in place.
func (m *Machine) indexStudioID(studioID string) {
	switch index, isKnown := slices.BinarySearch(m.studioIDs, studioID); {
	case index == len(m.studioIDs):
		m.studioIDs = append(m.studioIDs, studioID)
	case !isKnown:
		m.studioIDs = slices.Insert(slices.Clip(m.studioIDs), index, studioID)
	}
}

// visitStudios calls visit for the studios among studioIDs, which is sorted, that follow page.After, until it has accepted page.Size of
// them. It returns Page.after for the next page, or "" if no other studio is accepted. visit keeps a studio only if isKept is set.
func (m *Machine) visitStudios(
	store kv.Reader, studioIDs []string, page *apiv1.StudioPage, visit func(listed *studio, isKept bool) (isAccepted bool, err error),
) (nextAfter string, err error) {
	index, isFound := slices.BinarySearch(studioIDs, page.GetAfter())
	if isFound {
		index++
	}
	var acceptedCount uint32
	for _, studioID := range studioIDs[index:] {
		if err := YieldLock(store); err != nil {
			return "", err
		}
		if m.studios[studioID] == nil {
			continue
		}
		isKept := page.GetSize() == 0 || acceptedCount < page.GetSize()
		if isAccepted, err := visit(m.studios[studioID], isKept); err != nil || isAccepted && !isKept {
			return nextAfter, err
		} else if isAccepted {
			acceptedCount, nextAfter = acceptedCount+1, studioID
		}
	}
	return "", nil
}

// ListStudioPage returns the studios that have been invited and whose IDs match page, by ID. A nil page selects all.
func (m *Machine) ListStudioPage(store kv.Reader, page *apiv1.StudioPage) (studios []*apiv1.Studio, nextAfter string, err error) {
	search := apiv1.NewSearch(page.GetSearch())
	nextAfter, err = m.visitStudios(store, m.studioIDs, page, func(listed *studio, isKept bool) (bool, error) {
		isAccepted := search.MatchesText(listed.Studio.Id)
		if !isAccepted || !isKept {
			return isAccepted, nil
		}
		described, err := m.describeStudio(store, listed)
		studios = append(studios, described)
		return true, err
	})
	return studios, nextAfter, err
}

// FillOverview sets the studios and the live mixes.
func (m *Machine) FillOverview(store kv.Reader, page *apiv1.StudioPage, overview *apiv1.Overview) (err error) {
	if overview.LiveMixes, err = m.ListAllLiveMixes(store); err != nil { // The studios follow, so that they include all members.
		return err
	}
	if overview.Studios, overview.NextAfter, err = m.ListStudioPage(store, page); err != nil {
		return err
	}
	isMember, isListed := map[string]bool{}, map[string]bool{}
	for _, mix := range overview.LiveMixes {
		for _, share := range mix.Spec.Request.Cohort {
			isMember[share.Studio] = true
		}
		if err := YieldLock(store); err != nil {
			return err
		}
	}
	for _, listed := range overview.Studios {
		isListed[listed.Id] = true
		if err := YieldLock(store); err != nil {
			return err
		}
	}
	overview.StudioCounts = new(apiv1.StudioCounts)
	_, err = m.visitStudios(store, m.studioIDs, nil, func(counted *studio, _ bool) (bool, error) {
		if record := counted.Studio; !isListed[record.Id] && (isMember[record.Id] || record.InstanceConflictUnixMs != 0) {
			overview.RelatedStudios = append(overview.RelatedStudios, record.CloneVT())
		}
		if counted.isEnrolled() && counted.Studio.IsOnline {
			overview.StudioCounts.OnlineCount++
		} else if counted.isEnrolled() {
			overview.StudioCounts.OfflineCount++
		}
		return false, nil
	})
	return err
}

// ListAllLiveMixes is ListLiveMixes for the administrator that yields the lock.
func (m *Machine) ListAllLiveMixes(store kv.Reader) (snapshots []*apiv1.Mix, err error) {
	for _, mix := range sortMixes(m.liveMixes) {
		if err := YieldLock(store); err != nil {
			return nil, err
		}
		if !mix.Status.State.IsFinal() {
			snapshots = append(snapshots, mix.takeSnapshot())
		}
	}
	return snapshots, nil
}

// ListPartners returns the part of the catalogue that request selects, as the viewer may see it. A nil request selects all.
func (m *Machine) ListPartners(store kv.Reader, viewer string, request *apiv1.ListPartnersRequest) (*apiv1.ListPartnersResponse, error) {
	response, err := m.describeViewer(store, viewer)
	if err != nil {
		return nil, err
	}
	studioIDs, search := m.studioIDs, apiv1.NewSearch(request.GetPage().GetSearch())
	if request.GetListsOnlyNamed() {
		studioIDs = slices.Compact(slices.Sorted(slices.Values(request.Studios)))
	}
	response.NextAfter, err = m.visitStudios(store, studioIDs, request.GetPage(), func(listed *studio, isKept bool) (bool, error) {
		if listed.Studio.Id == viewer || !listed.isEnrolled() {
			return false, nil
		}
		partner, err := listed.describePartner(store, viewer)
		if err != nil || !search.MatchesPartner(partner) {
			return false, err
		}
		if isKept {
			response.Partners = append(response.Partners, partner)
			err = listed.markDepositedStyles(store, partner.Profile.Styles, viewer)
		}
		return true, err
	})
	return response, err
}

func (m *Machine) describeViewer(store kv.Reader, viewer string) (*apiv1.ListPartnersResponse, error) {
	own := m.GetStudio(viewer)
	profile, err := readRecord[apiv1.StudioProfile](store, newKey(profilePrefix).addName(viewer))
	if hasOnlyHeadKey(profile) { // An entry tells a new home that it replaces one whose agent has run.
		profile = nil
	}
	return &apiv1.ListPartnersResponse{Sharing: own.GetSharing(), Profile: profile, InstanceConflictUnixMs: own.GetInstanceConflictUnixMs()}, err
}

func (s *studio) describePartner(store kv.Reader, viewer string) (*apiv1.Partner, error) {
	profile, err := readRecord[apiv1.StudioProfile](store, newKey(profilePrefix).addName(s.Studio.Id))
	profile = cmp.Or(profile, new(apiv1.StudioProfile))
	profile.HeadKeyEndorsements = nil
	profile.Styles, profile.PrivateImageSizes = listSharedStyles(profile, s.Studio.Sharing, viewer), nil
	return &apiv1.Partner{
		Studio: s.Studio.Id, IsOnline: s.Studio.IsOnline, Profile: profile, HasOlderAgent: s.hasOlderAgent(),
		IsSharedWithCaller: s.Studio.Sharing.IsSharedWith(viewer), RequiresApproval: s.Studio.Sharing.GetRequiresApproval(),
		IsConsentUnconfirmed: s.mayLackRestrictions(),
	}, err
}
