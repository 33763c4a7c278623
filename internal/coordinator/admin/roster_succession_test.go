package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestLostRemovalOfTheFirstHomeIsNoRevocation(t *testing.T) {
	firstKey, secondKey := []byte("first"), []byte("second")
	newRoster := func(key, standbyKey []byte) *apiv1.Roster {
		return &apiv1.Roster{
			FormatVersion: 3, Studios: []*apiv1.Studio{{Id: "a", KeyFingerprint: key, SecondKeyFingerprint: standbyKey}},
			Histories: map[string]*apiv1.StudioHistory{"a": {KeyFingerprints: [][]byte{firstKey, secondKey}}},
		}
	}
	listEndedKeys := func(lost, current *apiv1.Roster) [][]byte {
		return listUnrepeatedAccesses([]*apiv1.Roster{lost}, current)[0].KeyFingerprints
	}
	require.Empty(t, listEndedKeys(newRoster(secondKey, nil), newRoster(firstKey, secondKey)))
	require.Contains(t, listEndedKeys(newRoster(nil, nil), newRoster(firstKey, secondKey)), firstKey)
	require.Contains(t, listEndedKeys(newRoster(nil, nil), newRoster(firstKey, nil)), firstKey)
	require.Contains(t, listEndedKeys(newRoster(secondKey, nil), newRoster(firstKey, nil)), firstKey)

	reduced := listStandbyRosters([]*apiv1.Roster{newRoster(secondKey, nil)})
	require.Equal(t, secondKey, reduced[0].Studios[0].KeyFingerprint, "a recovery needs the key of a successor without a standby")
}

func TestLostRevocationCoversALaterSuccessor(t *testing.T) {
	firstKey, secondKey := []byte("first"), []byte("second")
	revoked := &apiv1.Roster{
		FormatVersion: 3, Studios: []*apiv1.Studio{{Id: "a"}},
		Histories: map[string]*apiv1.StudioHistory{"a": {KeyFingerprints: [][]byte{firstKey}, JoinUnixMs: 10}},
	}
	current := &apiv1.Roster{
		Studios:   []*apiv1.Studio{{Id: "a", KeyFingerprint: secondKey}},
		Histories: map[string]*apiv1.StudioHistory{"a": {JoinUnixMs: 30, EnrollmentUnixMs: new(int64(10))}},
	}
	require.Contains(t, listUnrepeatedAccesses([]*apiv1.Roster{revoked}, current)[0].KeyFingerprints, secondKey)
	current.Histories["a"].EnrollmentUnixMs = nil // The key is that of a later invitation.
	require.NotContains(t, listUnrepeatedAccesses([]*apiv1.Roster{revoked}, current)[0].KeyFingerprints, secondKey)
}
