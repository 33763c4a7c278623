package catalog

// This file stores the descriptions so that a merge of two homes keeps the changes of both.

import (
	"maps"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const studioKey, styleKeyPrefix = "studio", "style/"

// storedDescriptions has all texts as one home has last seen them.
type storedDescriptions struct {
	Descriptions

	// HasChanges is set if changeTable overrides the texts. Release 2f407166 does not know that table, and clears it with each write.
	HasChanges bool `json:"has_changes,omitempty"`
}

var (
	// descriptionTable has one value, under the empty key.
	descriptionTable = records.NewTable[storedDescriptions]("descriptions")
	// changeTable has the latest change of each text, under studioKey or styleKeyPrefix and the style's name. A deleted text is empty.
	changeTable = records.NewTable[string]("description-changes")
)

// PutDescriptions replaces all texts.
func PutDescriptions(batch *records.Batch, texts Descriptions) {
	texts.deleteEmptyStyles()
	descriptionTable.Put(batch, "", storedDescriptions{Descriptions: texts})
}

func (d Descriptions) deleteEmptyStyles() {
	maps.DeleteFunc(d.Styles, func(_, text string) bool { return text == "" })
}

func (d Descriptions) getText(key string) string {
	if style, isStyle := strings.CutPrefix(key, styleKeyPrefix); isStyle {
		return d.Styles[style]
	}
	return d.Studio
}

func readDescriptions(reader records.Reader) (Descriptions, error) {
	stored, _, err := descriptionTable.Get(reader, "")
	if !stored.HasChanges {
		return stored.Descriptions, err
	}
	texts := Descriptions{Studio: stored.Studio, Styles: map[string]string{}}
	maps.Copy(texts.Styles, stored.Styles)
	changes, err := changeTable.List(reader)
	for key, text := range changes {
		if style, isStyle := strings.CutPrefix(key, styleKeyPrefix); isStyle {
			texts.Styles[style] = text
		} else {
			texts.Studio = text
		}
	}
	texts.deleteEmptyStyles()
	return texts, err
}

// putChanges stores next, and a change for each text that differs from previous or from its last change.
func putChanges(batch *records.Batch, previous, next Descriptions) error {
	changes, err := changeTable.List(batch)
	keys := []string{studioKey}
	for _, styles := range []map[string]string{previous.Styles, next.Styles} {
		for style := range styles {
			keys = append(keys, styleKeyPrefix+style)
		}
	}
	for _, key := range slices.AppendSeq(keys, maps.Keys(changes)) {
		if _, exists := changes[key]; exists || next.getText(key) != previous.getText(key) {
			changeTable.PutIfChanged(batch, key, next.getText(key))
		}
	}
	next.deleteEmptyStyles()
	descriptionTable.Put(batch, "", storedDescriptions{Descriptions: next, HasChanges: true})
	return err
}
