package policy

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// ExtractStyle returns a copy of the consent for one style, without the fields that concern the whole studio.
func ExtractStyle(sharing *apiv1.Sharing, style string) *apiv1.Sharing {
	found := sharing.FindStyle(style)
	extracted := &apiv1.Sharing{
		IsSharedWithAll: found.GetIsSharedWithAll(), RequiresApproval: found.GetRequiresApproval(),
		Terms: apiv1.CombineTerms(found.GetTerms(), nil),
	}
	if !extracted.GetIsSharedWithAll() {
		extracted.Studios = slices.Compact(slices.Sorted(slices.Values(found.GetStudios())))
	}
	return extracted
}

// IsPrivate reports whether a style is shared with no studio.
func IsPrivate(sharing *apiv1.Sharing, style string) bool {
	found := sharing.FindStyle(style)
	return !found.GetIsSharedWithAll() && len(found.GetStudios()) == 0
}

// IsNarrowed reports whether previous allows something for style that next does not.
func IsNarrowed(previous, next *apiv1.Sharing, style string) bool {
	return isWiderConsent(ExtractStyle(previous, style), ExtractStyle(next, style))
}

// isWiderConsent compares two results of ExtractStyle.
func isWiderConsent(own, other *apiv1.Sharing) bool {
	return !IsPrivate(own, "") && !proto.Equal(own, apiv1.IntersectSharing(own, other))
}

// ReplaceStyle makes replacement the consent for one style of sharing.
func ReplaceStyle(sharing *apiv1.Sharing, style string, replacement *apiv1.Sharing) {
	replacement = ExtractStyle(replacement, "")
	if style == "" {
		sharing.IsSharedWithAll, sharing.Studios = replacement.GetIsSharedWithAll(), replacement.GetStudios()
		sharing.RequiresApproval, sharing.Terms = replacement.GetRequiresApproval(), replacement.GetTerms()
		return
	}
	sharing.Styles = slices.DeleteFunc(sharing.Styles, func(named *apiv1.StyleSharing) bool { return named.GetStyle() == style })
	if !IsPrivate(replacement, "") || replacement.HasSafeguards() {
		sharing.Styles = append(sharing.Styles, &apiv1.StyleSharing{Style: style, Sharing: replacement})
	}
	slices.SortFunc(sharing.Styles, func(first, second *apiv1.StyleSharing) int {
		return strings.Compare(first.GetStyle(), second.GetStyle())
	})
}

// ListStyleNames returns the default style and every style that sharing mentions.
func ListStyleNames(sharing *apiv1.Sharing) []string {
	names := []string{""}
	for _, named := range sharing.GetStyles() {
		names = append(names, named.GetStyle())
	}
	return names
}

// MatchStyleName is apiv1.MatchName for the styles of the consent, and then for those of the commit point or any record. The consent
// omits a private style, whose withdrawal may still be unconfirmed.
func (p *Policy) MatchStyleName(typed string) (name string, isFound bool) {
	names := ListStyleNames(p.Sharing)
	if name, isFound = apiv1.MatchName(names, typed); isFound {
		return name, true
	}
	names = append(names, ListStyleNames(p.Point.GetSharing())...)
	for _, record := range p.Records {
		for _, stated := range record.GetSharing() {
			names = append(names, stated.GetStyle())
		}
	}
	return apiv1.MatchName(slices.Compact(slices.Sorted(slices.Values(names))), typed)
}

// ComputeTag returns a short text that changes whenever the consent for style does.
func ComputeTag(sharing *apiv1.Sharing, style string) string {
	extracted := ExtractStyle(sharing, style)
	hash := sha256.Sum256(fmt.Append(nil, extracted.GetIsSharedWithAll(), extracted.GetRequiresApproval(), extracted.GetStudios(),
		extracted.GetTerms().Describe()))
	return hex.EncodeToString(hash[:8])
}

// ComputeStatementTag extends ComputeTag by the style's last statement that took full effect, so repeating the present consent changes it too.
func (p *Policy) ComputeStatementTag(style string) string {
	return fmt.Sprintf("%s-%x", ComputeTag(p.Sharing, style), p.findStatementID(style))
}

func (p *Policy) findStatementID(style string) uint64 {
	for _, next := range slices.Backward(p.consents) {
		for _, stated := range next.record.GetSharing() {
			if stated.GetStyle() == style && !AllowsMore(ExtractStyle(next.sharing, style), stated.GetSharing()) {
				return next.record.GetId()
			}
		}
	}
	return 0
}

// AllowsMore reports whether next, a consent for one style, has a studio that previous lacks, or relaxes a safeguard.
func AllowsMore(previous, next *apiv1.Sharing) bool {
	return !isEqualSharing(next, apiv1.IntersectSharing(previous, next))
}

func isEqualSharing(first, second *apiv1.Sharing) bool {
	return proto.Equal(apiv1.IntersectSharing(first, first), apiv1.IntersectSharing(second, second))
}

// ListStyleSharing returns the consent of each of styles, as a record holds it. With a nil sharing, a restriction makes them
// private and keeps their safeguards.
func ListStyleSharing(sharing *apiv1.Sharing, styles ...string) (listed []*apiv1.StyleSharing) {
	for _, style := range styles {
		listed = append(listed, &apiv1.StyleSharing{Style: style, Sharing: ExtractStyle(sharing, style)})
	}
	return listed
}

func statesConsent(record *policypb.Record) bool {
	return len(record.GetSharing()) > 0 || record.ForbidsPrivateRequests != nil || record.GetWithdrawsOtherStyles()
}

// ApplySharing returns the consent after record. It does not modify sharing, with which the result shares the unchanged styles.
func ApplySharing(sharing *apiv1.Sharing, record *policypb.Record) *apiv1.Sharing {
	if !statesConsent(record) {
		return sharing
	}
	next, isRestriction := ExtractStyle(sharing, ""), record.GetKind() == policypb.Kind_KIND_RESTRICTION
	next.Styles, next.ForbidsPrivateRequests = slices.Clone(sharing.GetStyles()), sharing.GetForbidsPrivateRequests()
	for _, style := range ListStyleNames(sharing) {
		isStated := func(stated *apiv1.StyleSharing) bool { return stated.GetStyle() == style }
		if record.GetWithdrawsOtherStyles() && !slices.ContainsFunc(record.GetSharing(), isStated) {
			ReplaceStyle(next, style, apiv1.IntersectSharing(ExtractStyle(sharing, style), nil))
		}
	}
	for _, stated := range record.GetSharing() {
		replacement := stated.GetSharing()
		if isRestriction {
			replacement = apiv1.IntersectSharing(ExtractStyle(next, stated.GetStyle()), replacement)
		}
		ReplaceStyle(next, stated.GetStyle(), replacement)
	}
	if record.ForbidsPrivateRequests != nil {
		next.ForbidsPrivateRequests = record.GetForbidsPrivateRequests() || (isRestriction && sharing.GetForbidsPrivateRequests())
	}
	return next
}

// applyRepeatedJoin keeps the home's consent, except for the default style's list, which the owner has stated in the join.
func applyRepeatedJoin(sharing *apiv1.Sharing, join *policypb.Record) *apiv1.Sharing {
	next, stated := proto.CloneOf(sharing), join.GetSharing()[0].GetSharing()
	ReplaceStyle(next, "", stated)
	next.RequiresApproval, next.Terms = stated.GetRequiresApproval() || sharing.GetRequiresApproval(), sharing.GetTerms()
	return next
}
