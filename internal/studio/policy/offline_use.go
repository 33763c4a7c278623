package policy

import (
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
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

// offlineUse accumulates the policypb.OfflineUseDecision values.
type offlineUse struct {
	// byStyle overrides forAllStyles, which is nil before the first such decision. That ends no restriction of a single style.
	byStyle      map[string]*policypb.OfflineUseDecision
	forAllStyles *policypb.OfflineUseDecision
	// isUpgraded is set if the home has a consent from a release without deposits.
	isUpgraded bool
}

func (o *offlineUse) applyRecord(record *policypb.Record) {
	o.isUpgraded = o.isUpgraded || (record.GetKind() == policypb.Kind_KIND_BASELINE && len(record.GetSharing()) > 0)
	switch decision := record.GetOfflineUse(); {
	case decision == nil || (decision.GetIsAllowed() && record.GetKind() != policypb.Kind_KIND_WIDENING):
	case decision.Style == nil:
		o.forAllStyles = decision
		maps.DeleteFunc(o.byStyle, func(_ string, single *policypb.OfflineUseDecision) bool { return single.GetIsAllowed() })
	case o.byStyle == nil:
		o.byStyle = map[string]*policypb.OfflineUseDecision{decision.GetStyle(): decision}
	default:
		o.byStyle[decision.GetStyle()] = decision
	}
}

// GetOfflineUse returns whether the owner lets partners use a style while the agent is off.
func (p *Policy) GetOfflineUse(style string) apiv1.OfflineUse {
	decision, exists := p.offlineUse.byStyle[style]
	if !exists {
		decision = p.offlineUse.forAllStyles
	}
	switch {
	case decision == nil && p.offlineUse.isUpgraded:
		return apiv1.OfflineUse_OFFLINE_USE_UNSPECIFIED
	case decision == nil || decision.GetIsAllowed():
		return apiv1.OfflineUse_OFFLINE_USE_ALLOWED
	}
	return apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN
}

// GetConsent returns the restrictions of a style.
func (p *Policy) GetConsent(style string) membership.Consent {
	return membership.Consent{Sharing: p.Sharing.FindStyle(style), ForbidsOfflineUse: p.GetOfflineUse(style) == apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN}
}

// GetDefaultOfflineUse returns the value of StudioPolicy.allows_offline_use.
func (p *Policy) GetDefaultOfflineUse() *bool {
	if decision := p.offlineUse.forAllStyles; decision != nil || !p.offlineUse.isUpgraded {
		return new(decision == nil || decision.GetIsAllowed())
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
		subject, styles = DescribeStyle(*style), slices.DeleteFunc(styles, func(other string) bool { return other != *style })
	}
	record := &policypb.Record{OfflineUse: &policypb.OfflineUseDecision{Style: style, IsAllowed: isAllowed}}
	if record.Summary = "allowed the use of " + subject + " while the agent is off"; !isAllowed {
		record.Summary, record.WithdrawnStyles = "forbade the use of "+subject+" while the agent is off", styles
	}
	return record
}

// ListOnlineOnlyStyles returns those of ListStyleNames whose offline use is forbidden.
func (p *Policy) ListOnlineOnlyStyles() []string {
	return slices.DeleteFunc(ListStyleNames(p.Sharing), func(style string) bool {
		return p.GetOfflineUse(style) != apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN
	})
}

// listMissedOfflineRestrictions repeats the restrictions that a stale home may lack, so that they outlast the owner's confirmation.
func (p *Policy) listMissedOfflineRestrictions() (restrictions []*policypb.Record) {
	for _, style := range p.Point.GetLog().GetDigests().GetOnlineOnlyStyles() {
		if !p.IsCurrent() && p.GetOfflineUse(style) != apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN {
			restrictions = append(restrictions, p.BuildOfflineUse(&style, false))
		}
	}
	return restrictions
}
