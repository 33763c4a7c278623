//go:build unix

package upgrade

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// TestWriteNewIdentityFixture stores the files that only an outage, a recovery, a backup, a restore or a held pair creates. The
// packages that read them test them.
func TestWriteNewIdentityFixture(t *testing.T) {
	if *commitFlag == "" {
		t.Skip("needs -new-fixture")
	}
	binary, outputDirectory := buildCommit(t, *commitFlag), filepath.Join("testdata", "identity", *commitFlag)
	require.NoDirExists(t, outputDirectory)
	writeRejoinedHomeFixture(t, binary, filepath.Join(outputDirectory, "rejoined"))
	writeRemovedStudioFixture(t, binary, filepath.Join(outputDirectory, "removed"))
	writeTakenLineFixture(t, binary, filepath.Join(outputDirectory, "taken"))
	c := initCluster(t, binary, 3)
	c.restartNodes(binary, c.nodes...)
	c.startAgentWithHeldPair(binary)
	runCommand(t, c.directory, binary, "studio", "share", "none", "--home", "paris")
	c.backUpStudio(binary)

	c.processes["node-2"].Kill()
	c.processes["node-3"].Kill()
	require.Contains(t, runCommand(t, c.directory, binary, "studio", "share", "all", "--home", "paris"), "has not answered")
	c.processes["paris"].Kill()

	runCommand(t, c.directory, binary, "cluster", "recover", "--yes", "--home", admin.AdminHomeName)
	runCommand(t, c.directory, binary, "cluster", "backup", "cluster.backup", "--home", admin.AdminHomeName)
	c.processes["node-1"].Kill()
	_, peerPort, err := net.SplitHostPort(c.nodes[0].PeerAddress)
	require.NoError(t, err)
	runCommand(t, c.directory, binary, "cluster", "restore", "cluster.backup", "--output", "restored",
		"--node", "node-4="+c.nodes[0].ClientAddress+":"+peerPort, "--home", admin.AdminHomeName)

	require.NoError(t, os.CopyFS(filepath.Join(outputDirectory, "pairs"), os.DirFS(c.getPath("pairs"))))
	for name, home := range map[string]string{
		"profile.json": admin.AdminHomeName, "recoveries.json": admin.AdminHomeName,
		"sharing-pending": "paris", "style-membership.json": "paris", "style-definitions.json": "paris",
		"sharing-revision.json": "paris", "backup-history.json": "paris", "revisions-.json": "paris",
	} {
		copyFile(t, pki.GetIdentityDirectory(c.getPath(home)), pki.GetIdentityDirectory(outputDirectory), name)
	}
}

// writeRejoinedHomeFixture kills the agent of a home that has joined in place of a lost one, has merged its backup, has found other
// pairs than it expects, knows of a cancelled mix, and has sent a change of the consent.
func writeRejoinedHomeFixture(t *testing.T, binary, outputDirectory string) {
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	ctx, requester := coordinatortest.NewContext(t), c.startClient("lagos", nil)
	c.startAgentWithHeldPair(binary)
	c.backUpStudio(binary)
	c.processes["paris"].Kill()

	invitation, err := c.admin.InviteAgain(ctx, "paris", time.Hour)
	require.NoError(t, err)
	runCommand(t, c.directory, binary, "studio", "join", invitation.Token, "--share-with", "all", "--home", "rejoined")
	runCommand(t, c.directory, binary, "studio", "restore", "paris.age", "--passphrase-file", "passphrase.txt", "--home", "rejoined")
	require.FileExists(t, filepath.Join(pki.GetIdentityDirectory(c.getPath("rejoined")), "expected-revisions.json"))
	require.NoError(t, dataset.WritePairs(c.getPath("added"), synthetic.NewStudio(1, 0).RenderPairs(1, 16)))
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Rename(c.getPath("added/"+side+"/000000.png"), c.getPath("pairs/"+side+"/added.png")))
	}
	mix, err := requester.CreateMix(ctx, &apiv1.MixRequest{
		Id: "cancelled", Model: c.registerModel().GetManifest().GetName(),
		Cohort: []*apiv1.Share{{Studio: "lagos", WeightPpm: 1}, {Studio: "paris", WeightPpm: 1}},
	})
	require.NoError(t, err)
	_, err = requester.CancelMix(ctx, mix.GetSpec().GetNumber())
	require.NoError(t, err)
	home := c.getPath("rejoined")
	c.restartProcess("rejoined", binary, "studio", "run", "--data", c.getPath("pairs"), "--listen", "127.0.0.1:0")
	c.waitForStyleList(binary, "rejoined", "does not know which were held back")
	coordinatortest.WaitUntil(t, "the agent has logged the end of the mix", func() bool {
		contents, _ := os.ReadFile(filepath.Join(home, "ended-mixes-1"))
		return len(contents) > 24 // One entry marks the log as complete.
	})
	c.killAgentDuringChange(binary, "rejoined")

	copyFile(t, home, outputDirectory, "ended-mixes-1")
	for _, name := range []string{"style-membership.json", "expected-revisions.json", "backup-history.json", "sharing-revision.json"} {
		copyFile(t, pki.GetIdentityDirectory(home), pki.GetIdentityDirectory(outputDirectory), name)
	}
	// A fixture holds no certificate, so it has only the URI with the origin.
	credentials, err := tls.LoadX509KeyPair(
		filepath.Join(pki.GetIdentityDirectory(home), "credentials.pem"), filepath.Join(pki.GetIdentityDirectory(home), "credentials.pem"))
	require.NoError(t, err)
	require.Len(t, credentials.Leaf.URIs, 1)
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, "certificate-uri.txt"), []byte(credentials.Leaf.URIs[0].String()), 0o644))
}

// writeRemovedStudioFixture kills the agent of a studio that was removed during two mixes and has joined again. Mix 1 has been
// cancelled since, and mix 2 is live for the other studios.
func writeRemovedStudioFixture(t *testing.T, binary, outputDirectory string) {
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	ctx, requester, home := coordinatortest.NewContext(t), c.startClient("lagos", nil), c.getPath("paris")
	c.enrollStudio("osaka")
	c.startAgentWithHeldPair(binary)
	modelName := c.registerModel().GetManifest().GetName()
	for _, id := range []string{"cancelled", "live"} {
		mix, err := requester.CreateMix(ctx, &apiv1.MixRequest{Id: id, Model: modelName, Cohort: []*apiv1.Share{
			{Studio: "lagos", WeightPpm: 1}, {Studio: "paris", WeightPpm: 1}, {Studio: "osaka", WeightPpm: 1},
		}})
		require.NoError(t, err)
		coordinatortest.WaitUntil(t, "the agent shows the mix", func() bool {
			return exec.CommandContext(ctx, binary, "mix", "status", fmt.Sprint(mix.GetSpec().GetNumber()), "--home", home).Run() == nil
		})
	}
	waitForLogEntries := func(entryCount int) {
		const entryBytes = 24
		coordinatortest.WaitUntil(t, fmt.Sprintf("the log of ended mixes has %d entries", entryCount), func() bool {
			contents, _ := os.ReadFile(filepath.Join(home, "ended-mixes-1"))
			return len(contents) == entryCount*entryBytes
		})
	}
	runCommand(t, c.directory, binary, "studio", "leave", "paris", "--home", home)
	waitForLogEntries(5) // Each mix has an entry for its state and one for its drop, and one marks the log as complete.
	c.processes["paris"].Kill()
	_, err := requester.CancelMix(ctx, 1)
	require.NoError(t, err)

	invitation, err := c.admin.InviteAgain(ctx, "paris", time.Hour)
	require.NoError(t, err)
	runCommand(t, c.directory, binary, "studio", "join", invitation.Token, "--share-with", "all", "--home", home)
	c.restartProcess("paris", binary, "studio", "run", "--data", c.getPath("pairs"), "--listen", "127.0.0.1:0")
	waitForLogEntries(6)
	c.processes["paris"].Kill()
	copyFile(t, home, outputDirectory, "ended-mixes-1")
}

// writeTakenLineFixture kills the agent after the style trial has taken the line nda from the private style client, and the directory
// catalog from the default style.
func writeTakenLineFixture(t *testing.T, binary, outputDirectory string) {
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	names := []string{"nda", "archive", "catalog"}
	require.NoError(t, dataset.WritePairs(c.getPath("pairs"), synthetic.NewStudio(1, 0).RenderPairs(len(names), 16)))
	for index, name := range names {
		for _, side := range []string{"pairs/photos/", "pairs/sketches/"} {
			require.NoError(t, os.Mkdir(c.getPath(side+name), 0o755))
			require.NoError(t, os.Rename(c.getPath(fmt.Sprintf("%s%06d.png", side, index)), c.getPath(side+name+"/"+name+"-0.png")))
		}
	}
	c.enrollStudio("paris")
	c.restartProcess("paris", binary, "studio", "run", "--data", c.getPath("pairs"), "--listen", "127.0.0.1:0")
	c.waitForStyleList(binary, "paris", "(default)")
	runCommand(t, c.directory, binary, "studio", "style", "add", "client", "nda", "archive", "--home", "paris")
	runCommand(t, c.directory, binary, "studio", "style", "add", "trial", "nda", "catalog", "--home", "paris")
	c.processes["paris"].Kill()

	require.NoError(t, os.CopyFS(filepath.Join(outputDirectory, "pairs"), os.DirFS(c.getPath("pairs"))))
	for _, name := range []string{"style-membership.json", "style-definitions.json"} {
		copyFile(t, pki.GetIdentityDirectory(c.getPath("paris")), pki.GetIdentityDirectory(outputDirectory), name)
	}
}

// killAgentDuringChange kills the running agent between the record of a request for a change of the consent and its reply.
func (c *cluster) killAgentDuringChange(binary, homeName string) {
	hasSentChange := func() bool {
		contents, _ := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(c.getPath(homeName)), "sharing-revision.json"))
		return strings.Contains(string(contents), "sent_change_ids")
	}
	ctx := coordinatortest.NewContext(c.t)
	command := exec.CommandContext(ctx, binary, "studio", "share", "all", "--style", "flats", "--home", c.getPath(homeName))
	require.NoError(c.t, command.Start())
	for !hasSentChange() {
		require.NoError(c.t, ctx.Err())
	}
	c.processes[homeName].Kill()
	require.Error(c.t, command.Wait())
	require.True(c.t, hasSentChange(), "the reply preceded the kill, so write the fixture again")
}

func copyFile(t *testing.T, sourceDirectory, outputDirectory, name string) {
	contents, err := os.ReadFile(filepath.Join(sourceDirectory, name))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(outputDirectory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, name), contents, 0o644))
}

func (c *cluster) backUpStudio(binary string) {
	require.NoError(c.t, os.WriteFile(c.getPath("passphrase.txt"), []byte("a long passphrase"), 0o600))
	runCommand(c.t, c.directory, binary, "studio", "backup", "paris.age", "--passphrase-file", "passphrase.txt", "--home", "paris")
}

func (c *cluster) waitForStyleList(binary, homeName, expectedText string) {
	coordinatortest.WaitUntil(c.t, "studio style list prints "+expectedText, func() bool {
		output, _ := exec.CommandContext(c.t.Context(), binary, "studio", "style", "list", "--home", c.getPath(homeName)).Output()
		return strings.Contains(string(output), expectedText)
	})
}

// startAgentWithHeldPair starts the studio paris, and moves one pair of its private style anna into its shared default style.
func (c *cluster) startAgentWithHeldPair(binary string) {
	const pairCount, imageSize = 2, 16
	random := rand.NewChaCha8([32]byte{})
	for _, directory := range []string{"pairs", "pairs/styles/anna"} {
		pairs := dataset.NewPairs(pairCount, imageSize)
		for index := range pairCount {
			_, _ = random.Read(pairs.GetPhoto(index))
			_, _ = random.Read(pairs.GetSketch(index)[:imageSize])
		}
		require.NoError(c.t, dataset.WritePairs(c.getPath(directory), pairs))
	}
	require.NoError(c.t, os.WriteFile(c.getPath("pairs/styles/flats.txt"), []byte("000001.png\n"), 0o644))
	c.enrollStudio("paris")
	c.restartProcess("paris", binary, "studio", "run", "--data", c.getPath("pairs"), "--listen", "127.0.0.1:0")
	c.waitForStyleList(binary, "paris", "anna")
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(c.t, os.Rename(c.getPath("pairs/styles/anna/"+side+"/000000.png"), c.getPath("pairs/"+side+"/moved.png")))
	}
	c.waitForStyleList(binary, "paris", "held back")
}

// TestWriteNewEndLogFixture kills the requester of a mix that has ended without member 2, and stores its log of ended mixes.
func TestWriteNewEndLogFixture(t *testing.T) {
	if *commitFlag == "" {
		t.Skip("needs -new-fixture")
	}
	binary, outputDirectory := buildCommit(t, *commitFlag), filepath.Join("testdata", "identity", *commitFlag, "partial")
	require.NoDirExists(t, outputDirectory)
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	require.NoError(t, dataset.WritePairs(c.getPath("pairs"), synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	for _, id := range []string{"paris", "lagos", "osaka"} {
		c.enrollStudio(id)
		c.restartProcess(id, binary, "studio", "run", "--data", c.getPath("pairs"), "--listen", "127.0.0.1:0")
		coordinatortest.WaitUntil(t, "the agent shares its style", func() bool {
			return exec.CommandContext(t.Context(), binary, "studio", "share", "all", "--home", c.getPath(id)).Run() == nil
		})
	}
	runCommand(t, c.directory, binary, "studio", "pause", "--home", "osaka")
	runCommand(t, c.directory, binary, "mix", "create", "--with", "lagos,osaka", "--id", "partial", "--rounds", "2", "--home", "paris")
	runCommand(t, c.directory, binary, "mix", "finish", "partial", "--without", "osaka", "--home", "paris")
	t.Log(runCommand(t, c.directory, binary, "mix", "status", "partial", "--wait", "--home", "paris"))
	c.processes["paris"].Kill()
	copyFile(t, c.getPath("paris"), outputDirectory, "ended-mixes-1")
}
