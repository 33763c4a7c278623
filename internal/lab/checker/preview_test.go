package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestPreviewInAReceiptWasSentOrMayPrecedeItsStudiosHistory(t *testing.T) {
	for name, test := range map[string]struct {
		isSent, isUnsealed bool
		memberIndex        uint32
		rotatedMembers     []int
		isForeign          bool
	}{
		"its upload is recorded":          {memberIndex: 1, isSent: true},
		"its studio has a new file":       {memberIndex: 1, isSent: true, rotatedMembers: []int{1}},
		"it was never sent":               {memberIndex: 1, isForeign: true},
		"another studio has a new file":   {memberIndex: 1, rotatedMembers: []int{2}, isForeign: true},
		"its index is outside the cohort": {memberIndex: nonMemberIndex, rotatedMembers: []int{1, nonMemberIndex}, isForeign: true},
		"the mix is not sealed":           {memberIndex: 1, rotatedMembers: []int{1}, isUnsealed: true, isForeign: true},
	} {
		t.Run(name, func(t *testing.T) {
			path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				advanceClock()
				if !test.isUnsealed {
					s.headKey = []byte("key")
				}
				s.startMix(10, apiv1.MaxBudgetBytes)
				preview := []byte{previewHeadTag, 1, 2}
				if test.isSent {
					s.sendDelta(1, &apiv1.DeltaHeader{Mix: s.spec.GetNumber(), Phase: 1}, preview, 0)
				}
				s.rotateHistories(test.rotatedMembers...)
				s.acceptDeltas(0, 1, 2)
				version := s.buildVersion(0, 1, 2)
				version.Receipt.Previews = []*apiv1.Contribution{{MemberIndex: test.memberIndex, Digest: model.Digest(preview)}}
				s.publishVersion(s.hashVersion(version))
			})
			if test.isForeign {
				requireViolation(t, path, RuleForeignDelta)
			} else {
				require.Empty(t, checkHistory(t, path).Violations)
			}
		})
	}
}
