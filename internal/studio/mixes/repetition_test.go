package mixes

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestRepeatedRequestIsRecognizedAfterAChangeOfTheHeadKey(t *testing.T) {
	for _, recordedKey := range [][]byte{nil, []byte("earlier key")} {
		recorded := &apiv1.MixRequest{Id: "spring", Model: "m", BudgetBytes: apiv1.MaxBudgetBytes, HeadKey: recordedKey}
		record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Request: recorded}}}
		require.True(t, isSameRequest(record, Request{Mix: &apiv1.MixRequest{Id: "spring", Model: "m", HeadKey: []byte("key")}}))
		require.False(t, isSameRequest(record, Request{Mix: &apiv1.MixRequest{Id: "spring", Model: "other"}}))
	}
}
