package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestSaveIsRefusedAfterAConcurrentChangeOfTheDescriptionOrOfflineUse(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	for _, concurrent := range []*apiv1.StudioPolicy{
		{StyleDescriptions: map[string]string{"": "theirs"}}, {StyleOfflineUse: map[string]bool{"": false}},
	} {
		page.TypeInto("[name=description]", "mine")
		holdRequest(page, "SetSharing")
		page.Click("button", "Save")
		page.WaitUntil("releaseRequest")
		studiotest.CallMethod(t, paris.UpdatePolicy, concurrent)
		browsertest.Evaluate[any](page, "releaseRequest()")
		page.WaitUntil(`!document.querySelector("[name=audience]").matches(":disabled")`)
		require.Equal(t, "theirs", paris.getStatus().GetStyles()[0].GetDescription())
		page.WaitUntil(`document.querySelector("[name=description]").value === "theirs"`)
		page.WaitForText("form", "Someone has changed")
	}
}
