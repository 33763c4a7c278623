package localapi

// This file matches the words of a search with a mix.

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// baseLetters replaces the letters whose stroke or missing dot is not a separate accent in Unicode, and drops commas.
var baseLetters = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ı", "i", "æ", "ae", "œ", "oe", "’", "'", ",", " ")

// foldText removes the differences of case, accents and character width.
func foldText(text string) string {
	return baseLetters.Replace(strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Mn, character) {
			return -1
		}
		return character
	}, norm.NFKD.String(cases.Fold().String(text))))
}

func isNonDigit(character rune) bool { return !unicode.IsDigit(character) }

// containsNumber reports whether a run of digits in text equals number, apart from leading zeros.
func containsNumber(text, number string) bool {
	return slices.ContainsFunc(strings.FieldsFunc(text, isNonDigit), func(digits string) bool {
		return strings.TrimLeft(digits, "0") == strings.TrimLeft(number, "0")
	})
}

// matchesWords implements ListLocalMixesRequest.filter.
func matchesWords(record *storepb.MixRecord, foldedWords []string) bool {
	if len(foldedWords) == 0 {
		return true
	}
	request := record.GetMix().GetSpec().GetRequest()
	title, texts := foldText(record.GetName()), []string{foldText(request.GetDesigner())}
	for _, style := range mixes.ListStyles(record) {
		texts = append(texts, foldText(apiv1.FormatLabel(style)))
	}
	if title == "" { // The page titles an unnamed mix "With A and B".
		title = "with and " + strings.Join(texts[2:], " ")
	}
	id, model, number := foldText(request.GetId()), foldText(request.GetModel()), fmt.Sprint("#", getMixNumber(record))
	previous := ""
	for _, word := range foldedWords {
		var isFound bool
		if strings.ContainsFunc(word, isNonDigit) {
			// Every generated ID contains "mix-".
			isFound = word == number || strings.Contains(id, word) && !strings.Contains("mix-", word) || strings.Contains(model, word) ||
				strings.Contains(title, word) || slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, word) })
		} else {
			isFound = word == id || containsNumber(title, word) ||
				slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(text, previous) && containsNumber(text, word) })
		}
		if previous = word; !isFound {
			return false
		}
	}
	return true
}
