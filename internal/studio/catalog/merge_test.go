package catalog

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func openTestPublisher(t *testing.T) *Publisher {
	store, err := records.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return NewPublisher(Config{Records: store})
}

func mergeRecords(t *testing.T, destination, source *Publisher) {
	require.NoError(t, destination.config.Records.Update(func(batch *records.Batch) error {
		batch.Merge(source.config.Records.ListRecords()...)
		return nil
	}))
}

func TestMergeKeepsTheDescriptionsOfBothHomes(t *testing.T) {
	first, second := openTestPublisher(t), openTestPublisher(t)
	require.NoError(t, first.UpdateDescriptions(new("old"), map[string]string{"": "old", "flats": "old", "removed": "old"}))
	mergeRecords(t, second, first)
	require.NoError(t, first.UpdateDescriptions(new("first"), map[string]string{"removed": ""}))
	require.NoError(t, second.UpdateDescriptions(nil, map[string]string{"flats": "second"}))
	require.NoError(t, first.UpdateDescriptions(nil, map[string]string{"added": "first"}))
	mergeRecords(t, first, second)
	mergeRecords(t, second, first)
	expected := Descriptions{Studio: "first", Styles: map[string]string{"": "old", "flats": "second", "added": "first"}}
	require.Equal(t, []Descriptions{expected, expected}, []Descriptions{first.GetDescriptions(), second.GetDescriptions()})
}

func TestReplacementOfAllDescriptionsSupersedesEarlierChanges(t *testing.T) {
	publisher := openTestPublisher(t)
	require.NoError(t, publisher.UpdateDescriptions(new("earlier"), map[string]string{"flats": "earlier"}))
	require.NoError(t, publisher.config.Records.Update(func(batch *records.Batch) error {
		PutDescriptions(batch, Descriptions{Studio: "replaced"})
		return nil
	}))
	require.Equal(t, "replaced", publisher.GetDescriptions().Studio)
	require.NoError(t, publisher.UpdateDescriptions(nil, map[string]string{"added": "later"}))
	require.Equal(t, Descriptions{Studio: "replaced", Styles: map[string]string{"added": "later"}}, publisher.GetDescriptions())
}
