package dataset

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// caseFolding is stateless, so concurrent use is safe.
var caseFolding = cases.Fold()

// FoldName returns the form in which names and paths are compared, which is independent of their case and Unicode normalization.
func FoldName(name string) string {
	if !strings.ContainsFunc(name, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(name)
	}
	return norm.NFD.String(caseFolding.String(norm.NFD.String(name)))
}
