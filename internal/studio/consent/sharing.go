package consent

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ExtractStyle returns a copy of the consent for one style, without the fields that concern the whole studio.
func ExtractStyle(sharing *apiv1.Sharing, style string) *apiv1.Sharing {
	found := sharing.FindStyle(style)
	extracted := &apiv1.Sharing{IsSharedWithAll: found.GetIsSharedWithAll(), RequiresApproval: found.GetRequiresApproval()}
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

// IsWider reports whether the consent for style allows something that the consent for other does not.
func IsWider(sharing *apiv1.Sharing, style, other string) bool {
	return isWiderConsent(ExtractStyle(sharing, style), ExtractStyle(sharing, other))
}

// IsNarrowed reports whether previous allows something for style that next does not.
func IsNarrowed(previous, next *apiv1.Sharing, style string) bool {
	return isWiderConsent(ExtractStyle(previous, style), ExtractStyle(next, style))
}

// isWiderConsent compares two results of ExtractStyle.
func isWiderConsent(own, other *apiv1.Sharing) bool {
	return !IsPrivate(own, "") && !proto.Equal(own, intersectSharing(own, other))
}

// ReplaceStyle makes replacement the consent for one style of sharing.
func ReplaceStyle(sharing *apiv1.Sharing, style string, replacement *apiv1.Sharing) {
	replacement = ExtractStyle(replacement, "")
	if style == "" {
		sharing.IsSharedWithAll, sharing.Studios = replacement.GetIsSharedWithAll(), replacement.GetStudios()
		sharing.RequiresApproval = replacement.GetRequiresApproval()
		return
	}
	sharing.Styles = slices.DeleteFunc(sharing.Styles, func(named *apiv1.StyleSharing) bool { return named.GetStyle() == style })
	if !IsPrivate(replacement, "") || replacement.GetRequiresApproval() {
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

// WithdrawStyle shares a style with no studio. Its approval setting stays, for when it is shared again.
func WithdrawStyle(sharing *apiv1.Sharing, style string) {
	ReplaceStyle(sharing, style, &apiv1.Sharing{RequiresApproval: sharing.FindStyle(style).GetRequiresApproval()})
}

// ComputeTag returns a short text that changes whenever the consent for style does.
func ComputeTag(sharing *apiv1.Sharing, style string) string {
	extracted := ExtractStyle(sharing, style)
	hash := sha256.Sum256(fmt.Append(nil, extracted.GetIsSharedWithAll(), extracted.GetRequiresApproval(), extracted.GetStudios()))
	return hex.EncodeToString(hash[:8])
}

func intersectSharing(first, second *apiv1.Sharing) *apiv1.Sharing {
	return apiv1.IntersectSharing(first, second)
}
