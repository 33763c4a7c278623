package store

import (
	"slices"
	"strings"
)

// styleHoldersKey holds studio IDs, separated by spaces.
var styleHoldersKey = makeTextKey(prefixEventState, "style holders")

// ListStyleHolders returns the sorted studios of all calls of AddStyleHolders.
func (m *Mixes) ListStyleHolders() ([]string, error) {
	value, err := m.getValue(styleHoldersKey)
	return strings.Fields(string(value)), err
}

// AddStyleHolders records studios that have received a style according to the coordinator. It writes only a change.
func (m *Mixes) AddStyleHolders(studios []string) error {
	stored, err := m.ListStyleHolders()
	united := slices.Compact(slices.Sorted(slices.Values(slices.Concat(stored, studios))))
	if err != nil || len(united) == len(stored) {
		return err
	}
	return m.putValue(styleHoldersKey, []byte(strings.Join(united, " ")))
}
