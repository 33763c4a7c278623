package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

func TestAcceptedPlansSurviveAPowerLossAndDamageIsDetected(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := buildOptions(fs, "/data")
	createTestReplica(t, options)
	disk, err := Open(options, testName, &setMachine{})
	require.NoError(t, err)
	require.NoError(t, disk.RecordAcceptedPlan(protocol.RecoveryPlan{Term: 6}))
	require.NoError(t, disk.RecordAcceptedPlan(protocol.RecoveryPlan{
		Term: 7, Source: protocol.LogSummary{Name: "node-2", Last: protocol.Position{Term: 1, Index: 9}},
		Replacement: &protocol.MemberChange{Members: []protocol.Member{
			{Peer: protocol.Peer{Name: testName}, ID: 1}, {Peer: protocol.Peer{Name: "node-2"}, ID: 2, IsVoter: true},
		}},
	}))
	options.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, disk.Close())

	disk, err = Open(options, testName, &setMachine{})
	require.NoError(t, err)
	require.True(t, disk.GetState().HasAcceptedWaiver)
	require.Equal(t, []protocol.AcceptedReplacement{{Term: 7, Index: 10, SourceName: "node-2", VoterIDs: map[string]uint64{"node-2": 2}}},
		disk.GetState().AcceptedReplacements)
	require.NoError(t, disk.Close())

	rewriteFile(t, options.FS, options.getReplacementPath(7), func(data []byte) []byte {
		return bytes.Replace(data, []byte(`"term":7`), []byte(`"term":1`), 1)
	})
	disk, err = Open(options, testName, &setMachine{})
	require.NoError(t, err)
	require.Equal(t, []protocol.AcceptedReplacement{{Term: 7, IsDamaged: true}}, disk.GetState().AcceptedReplacements)
	require.NoError(t, disk.Close())
}
