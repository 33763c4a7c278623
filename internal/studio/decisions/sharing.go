package decisions

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// enrollmentTable has the fingerprint of each studio key whose consent the log holds.
var enrollmentTable = records.NewTable[bool]("enrollments")

// MarkEnrollmentImported keeps ImportEnrollment from adding a record for the key.
func MarkEnrollmentImported(batch *records.Batch, keyFingerprint []byte) {
	enrollmentTable.Put(batch, fmt.Sprintf("%x", keyFingerprint), true)
}

// HasEnrollment reports whether tables have the log of the join with keyFingerprint. A standby's lack it before its first copy.
func HasEnrollment(tables *records.Store, keyFingerprint []byte) (bool, error) {
	_, isImported, err := enrollmentTable.Get(tables, fmt.Sprintf("%x", keyFingerprint))
	return isImported, err
}

// ImportEnrollment records, once for each key, the consent with which the studio has joined. All copies of a home derive the
// record's ID and order alike, so a copy that starts later cannot place the join after a withdrawal.
func (l *Log) ImportEnrollment(keyFingerprint []byte, enrolled *apiv1.Sharing, joinTime time.Time) error {
	if isImported, err := HasEnrollment(l.config.Store, keyFingerprint); isImported || err != nil {
		return err
	}
	join := policy.BuildJoin(enrolled)
	join.Id, join.UnixMs = max(1, binary.BigEndian.Uint64(keyFingerprint)), joinTime.UnixMilli()
	join.Author, join.Summary = "owner", "joined, and "+describeSharing("", join.GetSharing()[0].GetSharing())
	l.writeMutex.Lock()
	join.Order = max(l.lastOrder+1, uint64(max(0, joinTime.UnixMicro())))
	l.writeMutex.Unlock()
	err := l.config.Store.Update(func(batch *records.Batch) error {
		PutRecord(batch, join)
		MarkEnrollmentImported(batch, keyFingerprint)
		return nil
	})
	if err != nil {
		return err
	}
	return l.loadRecords()
}

func describeSharing(style string, stated *apiv1.Sharing) string {
	return fmt.Sprintf("set the sharing of %s to %s", policy.DescribeStyle(style), enrollment.DescribeSharing(stated))
}

// SharingCommand is the owner's statement of one style's consent.
type SharingCommand struct {
	Author, Style string
	// Sharing keeps the present terms if it has none. Empty ones remove them.
	Sharing *apiv1.Sharing
	// BaseTag, if set, is the policy.ComputeTag or the ComputeStatementTag of the consent that the owner has seen.
	BaseTag string
	// BaseAllowsOfflineUse, if set, is whether the owner has seen the style's offline use as allowed.
	BaseAllowsOfflineUse *bool
	// MayConfirm lets the command confirm the style in a stale home.
	MayConfirm bool
	// OnlyRestricts ignores whatever Sharing allows beyond the present consent.
	OnlyRestricts bool
}

// Resolve returns the style's consent after the command, given the studio's present one.
func (c SharingCommand) Resolve(sharing *apiv1.Sharing) *apiv1.Sharing {
	stated := policy.ExtractStyle(c.Sharing, "")
	if c.Sharing.GetTerms() == nil {
		stated.Terms = policy.ExtractStyle(sharing, c.Style).GetTerms()
	}
	return stated
}

// CheckBase fails if the consent has changed since the owner saw it.
func (c SharingCommand) CheckBase(current *policy.Policy) error {
	allowsOfflineUse := current.GetOfflineUse(c.Style) == apiv1.OfflineUse_OFFLINE_USE_ALLOWED
	if !slices.Contains([]string{"", policy.ComputeTag(current.Sharing, c.Style), current.ComputeStatementTag(c.Style)}, c.BaseTag) ||
		(c.BaseAllowsOfflineUse != nil && *c.BaseAllowsOfflineUse != allowsOfflineUse) {
		return apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_CHANGED,
			"someone has changed this style's sharing meanwhile, so nothing was saved")
	}
	return nil
}

// SetSharing replaces the consent of a style. It first restricts the consent to the stated one, even if that seems redundant, because
// a widening may be committed without the home's knowledge.
func (l *Log) SetSharing(ctx context.Context, command SharingCommand) error {
	author, style, stated := command.Author, command.Style, command.Resolve(l.GetPolicy().Sharing)
	previous := policy.ExtractStyle(l.GetPolicy().Sharing, style)
	if point := l.GetPolicy().Point; point != nil && point.GetToken() == 0 && stated.GetTerms().IsStricterThan(previous.GetTerms()) {
		command.Sharing, command.MayConfirm = apiv1.IntersectSharing(previous, stated), false
		command.Sharing.Terms = nil
		return cmp.Or(l.SetSharing(ctx, command), error(apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED,
			"terms need the upgrade of every coordinator node, so neither they nor a wider list were saved; any narrower list is in force")))
	}
	restriction := &policypb.Record{Author: author, Sharing: []*apiv1.StyleSharing{{Style: style, Sharing: policy.ExtractStyle(command.Sharing, "")}}}
	if policy.AllowsMore(stated, previous) {
		restriction.Summary = describeSharing(style, apiv1.IntersectSharing(previous, stated))
	} else if slices.Contains(l.GetPolicy().ListMissedWidenings(), style) {
		restriction.Summary = describeSharing(style, apiv1.IntersectSharing(policy.ExtractStyle(l.GetPolicy().Point.GetSharing(), style), stated))
	} else if !l.GetPolicy().IsSynchronized && !policy.AllowsMore(previous, stated) { // It may narrow a widening that the home lacks.
		restriction.Summary = describeSharing(style, stated)
	}
	if restriction.GetSummary() != "" && policy.AllowsMore(previous, stated) {
		restriction.Summary += ", as the first step of a change to " + enrollment.DescribeSharing(stated)
	}
	overflowErr := l.GetPolicy().FitRestriction(restriction)
	if err := l.RestrictWith(restriction, func(*records.Batch) error { return command.CheckBase(l.GetPolicy()) }); err != nil ||
		overflowErr != nil || command.OnlyRestricts {
		return cmp.Or(err, overflowErr)
	}
	build := func(current *policy.Policy) *policypb.Record {
		stated := command.Resolve(current.Sharing) // The coordinator may have terms that the home had missed.
		sharing := []*apiv1.StyleSharing{{Style: style, Sharing: stated}}
		widening := &policypb.Record{Author: author, Sharing: sharing, Summary: describeSharing(style, stated)}
		if current.MayRepeatGeneration(style) {
			widening.MinGeneration = uint32(max(0, time.Now().Unix()))
		} else if current.LacksRecords() { // The commit point has the generation only while the style is shared.
			widening.MinGeneration = current.GetGeneration(style)
		}
		if command.MayConfirm {
			widening.Confirmation = current.BuildConfirmation(style, previous, stated)
		}
		if policy.AllowsMore(policy.ExtractStyle(current.Sharing, style), stated) && policy.AllowsMore(previous, stated) {
			return widening
		} else if widening.GetConfirmation() == nil {
			return nil
		}
		widening.Sharing, widening.Summary = nil, "confirmed the pairs of "+policy.DescribeStyle(style)
		return widening
	}
	return l.widenIfNeeded(ctx, build)
}

// SetForbidsPrivateRequests changes whether designers may mix a style with studios that it is not shared with.
func (l *Log) SetForbidsPrivateRequests(ctx context.Context, author string, isForbidden bool) error {
	record := &policypb.Record{Author: author, ForbidsPrivateRequests: &isForbidden, Summary: "allowed requests with unshared styles"}
	if isForbidden {
		record.Summary = "forbade requests with unshared styles"
		return l.Restrict(record)
	}
	return l.widenIfNeeded(ctx, func(current *policy.Policy) *policypb.Record {
		if !current.Sharing.GetForbidsPrivateRequests() {
			return nil
		}
		return record
	})
}

// widenIfNeeded needs no coordinator if build returns nil for the present policy.
func (l *Log) widenIfNeeded(ctx context.Context, build func(*policy.Policy) *policypb.Record) error {
	if build(l.GetPolicy()) == nil {
		return nil
	}
	err := l.Widen(ctx, func(current *policy.Policy) (*policypb.Record, error) { return build(current), nil })
	if refusal := apiv1.FindRefusal(err); refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST && !errors.Is(err, policy.ErrOffline) {
		return apiv1.NewInvalidRequest("any restriction is saved, but the wider consent is refused: %s", refusal.GetMessage())
	} else if err != nil && !errors.Is(err, ErrLateWidening) {
		return fmt.Errorf("any restriction is saved, but the wider consent is not confirmed; repeat the change when the "+
			"agent is connected: %w", err)
	}
	return err
}
