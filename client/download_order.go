package client

import (
	"cmp"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// getRequester returns "" for a mix without a cohort.
func (m *trackedMix) getRequester() string {
	if len(m.spec.GetRequest().GetCohort()) == 0 {
		return ""
	}
	return m.spec.GetRequester()
}

// getDownloadRank returns 0 for a mix that waits for this studio, and otherwise 1.
func (s *subscription) getDownloadRank(mix *trackedMix) int {
	index, members := mix.spec.FindMember(s.client.config.Studio), mix.status.GetMembers()
	if index >= 0 && index < len(members) &&
		(members[index].GetRole() == apiv1.MemberRole_MEMBER_ROLE_EXPECTED || (index == 0 && mix.status.GetHasFinishedRounds())) {
		return 0
	}
	return 1
}

// compareDownloads orders by rank, then puts a requester without a download in progress first, then the studio itself, and then the
// oldest mix.
func (s *subscription) compareDownloads(first, second *trackedMix) int {
	counts := s.requesterDownloadCounts
	getOwnerRank := func(mix *trackedMix) int {
		if mix.getRequester() == s.client.config.Studio {
			return 0
		}
		return 1
	}
	return cmp.Or(
		cmp.Compare(s.getDownloadRank(first), s.getDownloadRank(second)),
		cmp.Compare(min(1, counts[first.getRequester()]), min(1, counts[second.getRequester()])),
		cmp.Compare(getOwnerRank(first), getOwnerRank(second)),
		cmp.Compare(first.position.Mix, second.position.Mix))
}

// selectDownload returns the queued mix that may start its download, or nil. If one requester has all slots, another
// requester's waiting mix gets one more. The studio's own mixes always have one, and then leave only half of the slots to the others.
func (s *subscription) selectDownload() (selected *trackedMix) {
	ownCount := s.requesterDownloadCounts[s.client.config.Studio]
	isFull := s.downloadCount >= maxDownloadCount
	hasExtraSlot := s.downloadCount == maxDownloadCount &&
		slices.Contains(slices.Collect(maps.Values(s.requesterDownloadCounts)), maxDownloadCount)
	for _, mix := range s.queuedMixes {
		isFirst := s.getDownloadRank(mix) == 0 && s.requesterDownloadCounts[mix.getRequester()] == 0
		isEligible := (!isFull || (hasExtraSlot && isFirst)) && (ownCount == 0 || s.downloadCount-ownCount < maxDownloadCount/2)
		if mix.getRequester() == s.client.config.Studio {
			isEligible = !isFull || isFirst
		}
		if isEligible && (selected == nil || s.compareDownloads(mix, selected) < 0) {
			selected = mix
		}
	}
	return selected
}
