package deposits

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheStyleOfAWaitingMixHasPrecedence(t *testing.T) {
	smaller := slot{Model: "smaller"}
	for name, test := range map[string]struct {
		library  fakeStyles
		hasNeed  bool
		expected []slot
	}{
		"no mix":                {fakeStyles{revision: 2}, false, []slot{standing, smaller}},
		"mix":                   {fakeStyles{revision: 2}, true, []slot{standing}},
		"mix before the import": {fakeStyles{isImporting: true}, true, []slot{standing}},
		"no mix, no import":     {fakeStyles{isImporting: true}, false, nil},
		"mix without pairs":     {fakeStyles{}, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPlanFixture()
			*f.library, f.listed, f.bases, f.expectedSlots = test.library, nil, nil, []slot{smaller}
			if test.hasNeed {
				f.addNeed("a")
			}
			f.describePlan()
			require.ElementsMatch(t, test.expected, buildPlan(f.inputs).missingBases)
		})
	}
}
