package localapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestSearchMatchesWholeNumbersBesideTheirWords(t *testing.T) {
	newRecord := func(name string) *storepb.MixRecord {
		return &storepb.MixRecord{Name: name, Mix: &apiv1.Mix{
			Spec: &apiv1.MixSpec{Number: 12, Request: &apiv1.MixRequest{Id: "mix-2a25f3", Model: "sketch256-v3", Designer: "Zoë",
				Cohort: []*apiv1.Share{{Studio: "studio-02", WeightPpm: 1}, {Studio: "studio-07", Style: "flats", WeightPpm: 1}}}},
			Status: &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{}, {}}},
		}}
	}
	for _, example := range []struct {
		name              string
		matching, missing []string
	}{
		{"Look 2", []string{"look 2", "2 LOOK", "Look 02", "loo", "zoe look", "#12"}, []string{"Look 25", "Look 3", "Look 7", "Mix 2", "#1"}},
		{"Look 25", []string{"Look 25", "studio 7", "studio-0", "7", "flats 25"}, []string{"Look 2", "Look 5", "256"}},
		{"SS26 coats", []string{"ss2", "26", "coats 26", "mix-2a25", "2a25f3", "sketch256", "v3"}, []string{"ss 2", "mix"}},
		{"", []string{"with studio-07/flats", "with 7"}, []string{"with 2"}},
	} {
		for isExpected, filters := range map[bool][]string{true: example.matching, false: example.missing} {
			for _, filter := range filters {
				require.Equal(t, isExpected, matchesWords(newRecord(example.name), strings.Fields(foldText(filter))), "%q in %q", filter, example.name)
			}
		}
	}
}
