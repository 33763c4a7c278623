package apiv1

import (
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// StyleReference is any message that names a style of a studio.
type StyleReference interface {
	GetStudio() string
	GetStyle() string
}

// FormatLabel returns STUDIO for a default style, and otherwise STUDIO/NAME.
func FormatLabel(reference StyleReference) string {
	return (&MemberStyle{Studio: reference.GetStudio(), Style: reference.GetStyle()}).GetLabel()
}

// MatchName returns the element of names that a person means by typed: an equal one, or else the only one that differs just
// in case or in the Unicode form of its accents, as the directory names of macOS do. If there is none, it returns typed.
func MatchName(names []string, typed string) (name string, isFound bool) {
	if slices.Contains(names, typed) {
		return typed, true
	}
	matches := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !strings.EqualFold(norm.NFC.String(name), norm.NFC.String(typed))
	})
	if len(matches) != 1 {
		return typed, false
	}
	return matches[0], true
}
