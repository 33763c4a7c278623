package apiv1

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Search matches the texts that contain StudioPage.search, whatever their case and accents.
type Search struct{ folded string }

// NewSearch returns a search that matches everything if text is blank.
func NewSearch(text string) Search { return Search{foldText(strings.TrimSpace(text))} }

func foldText(text string) string {
	return strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII && unicode.Is(unicode.Mn, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKD.String(text))
}

// MatchesText reports whether text contains the search.
func (s Search) MatchesText(text string) bool {
	return s.folded == "" || strings.Contains(foldText(text), s.folded)
}

// MatchesStyle searches the label and the description of one of a partner's styles, and the partner's description.
func (s Search) MatchesStyle(partner *Partner, style *StyleProfile) bool {
	label := FormatLabel(&Share{Studio: partner.GetStudio(), Style: style.GetStyle()})
	return s.MatchesText(label+" "+style.GetDescription()) || s.MatchesText(label+" "+partner.GetProfile().GetDescription())
}

// MatchesPartner reports whether the partner or any of its styles matches.
func (s Search) MatchesPartner(partner *Partner) bool {
	return s.folded == "" || s.MatchesStyle(partner, nil) ||
		slices.ContainsFunc(partner.GetProfile().GetStyles(), func(style *StyleProfile) bool { return s.MatchesStyle(partner, style) })
}
