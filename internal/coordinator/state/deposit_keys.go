package state

// This file stores and lists the wrapped keys of deposits. journal/deposit-keys.md compares the designs.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const (
	maxWrappedKeyBytes = 2048
	// scanPageLength records take well under a millisecond.
	scanPageLength = 128
)

func (s *studio) getKeySetPrefix(deposit *apiv1.Deposit) key {
	return s.getDepositKey(deposit.GetKeySetID(), depositKeyPart)
}

func (s *studio) getRetainedKeyPrefix(deposit *apiv1.Deposit) key {
	return s.getDepositKey(deposit.GetKeySetID(), depositRetainedKeyPart)
}

// readWrappedKey returns nil if the deposit has no key for requester.
func (s *studio) readWrappedKey(store kv.Reader, deposit *apiv1.Deposit, requester string) (*apiv1.DepositKey, error) {
	return readRecord[apiv1.DepositKey](store, s.getKeySetPrefix(deposit).addName(requester))
}

func hasKeySet(deposits []*depositRecord, keySetID []byte) bool {
	return slices.ContainsFunc(deposits, func(stored *depositRecord) bool { return bytes.Equal(stored.Deposit.GetKeySetID(), keySetID) })
}

// retireGroupKey marks the deposits with the group key of deposit, unless requester has no key for it or one for headKeyID. It reports
// whether it has changed deposits.
func (t *transaction) retireGroupKey(owner *studio, deposits []*depositRecord, deposit *apiv1.Deposit, requester string, headKeyID uint64) bool {
	if deposit.Header.GroupKeyId == 0 || deposit.IsGroupKeyRetired {
		return false
	}
	wrapped, err := owner.readWrappedKey(t.batch, deposit, requester)
	if t.recordError(err); wrapped == nil || wrapped.HeadKeyId == headKeyID {
		return false
	}
	for _, stored := range deposits {
		if stored.Deposit.Header.GroupKeyId == deposit.Header.GroupKeyId {
			stored.Deposit.IsGroupKeyRetired = true
		}
	}
	return true
}

// endDepositAccess follows the end of a studio's key. It deletes the studio's deposits, the keys that are wrapped for it, and its
// published head_key, for which partners would otherwise wrap them again after its next join. From feature level 5, the mixes that have a
// deposit retain its key, so that a restored home can train their generators again.
func (t *transaction) endDepositAccess(ended *studio) {
	t.deleteAllDeposits(ended)
	if !ended.isEnrolled() { // Only an enrolled studio has keys.
		return
	}
	for _, studioID := range slices.Sorted(maps.Keys(t.studios)) {
		owner, isChanged := t.studios[studioID], false
		deposits, isUsed, isHandled := t.listDeposits(owner), map[string]bool{}, map[string]bool{}
		for _, stored := range deposits {
			if stored.UsedUntilMs != 0 {
				isUsed[string(stored.Deposit.GetKeySetID())] = true
			}
		}
		for _, stored := range deposits {
			if keySetID := string(stored.Deposit.GetKeySetID()); !isHandled[keySetID] {
				isHandled[keySetID] = true
				isChanged = t.retireGroupKey(owner, deposits, stored.Deposit, ended.Studio.Id, 0) || isChanged
				if isUsed[keySetID] && t.HasLevel5() {
					t.retainWrappedKey(owner, stored.Deposit, ended.Studio.Id)
				}
				t.batch.Delete(owner.getKeySetPrefix(stored.Deposit).addName(ended.Studio.Id))
			}
		}
		if isChanged {
			t.writeDeposits(owner, deposits)
		}
	}
	if t.HasLevel4() {
		t.deleteHeadKey(ended)
		resetTimers(ended.liveMixes)
	}
}

func (t *transaction) retainWrappedKey(owner *studio, deposit *apiv1.Deposit, requester string) {
	wrapped, err := owner.readWrappedKey(t.batch, deposit, requester)
	if t.recordError(err); wrapped != nil {
		t.writeRecord(owner.getRetainedKeyPrefix(deposit).addName(requester), wrapped)
	}
}

func (t *transaction) addDepositKeys(owner *studio, request *apiv1.AddDepositKeysRequest) error {
	if err := t.checkUploadToken(owner, request.CommitPoint); err != nil {
		return err
	}
	if count := len(request.RefreshedMixes); count > apiv1.MaxRefreshedMixCount && t.HasLevel5() {
		return apiv1.NewInvalidRequest("refreshed_mixes has %d entries and must have at most %d", count, apiv1.MaxRefreshedMixCount)
	}
	if err := checkGrantCount(request); err != nil && t.HasLevel5() {
		return err
	}
	deposits := t.listDeposits(owner)
	stored := findDeposit(deposits, request.Digest)
	if stored == nil || stored.IsNarrowed {
		return newEndedDepositRefusal(owner)
	}
	header := stored.Deposit.Header
	for _, added := range request.Keys {
		if !owner.Studio.Sharing.FindStyle(header.Style).IsSharedWith(added.Requester) {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED, "style %q is not shared with %.80q", header.Style, added.Requester)
		}
		if length := len(added.WrappedKey); length == 0 || length > maxWrappedKeyBytes {
			return apiv1.NewInvalidRequest("a wrapped_key has %d bytes and must have 1 to %d", length, maxWrappedKeyBytes)
		}
	}
	for _, added := range request.Keys {
		if t.studios[added.Requester].isEnrolled() {
			t.retireGroupKey(owner, deposits, stored.Deposit, added.Requester, added.HeadKeyId)
			t.writeRecord(owner.getKeySetPrefix(stored.Deposit).addName(added.Requester), added)
		}
	}
	if request.IsLast {
		for _, earlier := range listUsableDeposits(deposits[:slices.Index(deposits, stored)], header) {
			earlier.IsSuperseded = true
		}
	}
	granted := t.grantDeposit(owner, stored, request.GrantedMixes)
	t.writeDeposits(owner, deposits)
	t.deleteDeposits(owner, t.isDepositExpired)
	t.confirmRefreshes(owner, stored.Deposit, request.RefreshedMixes)
	for _, mix := range granted {
		t.advanceMix(mix)
	}
	t.advanceMixesOfDeposit(owner, header)
	return nil
}

// SummarizeRequester returns a text that changes with what ListDeposits says of a studio, with each join, which deletes the
// keys that were wrapped for it, and with the start and the end of each invitation, which forbids its standing deposits.
func (m *Machine) SummarizeRequester(store kv.Reader, studioID string) (string, error) {
	profile, err := readRecord[apiv1.StudioProfile](store, newKey(profilePrefix).addName(studioID))
	var invitation []byte
	if found := m.studios[studioID]; found != nil && found.hasOpenInvitation(m.GetUnixMs()) {
		invitation = found.Invitation.GetInvitationFingerprint()
	}
	return fmt.Sprintf("%x %x %x %d %d", m.GetStudio(studioID).GetKeyFingerprint(), invitation, profile.GetHeadKey(),
		len(profile.GetHeadKeyEndorsements()), addImageSizes(nil, profile)), err
}

// addImageSizes adds those of profile to the ascending and distinct sizes.
func addImageSizes(sizes []uint32, profile *apiv1.StudioProfile) []uint32 {
	added := slices.Clone(profile.GetPrivateImageSizes())
	for _, style := range profile.GetStyles() {
		added = append(added, style.ImageSize)
	}
	for _, size := range added {
		if index, isPresent := slices.BinarySearch(sizes, size); !isPresent {
			sizes = slices.Insert(sizes, index, size)
		}
	}
	return sizes
}

// ListDeposits fills response for a studio. Its size grows with the missing keys, and not with the stored ones.
func (m *Machine) ListDeposits(store kv.Reader, studioID string, response *apiv1.ListDepositsResponse) error {
	owner, err := m.findEnrolledStudio(studioID)
	if err != nil {
		return err
	}
	deposits, err := owner.readDeposits(store)
	publishedKeys, profileErr := m.readRequesters(store, owner, response)
	if err = cmp.Or(err, profileErr); err != nil {
		return err
	}
	response.HeadKeys = map[string][]byte{}
	owner.supersedeUnawaitedDeposits(deposits)
	isListed, isGranted := map[string]bool{}, owner.listAwaitedGrants()
	for _, stored := range deposits {
		if stored.IsSuperseded && (stored.IsNarrowed || !isGranted[string(stored.Deposit.Digest)]) {
			continue
		}
		deposit := stored.Deposit
		if response.Deposits = append(response.Deposits, deposit); isListed[string(deposit.GetKeySetID())] {
			continue
		}
		isListed[string(deposit.GetKeySetID())] = true
		var keys []*apiv1.DepositKey
		err := scanYielding(store, owner.getKeySetPrefix(deposit), func(_, value []byte) error {
			keys = append(keys, new(apiv1.DepositKey))
			return keys[len(keys)-1].UnmarshalVT(value)
		})
		if err != nil {
			return err
		}
		response.KeySets = append(response.KeySets, &apiv1.DepositKeySet{Id: deposit.GetKeySetID(), KeyCount: uint32(len(keys)), Keys: keys})
		keyIDs, sharing := make(map[string]uint64, len(keys)), owner.Studio.Sharing.FindStyle(deposit.Header.Style)
		for _, wrapped := range keys {
			keyIDs[wrapped.Requester], wrapped.WrappedKey = wrapped.HeadKeyId, nil
		}
		if deposit.Header.Mix != 0 {
			continue
		}
		for requester, headKey := range publishedKeys {
			if sharing.IsSharedWith(requester) && keyIDs[requester] != apiv1.ComputeHeadKeyID(headKey) {
				response.HeadKeys[requester] = headKey
			}
		}
	}
	isWaiting := map[string]bool{}
	for _, mix := range owner.liveMixes {
		if mix.awaitsDeposits() {
			isWaiting[mix.Spec.GetRequester()] = true
		}
	}
	for _, keySet := range response.KeySets {
		keySet.Keys = slices.DeleteFunc(keySet.Keys, func(listed *apiv1.DepositKey) bool {
			return response.HeadKeys[listed.Requester] == nil && !isWaiting[listed.Requester]
		})
	}
	return nil
}

// readRequesters returns the published head keys of the studios with which owner shares a style, and adds their image sizes and key
// successions to response.
func (m *Machine) readRequesters(store kv.Reader, owner *studio, response *apiv1.ListDepositsResponse) (headKeys map[string][]byte, err error) {
	var prefixes []key
	for _, named := range append([]*apiv1.StyleSharing{{Sharing: owner.Studio.Sharing}}, owner.Studio.Sharing.GetStyles()...) {
		if named.Sharing.GetIsSharedWithAll() {
			prefixes = []key{newKey(profilePrefix)}
			break
		}
		for _, requester := range named.Sharing.GetStudios() {
			prefixes = append(prefixes, newKey(profilePrefix).addName(requester))
		}
	}
	slices.SortFunc(prefixes, slices.Compare)
	headKeys, response.KeySuccessions = map[string][]byte{}, map[string]*apiv1.HeadKeySuccession{}
	for _, prefix := range slices.CompactFunc(prefixes, slices.Equal) {
		err := scanYielding(store, prefix, func(profileKey, value []byte) error {
			requester, profile := m.studios[string(profileKey[1:len(profileKey)-1])], new(apiv1.StudioProfile)
			if requester == owner || !requester.isEnrolled() {
				return nil
			}
			err := profile.UnmarshalVT(value)
			if response.ImageSizes = addImageSizes(response.ImageSizes, profile); len(profile.HeadKey) > 0 {
				headKeys[requester.Studio.Id] = profile.HeadKey
			}
			if len(profile.HeadKeyEndorsements) > 0 {
				response.KeySuccessions[requester.Studio.Id] = owner.buildKeySuccession(requester.Studio.Id, profile)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return headKeys, nil
}

// scanYielding visits the records whose keys begin with prefix, and calls YieldLock before each page of them.
func scanYielding(store kv.Reader, prefix key, visit func(recordKey, value []byte) error) error {
	for next := prefix; next != nil; {
		lower, visitedCount := next, 0
		err := YieldLock(store)
		if next = nil; err != nil {
			return err
		}
		scanErr := store.Scan(lower, prefix.getUpperBound(), func(recordKey, value []byte) bool {
			if visitedCount++; visitedCount > scanPageLength {
				next = bytes.Clone(recordKey)
				return false
			}
			err = visit(recordKey, value)
			return err == nil
		})
		if err = cmp.Or(err, scanErr); err != nil {
			return err
		}
	}
	return nil
}
