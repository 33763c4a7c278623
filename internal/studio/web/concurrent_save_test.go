package web_test

import (
	"errors"
	"testing"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func TestKnownBugSaveOverwritesAConcurrentDescription(t *testing.T) {
	t.Parallel()
	page, paris := openSharing(t)
	page.TypeInto("[name=description]", "mine")
	holdRequest(page, "SetSharing")
	page.Click("button", "Save")
	page.WaitUntil("releaseRequest")
	studiotest.CallMethod(t, paris.UpdatePolicy, &apiv1.StudioPolicy{StyleDescriptions: map[string]string{"": "theirs"}})
	browsertest.Evaluate[any](page, "releaseRequest()")
	page.WaitUntil(`!document.querySelector("[name=audience]").matches(":disabled")`)
	var violation error
	if paris.getStatus().GetStyles()[0].GetDescription() == "mine" {
		violation = errors.New("the save has replaced a description that the page never showed")
	}
	knownbug.ExpectFailure(t, "concurrent-saves", violation)
}
