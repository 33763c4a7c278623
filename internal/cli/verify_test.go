package cli

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
)

// recordSessionVersions returns the path of a history in which one session receives these versions of a mix.
func recordSessionVersions(t *testing.T, versions ...uint32) string {
	path := filepath.Join(t.TempDir(), "paris.jsonl")
	recorder, err := history.OpenRecorder(path, "paris")
	require.NoError(t, err)
	spec := &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "paris"}, {Studio: "milan"}}}}
	sessionStart := time.Now()
	for _, version := range versions {
		recorder.ObserveMix(spec, &apiv1.MixStatus{Version: version}, sessionStart)
	}
	require.NoError(t, recorder.Close())
	return path
}

func runVerifyCommand(t *testing.T, arguments ...string) (string, error) {
	return testHome{t, t.TempDir()}.executeCommand(t.Context(), append([]string{"verify"}, arguments...)...)
}

func TestVerifyPrintsTheOffendingEvents(t *testing.T) {
	output, err := runVerifyCommand(t, recordSessionVersions(t, 2, 1))
	require.ErrorContains(t, err, "has 1 violations")
	require.Contains(t, output, "regression: mix 1: a session of studio paris")
	require.Contains(t, output, `line 3: {"kind":"status"`)

	_, err = runVerifyCommand(t, recordSessionVersions(t))
	require.ErrorContains(t, err, "the history is empty")
}

func TestVerifyMergesIntoANewFileOnly(t *testing.T) {
	arguments := []string{
		filepath.Join(t.TempDir(), "history.jsonl"), "--json", "--merge", recordSessionVersions(t, 1, 2), "--merge",
		recordSessionVersions(t, 2),
	}
	output, err := runVerifyCommand(t, arguments...)
	require.NoError(t, err)
	var result checker.Result
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, 9, result.RecordCount)

	_, err = runVerifyCommand(t, arguments...)
	require.ErrorContains(t, err, "--merge would replace it")
}
