package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestJoinNamesOnlyTheStudiosThatAreNeitherMembersNorInvited(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	administrator, owner := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, t.TempDir()}
	cluster.EnrollStudio("member")
	administrator.requireSuccess("admin", "invite", "invited")
	token := administrator.requireSuccess("admin", "invite", "studio-a")
	administrator.requireFailure("already belongs to admin", "studio", "join", token, "--share-with", "all")

	interruptJoin(t, owner, token, &apiv1.Sharing{Studios: []string{"invited", "member", "memebr"}})
	owner.requireFailure("still shares with invited,member,memebr", "studio", "join", token, "--share-with", "member")
	warnings := owner.requireWarnings("studio", "join", token, "--share-with", "member,invited,memebr")
	require.Contains(t, warnings, "Warning: --share-with names memebr, which is neither a member nor invited")
	require.Equal(t, 1, strings.Count(warnings, "Warning"))
}

func TestRepeatedJoinKeepsAWithdrawalThatTheCoordinatorLacks(t *testing.T) {
	administrator, owner := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}, testHome{t, t.TempDir()}
	join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all"}
	interruptJoin(t, owner, join[2], &apiv1.Sharing{IsSharedWithAll: true})
	credentials, err := pki.OpenCredentials(owner.path)
	require.NoError(t, err)
	require.NoError(t, credentials.UpdateProfile(func(profile *pki.Profile) { profile.Sharing = &apiv1.Sharing{} }))
	owner.requireFailure("still shares with none", join...)
	require.False(t, credentials.GetProfile().Sharing.GetIsSharedWithAll())
}

func TestJoinWithANewTokenKeepsTheNeedForApproval(t *testing.T) {
	administrator, owner := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}, testHome{t, t.TempDir()}
	joinStudio := func(flags ...string) string {
		return owner.requireSuccess(append([]string{"studio", "join",
			administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all"}, flags...)...)
	}
	joinStudio("--require-approval")
	require.Contains(t, joinStudio(), "after approval")
	require.NotContains(t, joinStudio("--require-approval=false"), "after approval")
}

func TestNewAuthorityIsRefusedByAConsortiumThatWasNeverRestored(t *testing.T) {
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	owner, keyless := testHome{t, studio.Home}, testHome{t, t.TempDir()}
	records, err := store.Open(vfs.Default, store.GetDirectory(keyless.path), store.FormatOwner(studio.Credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, records.Close())
	unrelated := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}
	join := []string{"studio", "join", unrelated.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all", "--new-authority"}

	owner.requireFailure("has never replaced its authority", join...)
	keyless.requireFailure("has never replaced its authority", join...)
	kept, err := pki.OpenCredentials(owner.path)
	require.NoError(t, err)
	require.Equal(t, studio.Credentials.GetAuthorityID(), kept.GetAuthorityID())
	testHome{t, t.TempDir()}.requireSuccess(join...)
}

func TestJoinInANewHomeEndsTheNeedForApprovalAtTheCoordinator(t *testing.T) {
	administrator, owner := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}, testHome{t: t}
	for _, flag := range []string{"--require-approval", "--require-approval=false"} {
		owner.path = t.TempDir()
		owner.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all", flag)
	}
	require.NotContains(t, administrator.requireSuccess("admin", "studio", "list"), "after approval")
	owner.startAgent("--data", t.TempDir())
	require.NotContains(t, owner.requireSuccess("studio", "status"), "after approval")
}

func TestNewAuthorityInvalidatesEveryKeyAndKeepsTheStudiosMixes(t *testing.T) {
	cluster, backupPath := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), filepath.Join(t.TempDir(), "backup")
	owners := []testHome{{t, cluster.EnrollStudio("studio-0").Home}, {t, cluster.EnrollStudio("studio-1").Home}}
	data := t.TempDir()
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(2*dataset.MinPairCount, 16)))
	startAgent := func(index int) func() { return owners[index].startQuickAgent(data) }
	stopFuncs := []func(){startAgent(0), startAgent(1)}
	owners[0].requireSuccess("mix", "create", "--with", "studio-1", "--id", "before", "--wait")
	administrator, stolen := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, filepath.Join(t.TempDir(), "stolen")}
	oldStudio, oldToken := cluster.EnrollStudio("studio-2"), administrator.requireSuccess("admin", "invite", "studio-3")
	administrator.requireSuccess("cluster", "backup", backupPath)
	cluster.StopNode("node-1")
	require.NoError(t, os.Rename(administrator.path, stolen.path))

	_, peerPort, err := net.SplitHostPort(cluster.Nodes[0].PeerAddress)
	require.NoError(t, err)
	testHome{t, t.TempDir()}.requireSuccess("cluster", "restore", backupPath, "--new-authority", "--output", cluster.Directory,
		"--node", "restored="+cluster.Nodes[0].ClientAddress+":"+peerPort)
	cluster.StartNode("restored")
	require.Regexp(t, `(?s)studio-0 +revoked.*studio-2 +revoked.*1 complete`,
		administrator.requireSuccess("cluster", "status", "--wait", "2m"))

	// A client that trusts the new authority is still refused with an old key.
	current, err := pki.OpenCredentials(administrator.path)
	require.NoError(t, err)
	for _, home := range []string{stolen.path, cluster.GetHome("node-1"), oldStudio.Home} {
		old, err := pki.OpenCredentials(home)
		require.NoError(t, err)
		config := old.GetClientTLS()
		config.RootCAs = current.GetClientTLS().RootCAs
		_, err = requestHealth(t, cluster.Nodes[0].ClientAddress, config)
		require.Error(t, err, home)
	}
	statusCode, err := requestHealth(t, cluster.Nodes[0].ClientAddress, current.GetClientTLS())
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, statusCode)
	testHome{t, t.TempDir()}.requireFailure("belongs to authority", "studio", "join", oldToken, "--share-with", "all")
	require.Regexp(t, `restore,,,admin\n(.*revoke,studio-\d,,\n){4}$`,
		administrator.requireSuccess("admin", "audit", "--events", "--format", "csv"))

	for i, owner := range owners {
		join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", fmt.Sprintf("studio-%d", i), "--replace"),
			"--share-with", "all"}
		owner.requireFailure("stop the agent", append(join, "--new-authority")...)
		stopFuncs[i]()
		owner.requireFailure("pass --new-authority", join...)
		owner.requireSuccess(append(join, "--new-authority")...)
		startAgent(i)
	}
	owners[0].requireSuccess("mix", "export", "before", filepath.Join(t.TempDir(), "before.safetensors"))
	owners[0].requireSuccess("mix", "create", "--with", "studio-1", "--id", "after", "--wait")
}

func requestHealth(t *testing.T, address string, config *tls.Config) (statusCode int, err error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+"/healthz", nil)
	require.NoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestReplacementHomeSharesOtherPairsOnlyAfterADecision(t *testing.T) {
	cluster, data := coordinatortest.StartCluster(t, 1), t.TempDir()
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(2, 16)))
	lostClient := cluster.EnrollStudio("studio-a").NewClient(t)
	require.NoError(t, lostClient.SetProfile(t.Context(), &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: 7}}}))
	administrator, owner := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, t.TempDir()}
	owner.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all")
	owner.startAgent("--data", data)
	waitForStyleState := func(text string) {
		coordinatortest.WaitUntil(t, "the style's state has "+text, func() bool {
			return strings.Contains(owner.requireSuccess("studio", "style", "list"), text)
		})
	}
	waitForStyleState("does not know which pairs were held back")
	owner.requireSuccess("studio", "share", "all")
	waitForStyleState("has 2 distinct sketches")
}

func TestNewHomeOfARemovedStudioSharesNoOtherPairs(t *testing.T) {
	cluster, data := coordinatortest.StartCluster(t, 1), t.TempDir()
	administrator, lost, owner := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, cluster.EnrollStudio("studio-a").Home}, testHome{t, t.TempDir()}
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(2, 16)))
	stopAgent := lost.startAgent("--data", data)
	lost.waitForOutput("pairs_shared", "studio", "events", "--json")
	stopAgent()
	_, err := cluster.Admin.RemoveStudio(t.Context(), "studio-a")
	require.NoError(t, err)
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(3, 16)))
	owner.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all")
	owner.startAgent("--data", data)
	owner.waitForOutput("does not know which pairs were held back", "studio", "style", "list")
}

func TestJoinKeepsTheRestrictionsOfHomeAndCoordinator(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	administrator := testHome{t, cluster.GetHome(admin.AdminHomeName)}
	for name, isProfileLost := range map[string]bool{"intact": false, "damaged": true, "intact2": false, "damaged2": true} {
		isRepeated := strings.HasSuffix(name, "2")
		studio, all := cluster.EnrollStudio(name), &apiv1.Sharing{IsSharedWithAll: true}
		owner, directory, coordinator := testHome{t, studio.Home}, pki.GetIdentityDirectory(studio.Home), studio.NewClient(t)
		homeRecords, err := migrate.OpenHome(studio.Home, slog.Default())
		require.NoError(t, err)
		log, err := decisions.OpenEnrolled(decisions.Config{Store: homeRecords}, studio.Credentials, coordinator, nil)
		require.NoError(t, err)
		log.BeginSession()
		require.NoError(t, log.Synchronize(t.Context()))
		for _, style := range []string{"kept", "withdrawn-here", "withdrawn-elsewhere"} {
			require.NoError(t, log.SetSharing(t.Context(), decisions.SharingCommand{Style: style, Sharing: all}))
		}
		remote := policy.ApplySharing(log.GetPolicy().Sharing, &policypb.Record{Sharing: policy.ListStyleSharing(nil, "withdrawn-elsewhere")})
		_, err = coordinator.CommitDecisions(t.Context(), log.GetPolicy().Point, &apiv1.CommitDecisionsRequest{Ids: []uint64{7}, Sharing: remote})
		require.NoError(t, errors.Join(err, log.Restrict(&policypb.Record{Sharing: policy.ListStyleSharing(nil, "withdrawn-here")}),
			log.SetForbidsPrivateRequests(t.Context(), "owner", true), homeRecords.Close()))

		join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", name, "--replace"), "--share-with", "b"}
		if isProfileLost {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "profile.json"), nil, 0o600))
			owner.requireFailure("credentials.pem away", join...)
			require.NoError(t, os.Remove(filepath.Join(directory, "credentials.pem")))
		}
		if isRepeated {
			interruptJoin(t, owner, join[2], &apiv1.Sharing{Studios: []string{"b"}})
		}
		require.Regexp(t, `^Style kept is still shared with all.\nJoined as \w+, sharing with b\.`, owner.requireSuccess(join...))
		stopAgent := owner.startAgent("--data", t.TempDir())
		require.Regexp(t, `"forbids_unshared_requests":\s*true`, owner.requireSuccess("studio", "policy", "--json"))
		stopAgent()
	}
}
