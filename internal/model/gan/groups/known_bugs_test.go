package groups

import (
	"fmt"
	"testing"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestTeacherOfASmallStyleSeesOneHand(t *testing.T) {
	const thinCount = dataset.MinPairCount * 3 / 4
	var violation error
	if groups := FindGroups(SelectOneHand(drawTwoHands(thinCount, thinCount-8))); groups != nil {
		violation = fmt.Errorf("the selected pairs form %d groups, expected 1", len(groups))
	}
	knownbug.ExpectFailure(t, "K34", violation)
}
