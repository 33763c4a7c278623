package mirror

import (
	"context"
	"fmt"
	"math"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/partners"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func newTestHomes(t *testing.T) (agent, standby *testHome) {
	return newTestHome(t, true), newTestHome(t, false)
}

// takeOver leaves the previous agent running, as if it were cut off.
func takeOver(agent, standby *testHome) {
	synchronizeHomes(agent, standby)
	standby.restartHome(true)
}

func returnAsStandby(previous, successor *testHome) {
	previous.restartHome(false)
	synchronizeHomes(successor, previous)
	require.Equal(previous.t, successor.readContents(), previous.readContents())
}

func TestFollowerGetsEveryKindOverHTTP(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	_, err := sealing.OpenKeyring(agent.path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(agentclient.GetOwnerTokenPath(agent.path), []byte("token"), 0o600))
	require.NoError(t, blobfile.Write(filepath.Join(styles.GetBaseDirectory(agent.path), "sketch16-v3-.base"), make([]byte, 2*maxRequestBytes)))
	require.NoError(t, blobfile.Write(filepath.Join(partners.GetDirectory(agent.path), "ab"), []byte("kept")))
	server := httptest.NewUnstartedServer(agent.source)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	results := make(chan error)
	go func() { results <- standby.follower.Follow(t.Context(), server.Client(), server.URL, "desk") }()
	agent.addFile("photo")
	agent.createMix("first", 0)
	agent.completeMix("first", "generator")
	require.Eventually(t, func() bool {
		id, _ := agent.source.WaitForReplica(t.Context())
		return id == "desk"
	}, time.Minute, time.Millisecond)

	contents, collections := standby.readContents(), map[int]bool{}
	require.Equal(t, agent.readContents(), contents)
	for item := range contents {
		collections[item.collection] = true
	}
	require.Len(t, collections, collectionCount)
	agent.source.Close()
	require.Error(t, <-results)
}

func TestCostFollowsTheChange(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	for id := range uint64(20_000) {
		require.NoError(t, agent.store.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: time.Now().UnixMilli(), Digest: make([]byte, 100)}, id))
	}
	agent.addFile(strings.Repeat("x", 1<<20))
	require.NoError(t, blobfile.Write(filepath.Join(styles.GetBaseDirectory(agent.path), "model-.base"), make([]byte, 1<<20)))
	require.Greater(t, synchronizeHomes(agent, standby), int64(4<<20))
	require.NoError(t, agent.store.Sync())
	agent.restartHome(true)
	standby.restartHome(false)
	agent.putSetting("key", "value")
	require.Less(t, synchronizeHomes(agent, standby), int64(8*bucketCount+2000))
	require.Equal(t, "value", standby.getSetting("key"))
}

func TestInterruptedCopyKeepsItsProgress(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	for index := range 3 {
		agent.addFile(strings.Repeat(fmt.Sprint(index), maxRequestBytes))
	}
	require.False(t, connectHomes(agent, standby, 5*maxRequestBytes/2).confirmWrites())
	require.Less(t, synchronizeHomes(agent, standby), int64(3*maxRequestBytes/2))
	require.Equal(t, agent.readContents(), standby.readContents())
}

func TestSleepingStandbyCostsOneTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		agent, standby := newTestHomes(t)
		link, resumed := connectHomes(agent, standby, math.MaxInt64), make(chan struct{})
		require.True(t, link.confirmWrites())
		link.resumed.Store(&resumed)
		start := time.Now()
		for range 3 {
			_, err := agent.source.WaitForReplica(context.Background())
			require.ErrorIs(t, err, ErrNoReplica)
		}
		require.Equal(t, replicaTimeout, time.Since(start))
		close(resumed)
		require.True(t, link.confirmWrites())
		link.closeLink()
	})
}

func TestHomesOfTwoGenerationsExchangeNothing(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	link := connectHomes(agent, standby, math.MaxInt64)
	require.True(t, link.confirmWrites())
	agent.pin.epoch.Store(1)
	agent.putSetting("agent", "value")
	standby.putSetting("standby", "value")
	require.False(t, link.confirmWrites())
	link = connectHomes(agent, standby, math.MaxInt64)
	require.False(t, link.confirmWrites())
	require.ErrorContains(t, link.followerErr, "recovery 1, expected 0 and 0")
	require.Empty(t, standby.getSetting("agent")+agent.getSetting("standby"))
}

func TestSuccessorsWriteBeatsALaterUnconfirmedOne(t *testing.T) {
	t.Parallel()
	previous, successor := newTestHomes(t)
	previous.putSetting("token", "first")
	previous.putSetting("limit", "first")
	takeOver(previous, successor)
	successor.putSetting("token", "confirmed")
	previous.putSetting("token", "cut off")
	previous.putSetting("limit", "cut off")
	returnAsStandby(previous, successor)
	require.Equal(t, []string{"confirmed", "cut off"}, []string{successor.getSetting("token"), successor.getSetting("limit")})
}

func TestHomeThatIsPromotedAgainKeepsTheOthersLaterWrite(t *testing.T) {
	t.Parallel()
	laptop, desk := newTestHomes(t)
	promoteHome := func(home *testHome) {
		require.NoError(t, MarkPromotion(home.path))
		home.restartHome(true)
	}
	takeOver(laptop, desk)
	desk.putSetting("token", "earlier")
	promoteHome(laptop)
	laptop.putSetting("token", "later")
	promoteHome(desk)
	desk.putSetting("limit", "confirmed")
	laptop.putSetting("limit", "cut off")
	returnAsStandby(laptop, desk)
	require.Equal(t, []string{"later", "confirmed"}, []string{desk.getSetting("token"), desk.getSetting("limit")})
}

func TestSuccessorKeepsItsGenerator(t *testing.T) {
	t.Parallel()
	previous, successor := newTestHomes(t)
	previous.createMix("both", 0)
	takeOver(previous, successor)
	previous.completeMix("both", "cut off")
	successor.completeMix("both", "confirmed")
	returnAsStandby(previous, successor)
	require.Equal(t, "confirmed", previous.readGenerator("both"))
	eventCount := 0
	require.NoError(t, successor.store.VisitEvents(0, math.MaxInt64, func(*storepb.Event) error {
		eventCount++
		return nil
	}))
	require.Equal(t, 1, eventCount)
}

func TestTwoLocalMixesOfOneNumberBothStay(t *testing.T) {
	t.Parallel()
	previous, successor := newTestHomes(t)
	takeOver(previous, successor)
	for id, home := range map[string]*testHome{"previous": previous, "successor": successor} {
		home.createMix(id, store.FirstLocalMix)
		home.completeMix(id, id)
	}
	returnAsStandby(previous, successor)
	previous.restartHome(true)
	require.Equal(t, []string{"previous", "successor"}, []string{previous.readGenerator("previous"), previous.readGenerator("successor")})
}

func TestAgentWithAnEmptyDiskGetsEverythingBack(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	agent.addFile("photo")
	agent.createMix("first", 0)
	agent.completeMix("first", "generator")
	agent.updateTables(func(batch *records.Batch) { putAccount(batch, "id", "ana") })
	synchronizeHomes(agent, standby)
	emptied := newTestHome(t, true)
	synchronizeHomes(emptied, standby)
	require.Equal(t, "generator", emptied.readGenerator("first"))
	require.Contains(t, emptied.listAccounts(), "ana")
	require.FileExists(t, emptied.getFilePath("photo"))
}

func TestDamagedFileNeverReplacesAnIntactOne(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	agent.createMix("first", store.FirstLocalMix)
	agent.completeMix("first", "generator")
	agent.addFile("photo")
	synchronizeHomes(agent, standby)
	for _, path := range []string{agent.getFilePath("photo"), filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(agent.path)), "1000000001")} {
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	agent.restartHome(true)
	synchronizeHomes(agent, standby)
	require.Equal(t, "generator", agent.readGenerator("first"))
	require.Equal(t, standby.readContents(), agent.readContents())
}

func TestRemovedFileCanBeAddedAgain(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	for _, change := range []func(string){agent.addFile, agent.removeFile, agent.addFile} {
		change("photo")
		synchronizeHomes(agent, standby)
	}
	require.FileExists(t, standby.getFilePath("photo"))
}

func TestRepeatedRequestKeepsTheSuccessorsMix(t *testing.T) {
	t.Parallel()
	previous, successor := newTestHomes(t)
	takeOver(previous, successor)
	successor.createMix("coats", store.FirstLocalMix)
	successor.completeMix("coats", "confirmed")
	later := newMixRecord("coats", store.LastLocalMix) // A paused agent executes the first attempt when it resumes.
	later.Mix.Spec.CreatedUnixMs += time.Minute.Milliseconds()
	previous.putMix(later)
	previous.completeMix("coats", "cut off")
	returnAsStandby(previous, successor)
	previous.restartHome(true)
	require.Equal(t, "confirmed", previous.readGenerator("coats"))
	require.NotContains(t, previous.readContents(), itemKey{mixCollection, store.FormatMixKey(store.LastLocalMix)})
}
