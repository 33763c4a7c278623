package history

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

var _ client.Observer = (*Recorder)(nil)

var testHeader = &apiv1.DeltaHeader{Mix: 7, Round: 1}

func openTestRecorder(t testing.TB, path string) *Recorder {
	recorder, err := OpenRecorder(path, "paris")
	require.NoError(t, err)
	t.Cleanup(func() { _ = recorder.Close() })
	return recorder
}

func readRecords(t *testing.T, path string) (records []Record) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range bytes.Lines(data) {
		var record Record
		require.NoError(t, json.Unmarshal(line, &record))
		records = append(records, record)
	}
	return records
}

func listKinds(records []Record) (kinds []Kind) {
	for _, record := range records {
		kinds = append(kinds, record.Kind)
	}
	return kinds
}

// killRecorder leaves the file as SIGKILL in the middle of a write would.
func killRecorder(t *testing.T, recorder *Recorder) {
	_, err := recorder.file.WriteString(`{"kind":"upload_start","payload":"` + string(bytes.Repeat([]byte("A"), 100_000)))
	require.NoError(t, err)
	require.NoError(t, recorder.file.Close())
}

func TestTornLastLineIsDroppedOnResumeAndMerge(t *testing.T) {
	path := filepath.Join(t.TempDir(), "paris.jsonl")
	for range 2 {
		recorder := openTestRecorder(t, path)
		recorder.ObserveUploadStart(testHeader, []byte("delta"))
		killRecorder(t, recorder)
	}
	merged := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, Merge(merged, path))
	records := readRecords(t, merged)
	require.Equal(t, []Kind{KindOpen, KindOpen, KindUploadStart, KindOpen, KindUploadStart, KindEnd}, listKinds(records))
	require.NotEqual(t, records[1].Source, records[3].Source)
	require.Equal(t, 5, records[5].RecordCount)
}

func TestOtherFilesAreNeitherTruncatedNorMerged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes.txt")
	require.NoError(t, os.WriteFile(path, []byte("no newline"), 0o600))
	_, err := OpenRecorder(path, "paris")
	require.ErrorContains(t, err, "is not a history")
	require.ErrorContains(t, Merge(path+".merged", path), "is not a history")
	require.NoFileExists(t, path+".merged")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "no newline", string(data))
}

func TestCloseReportsAFailedRecording(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "payloads"), nil, 0o600))
	recorder := openTestRecorder(t, filepath.Join(directory, "paris.jsonl"))
	recorder.ObserveUploadStart(testHeader, make([]byte, maxEmbeddedBytes+1))
	require.ErrorContains(t, recorder.Close(), "payloads")
}

func TestConcurrentEventsHaveConsecutiveSequenceNumbers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "paris.jsonl")
	recorder := openTestRecorder(t, path)
	var group sync.WaitGroup
	for range 50 {
		group.Go(func() { recorder.ObserveMix(&apiv1.MixSpec{Number: 7}, &apiv1.MixStatus{}, time.Now()) })
	}
	group.Wait()
	records := readRecords(t, path)
	require.Len(t, records, 51)
	for i, record := range records {
		require.EqualValues(t, i+1, record.Sequence)
		require.Equal(t, i == 1, record.Spec != nil)
	}
}

func generateSyntheticDelta(t testing.TB, deltaBytes int) []byte {
	synthetic, err := loadmodel.NewModel(deltaBytes)
	require.NoError(t, err)
	layout, err := model.NewLayout(synthetic)
	require.NoError(t, err)
	return loadmodel.GenerateDelta(layout, 0, 1)
}

func TestLargePayloadIsStoredOnceAndFollowsTheMerge(t *testing.T) {
	delta := generateSyntheticDelta(t, 390_000)
	path := filepath.Join(t.TempDir(), "paris.jsonl")
	recorder := openTestRecorder(t, path)
	recorder.ObserveUploadStart(testHeader, delta)
	recorder.ObserveUploadStart(testHeader, delta)
	merged := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, Merge(merged, path))

	store, payload := NewPayloadStore(merged), readRecords(t, merged)[2].Payload
	loaded, err := store.LoadPayload(payload)
	require.NoError(t, err)
	require.Equal(t, delta, loaded)
	entries, err := os.ReadDir(store.directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(len(delta)/25))

	require.NoError(t, os.RemoveAll(store.directory))
	_, err = store.LoadPayload(payload)
	require.ErrorContains(t, err, "keep the payloads directory")
}

func BenchmarkRecordSmallUpload(b *testing.B) {
	delta := generateSyntheticDelta(b, 400)
	digest := model.Digest(delta)
	recorder := openTestRecorder(b, filepath.Join(b.TempDir(), "paris.jsonl"))
	for b.Loop() {
		recorder.ObserveUploadStart(testHeader, delta)
		recorder.ObserveUploadSent(testHeader, digest)
		recorder.ObserveUploadResult(testHeader, digest, nil)
	}
}

func TestHistoryOmitsTheRequestedWeightsThatAnOlderMemberDoesNotRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "paris.jsonl")
	recorder, spec := openTestRecorder(t, path), &apiv1.MixSpec{Number: 7, Request: &apiv1.MixRequest{Id: "coats", SealedRequestedWeights: []byte{1}}}
	recorder.ObserveMix(spec, &apiv1.MixStatus{}, time.Unix(1, 0))
	require.NoError(t, recorder.Close())
	recorded := readRecords(t, path)[1].Spec.GetRequest()
	require.Equal(t, "coats", recorded.GetId())
	require.Empty(t, recorded.GetSealedRequestedWeights())
	require.NotEmpty(t, spec.GetRequest().GetSealedRequestedWeights())
}
