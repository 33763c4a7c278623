package styles

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// startWithRestrictions starts the library with "client" inside the default style. It shares both with all, and then applies
// each one's restriction, which may be nil.
func (f *fixture) startWithRestrictions(restrictClient, restrictDefault func(*fixture, string)) {
	f.startWithClient()
	f.shareStyles("", "client")
	for name, restrict := range map[string]func(*fixture, string){"client": restrictClient, "": restrictDefault} {
		if restrict != nil {
			restrict(f, name)
		}
	}
}

func forbidOfflineUse(f *fixture, name string) {
	require.NoError(f.t, f.decisions.SetOfflineUse(f.t.Context(), "owner", &name, false))
}

func newRestriction(restricted *apiv1.Sharing) func(*fixture, string) {
	return func(f *fixture, name string) {
		sharing := f.getSharing().CloneVT()
		policy.ReplaceStyle(sharing, name, restricted)
		f.setSharing(sharing)
	}
}

var requireApproval = newRestriction(&apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true})

func TestMoveEscapesNoRestrictionOfAStyle(t *testing.T) {
	t.Parallel()
	for name, restrict := range map[string]func(*fixture, string){
		"offline use": forbidOfflineUse,
		"approval":    requireApproval,
		"export":      newRestriction(&apiv1.Sharing{IsSharedWithAll: true, Terms: &apiv1.Terms{ForbidsExport: true}}),
		"share":       newRestriction(&apiv1.Sharing{IsSharedWithAll: true, Terms: &apiv1.Terms{MaxSharePercent: 30}}),
		"withdrawal":  newRestriction(&apiv1.Sharing{IsSharedWithAll: true, Terms: &apiv1.Terms{EndsWithWithdrawal: true}}),
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.startWithRestrictions(restrict, nil)
				f.renamePair("client/secret-0.png", "main/secret-0.png")
				f.requireSeeds("", "public")
				require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"main/secret-0.png"}))
				f.requireSeeds("", "public", "secret")
			})
		})
	}
}

func TestMoveBetweenStylesWithoutOfflineUseIsNotHeld(t *testing.T) {
	t.Parallel()
	for name, restrict := range map[string]func(*fixture, string){"offline use": forbidOfflineUse, "approval": requireApproval} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(_ *testing.T, f *fixture) {
				f.startWithRestrictions(forbidOfflineUse, restrict)
				f.renamePair("client/secret-0.png", "main/secret-0.png")
				f.requireSeeds("", "public", "secret")
			})
		})
	}
}
