package checker

import (
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

// convertToFormat1 removes from the records of all studios but currentStudio what an agent of 1dd2685 does not record.
func convertToFormat1(t *testing.T, path, currentStudio string) {
	rewriteRecords(t, path, func(record *history.Record) {
		if record.Studio != currentStudio {
			if record.Kind == history.KindOpen {
				record.FormatVersion = 1
			}
			if record.Spec != nil {
				record.Spec.FeatureLevel = 0
			}
			if record.Receipt != nil {
				record.Receipt.NormLimit = 0
			}
		}
	})
}

func rewriteRecords(t *testing.T, path string, updateRecord func(*history.Record)) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var converted []byte
	for line := range strings.Lines(string(data)) {
		var record history.Record
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		updateRecord(&record)
		encoded, err := json.Marshal(record)
		require.NoError(t, err)
		converted = append(append(converted, encoded...), '\n')
	}
	require.NoError(t, os.WriteFile(path, converted, 0o600))
}

func TestOnlyAnOlderFormatMayOmitTheSealedOwnStyles(t *testing.T) {
	for name, testCase := range map[string]struct {
		formatVersion   int
		sealedOwnStyles string
		designer        string
		isFork          bool
	}{
		"format 2 omits them":           {formatVersion: 2},
		"format 3 omits them":           {formatVersion: 3, isFork: true},
		"format 3 has others":           {formatVersion: 3, sealedOwnStyles: "other", isFork: true},
		"format 2 has another designer": {formatVersion: 2, designer: "other", isFork: true},
	} {
		for _, studio := range []string{"studio-0", "studio-1"} { // The spec of studio-0 is the first.
			t.Run(name+"/"+studio, func(t *testing.T) {
				path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(*script) {})
				rewriteRecords(t, path, func(record *history.Record) {
					switch request := record.Spec.GetRequest(); {
					case record.Studio == studio && record.Kind == history.KindOpen:
						record.FormatVersion = testCase.formatVersion
					case record.Studio == studio && request != nil:
						request.SealedOwnStyles, request.Designer = []byte(testCase.sealedOwnStyles), cmp.Or(testCase.designer, request.Designer)
					case request != nil:
						request.SealedOwnStyles = []byte("sealed")
					}
					if request := record.Spec.GetRequest(); request != nil && (record.Studio != studio || testCase.formatVersion >= 3) {
						request.DesignerId, request.IsRefresh = "owner", true
					}
				})
				if testCase.isFork {
					requireViolation(t, path, RuleFork)
				} else {
					require.Empty(t, checkHistory(t, path).Violations)
				}
			})
		}
	}
}

func TestOldRecordsPassOnlyWithTheArithmeticOfOneLevel(t *testing.T) {
	for name, testCase := range map[string]struct {
		// levels holds the level whose arithmetic computes each of the two updates. The mix is at level 2.
		levels        [2]int
		currentStudio string
		omitsDelta    bool
		normLimit     uint64
		isCorrect     bool
	}{
		"level 2":                          {levels: [2]int{2, 2}, isCorrect: true},
		"level 1":                          {levels: [2]int{1, 1}, isCorrect: true},
		"level 2, with a current agent":    {levels: [2]int{2, 2}, currentStudio: "studio-1", isCorrect: true},
		"level 1, with a current agent":    {levels: [2]int{1, 1}, currentStudio: "studio-1"},
		"level 1 and then 2":               {levels: [2]int{1, 2}},
		"level 2 and then 1":               {levels: [2]int{2, 1}},
		"level 1 without a delta":          {levels: [2]int{1, 1}, omitsDelta: true},
		"level 2 without a delta":          {levels: [2]int{2, 2}, omitsDelta: true},
		"a recorded limit that is too big": {levels: [2]int{2, 2}, currentStudio: "studio-1", normLimit: unrecordedNormLimit},
	} {
		t.Run(name, func(t *testing.T) {
			path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				s.featureLevel = 2
				s.startMix(10, apiv1.MaxBudgetBytes)
				averager := s.layout.NewAverager(apiv1.MaxBudgetBytes)
				for _, level := range testCase.levels {
					s.acceptDeltas(0, 1, 2)
					version, payloads := s.buildVersion(0, 1, 2), [][]byte{s.accepted[0], s.accepted[1], s.accepted[2]}
					if testCase.omitsDelta {
						payloads = slices.Delete(payloads, 0, 1)
					}
					var err error
					version.Update, version.Receipt.NormLimit, err = averager.AverageRound(payloads)
					require.NoError(s.t, err)
					if level == 1 {
						version.Update, err = s.layout.AverageDeltas(0, payloads, apiv1.MaxBudgetBytes)
						require.NoError(s.t, err)
					}
					version.Receipt.NormLimit = max(version.GetReceipt().GetNormLimit(), testCase.normLimit)
					s.publishVersion(s.hashVersion(version))
				}
			})
			convertToFormat1(t, path, testCase.currentStudio)
			if testCase.isCorrect {
				require.Empty(t, checkHistory(t, path).Violations)
			} else {
				requireViolation(t, path, RuleWrongWeights)
			}
		})
	}
}
