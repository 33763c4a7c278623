package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

const (
	// OfflineUseNotice tells an owner what offline use means.
	OfflineUseNotice = "Partners can then use the style while your agent is off. Only the coordinator enforces your list and your " +
		"vetoes at those times, and a withdrawal takes effect only once the coordinator has confirmed it."
	// OfflineUseQuestion is for the owner of an upgraded home.
	OfflineUseQuestion = "May the agent leave a sealed deposit of each shared style at the coordinator? " + OfflineUseNotice +
		" Answer with `sketchmix studio policy --offline-use=true` or `=false`, or in the page. Until then, their mixes wait for your agent."
)

// UpgradedJoinName is the baseline_name that marks a home which has joined with a release without deposits.
const UpgradedJoinName = "joined without deposits"

// offlineUse accumulates the records with a policypb.OfflineUseDecision.
type offlineUse struct {
	// byStyle overrides forUnknownStyles, which overrides forAllStyles. So a decision on all styles ends no restriction of a single one.
	byStyle          map[string]*policypb.Record
	forUnknownStyles []*policypb.Record
	forAllStyles     *policypb.Record
	// isUpgraded is set if the home has a consent from a release without deposits.
	isUpgraded bool
}

func forbidsOfflineUse(record *policypb.Record) bool {
	return record.GetOfflineUse() != nil && !record.GetOfflineUse().GetIsAllowed()
}

func (o *offlineUse) applyRecord(record *policypb.Record) {
	o.isUpgraded = o.isUpgraded || record.GetBaselineName() == UpgradedJoinName ||
		(record.GetKind() == policypb.Kind_KIND_BASELINE && len(record.GetSharing()) > 0)
	for _, stated := range record.GetSharing() {
		if style := stated.GetStyle(); endsStyle(record, style) && !forbidsOfflineUse(o.byStyle[style]) {
			delete(o.byStyle, style)
		}
	}
	decision := cmp.Or(record.GetOfflineUse(), record.GetOfflineUseWithExceptions())
	switch {
	case decision == nil || (decision.GetIsAllowed() && record.GetKind() != policypb.Kind_KIND_WIDENING):
		return
	case decision.Style != nil:
		if o.byStyle == nil {
			o.byStyle = map[string]*policypb.Record{}
		}
		o.byStyle[decision.GetStyle()] = record
		return
	case decision.GetReplacesUnknownStyles():
		o.forUnknownStyles = append(o.forUnknownStyles, record)
	case decision.GetKeepsRestrictions():
		o.forAllStyles = record
	default:
		o.forAllStyles, o.byStyle, o.forUnknownStyles = record, nil, nil
	}
	maps.DeleteFunc(o.byStyle, func(style string, single *policypb.Record) bool {
		isOverridden := !decision.GetIsAllowed() || len(o.forUnknownStyles) == 0
		return isOverridden && !forbidsOfflineUse(single) && !slices.Contains(decision.GetExemptStyles(), style)
	})
}

// endsStyle reports whether record, which states the consent for name, removes that style or replaces it by another.
func endsStyle(record *policypb.Record, name string) bool {
	return slices.ContainsFunc(record.GetMembership().GetStyles(), func(style *membershippb.Style) bool {
		return style.GetName() == name && (style.GetIsEnded() || style.GetGeneration() > 0)
	})
}

// findRecord returns the record that decides the offline use of style, or nil.
func (o *offlineUse) findRecord(style string) *policypb.Record {
	if record := o.byStyle[style]; record != nil {
		return record
	}
	for _, record := range o.forUnknownStyles {
		if !slices.Contains(record.GetOfflineUse().GetExemptStyles(), style) {
			return record
		}
	}
	return o.forAllStyles
}

// GetOfflineUse returns whether the owner lets partners use a style while the agent is off.
func (p *Policy) GetOfflineUse(style string) apiv1.OfflineUse {
	switch record := p.offlineUse.findRecord(style); {
	case record == nil && p.offlineUse.isUpgraded:
		return apiv1.OfflineUse_OFFLINE_USE_UNSPECIFIED
	case forbidsOfflineUse(record):
		return apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN
	}
	return apiv1.OfflineUse_OFFLINE_USE_ALLOWED
}

// GetConsent returns the restrictions of a style.
func (p *Policy) GetConsent(style string) membership.Consent {
	p.indexOnce.Do(func() { p.sharingByStyle = p.Sharing.IndexStyles() })
	return membership.Consent{Sharing: p.sharingByStyle[style], ForbidsOfflineUse: p.GetOfflineUse(style) == apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN}
}

// GetDefaultOfflineUse returns the value of StudioPolicy.allows_offline_use.
func (p *Policy) GetDefaultOfflineUse() *bool {
	if record := p.offlineUse.forAllStyles; record != nil || !p.offlineUse.isUpgraded {
		return new(!forbidsOfflineUse(record))
	}
	return nil
}

// IsOfflineUseUndecided reports whether only the owner's answer keeps a style from having a standing deposit.
func (p *Policy) IsOfflineUseUndecided() bool {
	return p.Point.GetToken() != 0 && slices.ContainsFunc(ListStyleNames(p.Sharing), func(style string) bool {
		return p.GetOfflineUse(style) == apiv1.OfflineUse_OFFLINE_USE_UNSPECIFIED && !IsPrivate(p.Sharing, style) &&
			!p.Sharing.FindStyle(style).GetRequiresApproval()
	})
}

// CheckStandingDeposit returns an ErrForbidden unless the home may leave what it has learned from sources at the coordinator, for any
// permitted requester of style. A stale home may not, because the decision that it lacks may forbid that.
func (p *Policy) CheckStandingDeposit(style string, sources []*apiv1.PairSource) error {
	switch {
	case IsPrivate(p.Sharing, style):
		return fmt.Errorf("%w: %s is private", ErrForbidden, DescribeStyle(style))
	case p.Sharing.FindStyle(style).GetRequiresApproval():
		return fmt.Errorf("%w: %s requires approval", ErrForbidden, DescribeStyle(style))
	case !p.IsCurrent():
		return fmt.Errorf("%w: %w", ErrForbidden, ErrStale)
	}
	for _, source := range append([]*apiv1.PairSource{{Style: style}}, sources...) {
		if p.GetOfflineUse(source.GetStyle()) != apiv1.OfflineUse_OFFLINE_USE_ALLOWED {
			return fmt.Errorf("%w: offline use of %s is off", ErrForbidden, DescribeStyle(source.GetStyle()))
		}
	}
	return nil
}

// BuildOfflineUse returns the record of a decision on style, or on all styles if that is nil.
func (p *Policy) BuildOfflineUse(style *string, isAllowed bool) *policypb.Record {
	subject, styles := "all styles", ListStyleNames(p.Sharing)
	if style != nil {
		subject, styles = DescribeStyle(*style), []string{*style}
	}
	record := &policypb.Record{OfflineUse: &policypb.OfflineUseDecision{Style: style, IsAllowed: isAllowed, KeepsRestrictions: style == nil}}
	if record.Summary = "allowed the use of " + subject + " while the agent is off"; !isAllowed {
		record.Summary, record.WithdrawnStyles = "forbade the use of "+subject+" while the agent is off", styles
	} else if style == nil && slices.ContainsFunc(slices.AppendSeq(slices.Clone(p.offlineUse.forUnknownStyles), maps.Values(p.offlineUse.byStyle)), forbidsOfflineUse) {
		record.OfflineUse, record.OfflineUseWithExceptions = nil, record.GetOfflineUse()
		record.Summary += ", except for those with a restriction of their own"
	}
	return record
}

// ListOnlineOnlyStyles returns the styles of the home's or the coordinator's consent whose offline use is forbidden.
func (p *Policy) ListOnlineOnlyStyles() []string {
	styles := slices.Concat(ListStyleNames(p.Sharing), ListStyleNames(p.Point.GetSharing()))
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(styles))), func(style string) bool {
		return p.GetOfflineUse(style) != apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN
	})
}
