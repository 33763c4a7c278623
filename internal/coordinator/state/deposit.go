package state

// This file stores and deletes deposits. deposit_round.go uses them.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// depositSilenceMs without contact end a studio's deposits.
	depositSilenceMs = 30 * dayMs
	// maxDepositCount bounds a studio's deposits. Beyond it, the oldest superseded one is deleted early.
	maxDepositCount     = 512
	maxWrappedKeyBytes  = 2048
	maxParentStyleCount = 64
)

// The parts of a deposit, each of which has its own key.
const (
	depositDeltaPart = 'd'
	depositHeadPart  = 'h'
	depositKeyPart   = 'k'
)

type depositRecord = statepb.DepositRecord

func (s *studio) getDepositKey(digest []byte, part byte) key {
	return append(append(newKey(depositPrefix).addName(s.Studio.Id), digest...), part)
}

// readDeposits returns the studio's deposits, oldest first.
func (s *studio) readDeposits(store kv.Reader) ([]*depositRecord, error) {
	if s.NextDepositSweepMs == 0 {
		return nil, nil
	}
	value, err := store.Get(newKey(depositListPrefix).addName(s.Studio.Id))
	list := new(statepb.DepositList)
	err = cmp.Or(err, list.UnmarshalVT(value))
	return list.Deposits, err
}

func findDeposit(deposits []*depositRecord, digest []byte) *depositRecord {
	for _, stored := range deposits {
		if bytes.Equal(stored.Deposit.Digest, digest) {
			return stored
		}
	}
	return nil
}

func (t *transaction) listDeposits(owner *studio) []*depositRecord {
	deposits, err := owner.readDeposits(t.batch)
	t.recordError(err)
	return deposits
}

func (t *transaction) writeDeposits(owner *studio, deposits []*depositRecord) {
	if listKey := newKey(depositListPrefix).addName(owner.Studio.Id); len(deposits) == 0 {
		t.batch.Delete(listKey)
		owner.NextDepositSweepMs = 0
	} else {
		t.writeRecord(listKey, &statepb.DepositList{Deposits: deposits})
		owner.NextDepositSweepMs = cmp.Or(owner.NextDepositSweepMs, t.globals.NowMs+hourMs)
	}
	t.markStudioDirty(owner)
}

// deleteDeposits also deletes their keys. The next tick updates the mixes that wait.
func (t *transaction) deleteDeposits(owner *studio, isSelected func(*depositRecord) bool) {
	deposits := t.listDeposits(owner)
	var kept []*depositRecord
	for _, stored := range deposits {
		if !isSelected(stored) {
			kept = append(kept, stored)
			continue
		}
		t.batch.Delete(owner.getDepositKey(stored.Deposit.Digest, depositDeltaPart))
		t.batch.Delete(owner.getDepositKey(stored.Deposit.Digest, depositHeadPart))
		t.deletePrefix(owner.getDepositKey(stored.Deposit.Digest, depositKeyPart))
	}
	if len(kept) < len(deposits) {
		t.writeDeposits(owner, kept)
		resetTimers(owner.liveMixes)
	}
}

func (t *transaction) deletePrefix(prefix key) {
	for _, deleted := range t.readKeys(prefix, prefix.getUpperBound(), math.MaxInt) {
		t.batch.Delete(deleted)
	}
}

func (t *transaction) deleteAllDeposits(owner *studio) {
	t.deleteDeposits(owner, func(*depositRecord) bool { return true })
}

// endDepositAccess follows the end of a studio's key. It deletes the studio's deposits, the keys that are wrapped for it, and its
// published head_key, for which partners would otherwise wrap them again after its next join.
func (t *transaction) endDepositAccess(ended *studio) {
	t.deleteAllDeposits(ended)
	if !ended.isEnrolled() { // Only an enrolled studio has keys.
		return
	}
	for _, owner := range t.studios {
		for _, stored := range t.listDeposits(owner) {
			t.batch.Delete(owner.getDepositKey(stored.Deposit.Digest, depositKeyPart).addName(ended.Studio.Id))
		}
	}
	if t.HasLevel4() {
		t.deleteHeadKey(ended)
		resetTimers(ended.liveMixes)
	}
}

// deleteRestrictedDeposits ends the deposits of each style whose consent is narrower in any respect than in previous, and
// those whose training has started from such a style.
func (t *transaction) deleteRestrictedDeposits(owner *studio, previous *apiv1.Sharing, withdrawnStyles []string) {
	isRestricted := func(style string) bool {
		before, after := previous.FindStyle(style), owner.Studio.Sharing.FindStyle(style)
		return slices.Contains(withdrawnStyles, style) || before.GetIsSharedWithAll() && !after.GetIsSharedWithAll() ||
			after.GetRequiresApproval() && !before.GetRequiresApproval() ||
			slices.ContainsFunc(before.GetStudios(), func(partner string) bool { return !after.IsSharedWith(partner) })
	}
	t.deleteDeposits(owner, func(stored *depositRecord) bool {
		return isRestricted(stored.Deposit.Header.Style) || slices.ContainsFunc(stored.Deposit.Header.ParentStyles, isRestricted)
	})
}

// sweepDeposits keeps a superseded deposit for as long as the weights of the mixes that have used it, so that their requesters can
// train their generators again.
func (t *transaction) sweepDeposits(owner *studio) {
	nowMs, deposits := t.globals.NowMs, t.listDeposits(owner)
	for _, mix := range owner.liveMixes {
		digest := mix.getMemberRecord(slices.Index(mix.studios, owner)).GetDepositDigest()
		if used := findDeposit(deposits, digest); used != nil && !mix.Status.State.IsFinal() {
			used.UsedUntilMs = nowMs + hourMs
		}
	}
	for _, stored := range deposits {
		if number := stored.Deposit.Header.Mix; number != 0 && (t.liveMixes[number] == nil || !t.liveMixes[number].awaitsDeposits()) {
			stored.IsSuperseded = true
		}
	}
	owner.NextDepositSweepMs = min(nowMs+hourMs, owner.LastHeardMs+depositSilenceMs)
	t.writeDeposits(owner, deposits)
	t.deleteDeposits(owner, func(stored *depositRecord) bool {
		return nowMs >= owner.LastHeardMs+depositSilenceMs || t.isDepositExpired(stored)
	})
}

func (m *Machine) isDepositExpired(stored *depositRecord) bool {
	return stored.IsSuperseded && (stored.UsedUntilMs == 0 || m.globals.NowMs >= stored.UsedUntilMs+m.globals.Settings.WeightRetentionMs)
}

// GetDepositLayout returns the layout of a model that can have deposits.
func (m *Machine) GetDepositLayout(name string) (*model.Layout, error) {
	if !m.HasLevel4() {
		return nil, apiv1.NewLevelRefusal()
	}
	layout, err := m.GetLayout(name)
	if err != nil {
		return nil, err
	}
	if _, roundCount := layout.CountAveragedRounds(); roundCount != 1 {
		return nil, apiv1.NewInvalidRequest("model %q has %d averaged rounds, and deposits need a model with 1", name, roundCount)
	}
	return layout, nil
}

// checkDeposit applies every rule for a deposit except those on its contents, which the proposing node has checked.
func (t *transaction) checkDeposit(owner *studio, upload *apiv1.DeltaHeader, sizeBytes uint64, digest []byte) (isStored bool, err error) {
	deposits, header := t.listDeposits(owner), upload.Deposit
	if stored := findDeposit(deposits, digest); stored != nil {
		if !proto.Equal(stored.Deposit.Header, header) {
			return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, "deposit %x is stored with another header", digest)
		}
		return true, nil
	}
	if _, err := t.GetDepositLayout(header.Model); err != nil {
		return false, err
	}
	sharing, mix := owner.Studio.Sharing.FindStyle(header.Style), owner.liveMixes[header.Mix]
	isUnshared := func(style string) bool { return !owner.Studio.Sharing.FindStyle(style).IsShared() }
	switch err := t.checkReportedToken(owner, upload.CommitPoint); {
	case sizeBytes >= apiv1.MaxBudgetBytes:
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET,
			"the deposit has %d bytes, expected fewer than %d", sizeBytes, apiv1.MaxBudgetBytes)
	case header.DeltaBytes == 0 || uint64(header.DeltaBytes) >= sizeBytes:
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA,
			"delta_bytes is %d in a deposit of %d bytes, which needs a delta and a head", header.DeltaBytes, sizeBytes)
	case err != nil:
		return false, err
	case len(header.ParentStyles) > maxParentStyleCount || slices.ContainsFunc(header.ParentStyles, isUnshared):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
			"parent_styles must name at most %d styles, each of which is shared", maxParentStyleCount)
	case header.Mix == 0 && owner.Invitation != nil && t.globals.LastTick.GetUnixMs() < owner.Invitation.ExpiresUnixMs:
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"studio %q has an invitation that replaces its key, so it can have no standing deposit until that is used or expires", owner.Studio.Id)
	case len(deposits) >= maxDepositCount && !slices.ContainsFunc(deposits, (*depositRecord).GetIsSuperseded):
		return false, apiv1.NewInvalidRequest("studio %q has %d deposits, which is the limit", owner.Studio.Id, len(deposits))
	case header.Mix == 0 && (sharing.GetRequiresApproval() || !sharing.GetIsSharedWithAll() && len(sharing.GetStudios()) == 0):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
			"style %.80q is private or requires approval, so it can have no standing deposit", header.Style)
	case header.Mix != 0 && (mix == nil || !mix.acceptsDeposit(slices.Index(mix.studios, owner), header)):
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"mix %d awaits no deposit of style %.80q and model %q of studio %q", header.Mix, header.Style, header.Model, owner.Studio.Id)
	}
	return false, nil
}

func (t *transaction) storeDeposit(owner *studio, upload *statepb.Upload, norm uint64) error {
	if isStored, err := t.checkDeposit(owner, upload.Header, uint64(len(upload.Payload)), upload.Digest); isStored || err != nil {
		return err
	}
	header, payload, deposits := upload.Header.Deposit, bytes.Clone(upload.Payload), t.listDeposits(owner)
	if t.readSweepCursor() != nil { // An ended deposit with the same digest may still have its keys.
		t.deletePrefix(owner.getDepositKey(upload.Digest, depositKeyPart))
	}
	t.batch.Set(owner.getDepositKey(upload.Digest, depositDeltaPart), payload[:header.DeltaBytes])
	t.batch.Set(owner.getDepositKey(upload.Digest, depositHeadPart), payload[header.DeltaBytes:])
	// The oldest deposit stays usable until a newer one has all its keys. Those in between never got theirs.
	for index, earlier := range listUsableDeposits(deposits, header) {
		earlier.IsSuperseded = index > 0
	}
	var evicted []byte
	if len(deposits) >= maxDepositCount {
		evicted = deposits[slices.IndexFunc(deposits, (*depositRecord).GetIsSuperseded)].Deposit.Digest
	}
	t.writeDeposits(owner, append(deposits, &depositRecord{Norm: norm, Deposit: &apiv1.Deposit{
		Header: header, Digest: upload.Digest, SizeBytes: uint32(len(payload)), UnixMs: t.globals.LastTick.GetUnixMs(),
		StyleRevision: upload.Header.StyleRevision, AncestryDigest: upload.Header.AncestryDigest,
	}}))
	t.deleteDeposits(owner, func(stored *depositRecord) bool {
		return t.isDepositExpired(stored) || bytes.Equal(stored.Deposit.Digest, evicted)
	})
	owner.Studio.AcceptedDeltaBytes += uint64(len(payload))
	t.recordProgress(owner)
	t.advanceDepositMixes(owner)
	return nil
}

// listUsableDeposits returns those of deposits that are not superseded, and have the model, the style and the mix of header.
func listUsableDeposits(deposits []*depositRecord, header *apiv1.DepositHeader) []*depositRecord {
	return slices.DeleteFunc(slices.Clone(deposits), func(stored *depositRecord) bool {
		other := stored.Deposit.Header
		return stored.IsSuperseded || other.Model != header.Model || other.Style != header.Style || other.Mix != header.Mix
	})
}

func newEndedDepositRefusal(owner *studio) error {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED, "the deposit of studio %q was withdrawn or has expired",
		owner.Studio.Id)
}

func (t *transaction) addDepositKeys(owner *studio, request *apiv1.AddDepositKeysRequest) error {
	if err := t.checkReportedToken(owner, request.CommitPoint); err != nil {
		return err
	}
	deposits := t.listDeposits(owner)
	stored := findDeposit(deposits, request.Digest)
	if stored == nil {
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
			t.writeRecord(owner.getDepositKey(request.Digest, depositKeyPart).addName(added.Requester), added)
		}
	}
	if request.IsLast {
		for _, earlier := range listUsableDeposits(deposits[:slices.Index(deposits, stored)], header) {
			earlier.IsSuperseded = true
		}
		t.writeDeposits(owner, deposits)
		t.deleteDeposits(owner, t.isDepositExpired)
	}
	t.advanceDepositMixes(owner)
	return nil
}

// ListDeposits returns the value of ListDepositsResponse.deposits.
func (m *Machine) ListDeposits(store kv.Reader, studioID string) (listed []*apiv1.Deposit, err error) {
	owner, err := m.findEnrolledStudio(studioID)
	if err != nil {
		return nil, err
	}
	deposits, err := owner.readDeposits(store)
	for _, stored := range slices.DeleteFunc(deposits, (*depositRecord).GetIsSuperseded) {
		keys, err := readRecords[apiv1.DepositKey](store, owner.getDepositKey(stored.Deposit.Digest, depositKeyPart))
		if err != nil {
			return nil, err
		}
		for _, listedKey := range keys {
			listedKey.WrappedKey = nil
		}
		stored.Deposit.Keys, listed = keys, append(listed, stored.Deposit)
	}
	return listed, err
}

// SummarizeRequester returns a text that changes with what DescribeRequesters says of a studio, and with each join, which deletes the
// keys that were wrapped for it.
func (m *Machine) SummarizeRequester(store kv.Reader, studioID string) (string, error) {
	profile, err := readRecord[apiv1.StudioProfile](store, newKey(profilePrefix).addName(studioID))
	summary := fmt.Appendf(nil, "%x %x", m.GetStudio(studioID).GetKeyFingerprint(), profile.GetHeadKey())
	for _, style := range profile.GetStyles() {
		summary = fmt.Append(summary, " ", style.ImageSize)
	}
	return string(summary), err
}

// DescribeRequesters sets the head_keys and the image_sizes of response.
func (m *Machine) DescribeRequesters(store kv.Reader, studioID string, response *apiv1.ListDepositsResponse) error {
	owner, err := m.findEnrolledStudio(studioID)
	if err != nil {
		return err
	}
	var requesters []string
	isSharedWithAll := false
	for _, named := range append([]*apiv1.StyleSharing{{Sharing: owner.Studio.Sharing}}, owner.Studio.Sharing.GetStyles()...) {
		isSharedWithAll, requesters = isSharedWithAll || named.Sharing.GetIsSharedWithAll(), append(requesters, named.Sharing.GetStudios()...)
	}
	if isSharedWithAll {
		requesters = slices.Collect(maps.Keys(m.studios))
	}
	response.HeadKeys = map[string][]byte{}
	for _, requester := range requesters {
		if requester == studioID || !m.studios[requester].isEnrolled() || response.HeadKeys[requester] != nil {
			continue
		}
		profile, err := readRecord[apiv1.StudioProfile](store, newKey(profilePrefix).addName(requester))
		if err != nil {
			return err
		} else if len(profile.GetHeadKey()) > 0 {
			response.HeadKeys[requester] = profile.HeadKey
		}
		for _, style := range profile.GetStyles() {
			response.ImageSizes = append(response.ImageSizes, style.ImageSize)
		}
	}
	slices.Sort(response.ImageSizes)
	response.ImageSizes = slices.Compact(response.ImageSizes)
	return nil
}
