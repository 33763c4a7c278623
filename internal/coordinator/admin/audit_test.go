package admin

import (
	"bytes"
	"encoding/csv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newTestMix(number uint64, status *apiv1.MixStatus) *apiv1.Mix {
	cohort := []*apiv1.Share{{Studio: "a", WeightPpm: 750_000}, {Studio: "007", Style: "flats", WeightPpm: 250_000}}
	return &apiv1.Mix{
		Spec: &apiv1.MixSpec{Number: number, Request: &apiv1.MixRequest{Id: "1e5", Model: "m", Cohort: cohort}}, Status: status,
	}
}

func TestAuditCSVKeepsUserTextAsText(t *testing.T) {
	receipts := []*apiv1.Receipt{
		{Round: 1},
		{
			Round: 2, Version: 1, Hash: []byte{1}, Contributions: []*apiv1.Contribution{
				{Digest: []byte{2}}, {MemberIndex: 1, Digest: []byte{3}},
			},
		},
	}
	for designer, expected := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@A1": "'@A1", "\t=1": "'\t=1", " =1": "' =1", "'x": "''x",
		"a\x1b[2J\u009b\r\u202e": "a\ufffd[2J\ufffd\ufffd\ufffd", "Zoë, \"Z\"\n=1": "Zoë, \"Z\"\n=1",
	} {
		mix := newTestMix(9, &apiv1.MixStatus{
			State: apiv1.MixState_MIX_STATE_RUNNING, Members: []*apiv1.MemberStatus{{}, {DropReason: "vetoed"}},
		})
		mix.Spec.Request.Designer = designer
		var output bytes.Buffer
		writeRecord, err := NewAuditWriter(&output, "csv")
		require.NoError(t, err)
		require.NoError(t, writeRecord(newAuditRecord(mix, receipts)))
		require.NoError(t, writeRecord(newAuditRecord(mix, nil)))
		rows, err := csv.NewReader(&output).ReadAll()
		require.NoError(t, err)
		var rounds []string
		for _, row := range rows[1:] {
			require.Equal(t, []string{"9", "'1e5", "a", expected, "m", "a=0.75 007/flats=0.25 (dropped)", "running"}, row[:7])
			rounds = append(rounds, strings.Join(row[10:], ","))
		}
		require.Equal(t, []string{
			"1,refused,,,,", "2,committed,1,sha256:01,a,sha256:02", "2,committed,1,sha256:01,'007,sha256:03", ",,,,,",
		}, rounds)
	}
}
