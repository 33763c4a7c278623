package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestFlippedBitNeverChangesARoster(t *testing.T) {
	roster := &apiv1.Roster{Studios: []*apiv1.Studio{{Id: "studio-2", IsRemoved: true}}, AuditEventCount: 9}
	encoded, err := EncodeRoster(roster)
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(encoded, new(apiv1.Roster)), "an earlier release must read the file")
	home := t.TempDir()
	readContents := func(contents []byte) (*apiv1.Roster, error) {
		path := filepath.Join(home, "latest.roster")
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		return ReadRoster(path, home)
	}
	intact, err := readContents(encoded)
	require.NoError(t, err)
	require.True(t, proto.Equal(roster, intact))
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual, err := readContents(damaged); err == nil {
			actual.ProtoReflect().SetUnknown(nil)
			require.True(t, proto.Equal(roster, actual), "bit %d", bit)
		}
	}
}
