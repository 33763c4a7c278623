package cli

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func FuzzParseWeights(f *testing.F) {
	for _, text := range []string{"studio-07, Studio-19", "a=2,b=0.25,c=25%", "a=1,5", "a=NaN", "a=1e999"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		list, err := parseWeights("--with", []string{text})
		if err != nil {
			require.ErrorContains(t, err, "--with")
			return
		}
		var items []string
		for _, entry := range list.entries {
			require.True(t, entry.GetWeight() >= 0 && entry.GetWeight() <= math.MaxFloat64, "weight %g", entry.GetWeight())
			require.True(t, list.hasWeights || entry.GetWeight() == 0)
			items = append(items, fmt.Sprintf("%s=%v", apiv1.FormatLabel(entry), entry.GetWeight()))
		}
		reparsed, err := parseWeights("--with", items)
		require.NoError(t, err)
		require.Equal(t, list.entries, reparsed.entries)
	})
}

func FuzzParseSharing(f *testing.F) {
	for _, text := range []string{"all", "None", "studio-07, studio-19", "all,studio-07"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if sharing, err := parseSharing(text); err == nil {
			require.Equal(t, strings.Count(strings.ToLower(text), "all") > 0 && len(sharing.GetStudios()) == 0,
				sharing.GetIsSharedWithAll())
			require.NotContains(t, sharing.GetStudios(), "none")
		}
	})
}
