package catalog

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestOnlyADescriptionThatExceedsTheTotalIsRefused(t *testing.T) {
	store, err := records.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer store.Close()
	publisher, texts := NewPublisher(Config{Records: store}), map[string]string{}
	for index := range maxTotalDescriptionBytes / maxDescriptionBytes {
		texts[fmt.Sprint(index)] = strings.Repeat("x", maxDescriptionBytes)
	}
	require.NoError(t, publisher.UpdateDescriptions(nil, texts))
	require.ErrorContains(t, publisher.UpdateDescriptions(new("x"), nil), "57345 bytes in all, expected at most 57344")
	require.Equal(t, Descriptions{Styles: texts}, publisher.GetDescriptions())

	require.NoError(t, store.Update(func(batch *records.Batch) error {
		PutDescriptions(batch, Descriptions{Studio: "beyond the limit", Styles: texts})
		return nil
	}))
	require.NoError(t, publisher.UpdateDescriptions(new("shorter"), nil))
}

func TestEveryProfileFitsAndNamesWhatItOmits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		profile, descriptionBytes := &apiv1.StudioProfile{HeadKey: []byte("key")}, rapid.IntRange(0, maxDescriptionBytes).Draw(t, "descriptionBytes")
		for index := range rapid.IntRange(0, 900).Draw(t, "styleCount") {
			profile.Styles = append(profile.Styles, &apiv1.StyleProfile{
				Style: fmt.Sprintf("%064d", index), Revision: 1 << 60, Description: strings.Repeat("x", descriptionBytes/(1+index%3)),
			})
		}
		original := profile.CloneVT()
		problem := fitProfile(profile)
		require.LessOrEqual(t, profile.SizeVT(), apiv1.MaxProfileBytes)
		require.Equal(t, original.SizeVT() > apiv1.MaxProfileBytes, problem != "")
		require.Equal(t, problem == "", profile.SizeVT() == original.SizeVT())
		for _, style := range original.GetStyles() {
			style.Description = ""
		}
		if original.SizeVT() <= apiv1.MaxProfileBytes {
			require.Len(t, profile.GetStyles(), len(original.GetStyles()))
		}
	})
}
