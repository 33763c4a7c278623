//go:build !race

package web_test

import (
	"testing"

	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// With the race detector, the two full trainings can exceed the browser's timeout on a loaded host.
func TestPageShowsAMixOfFullTrainingsAsReady(t *testing.T) {
	t.Parallel()
	page := browsertest.OpenPage(t)
	_, paris, _ := startDepositorsWith(t, gan.ListModels())
	paris.startMixOnPage(page, "lagos")
	page.WaitForText(".mix-view .state", "Ready")
}
