package cli

import (
	"bytes"
	"encoding/json"
	"image/png"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

func readTestFile(t *testing.T, elements ...string) []byte {
	contents, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return contents
}

func TestDesignerAndOwnerCommands(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	requester, member := testHome{t, cluster.EnrollStudio("studio-a").Home}, testHome{t, cluster.EnrollStudio("studio-b").Home}
	directory := t.TempDir()
	data, sketches := filepath.Join(directory, "data"), filepath.Join(directory, "drawn")
	photos := filepath.Join(data, dataset.PhotosDirectory)
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(257, 16)))
	requester.requireFailure("no agent is running", "mix", "list")
	requester.requireFailure("expected a loopback address", "studio", "run", "--data", data, "--listen", ":0")
	stopRequester := requester.startQuickAgent(data)
	member.startQuickAgent(data)

	requester.requireFailure("leave nothing for your own studio", "mix", "create", "--with", "studio-b=100%")
	requester.requireFailure("see `sketchmix mix partners`", "mix", "create", "--with", "studoi-b")
	requester.requireFailure("by commas without spaces", "mix", "create", "--with", "studio-b,", "studio-c")
	requester.requireFailure("expected a URL", "mix", "list", "--agent", "127.0.0.1:7460", "--token", "token")
	status := requester.requireSuccess("mix", "create", "--with", "Studio-B = 25%", "--id", "coats", "--name", "Spring coats",
		"--wait")
	require.Regexp(t, `State +complete`, status)
	require.Regexp(t, `studio-a +75.0% +75.0%`, status)
	require.Regexp(t, `coats +Spring coats +complete +100%`, requester.requireSuccess("mix", "list"))
	require.Regexp(t, `studio-a +owner`, member.requireSuccess("studio", "mixes"))
	require.Regexp(t, `Total: \d+ bytes \([1-9]\d* in deltas`, member.requireSuccess("studio", "ledger"))
	line, _, _ := strings.Cut(member.requireSuccess("studio", "ledger", "--json", "--since", "1d"), "\n")
	require.True(t, json.Valid([]byte(line)), line)
	require.Regexp(t, `^Warning: studoi-c has not joined .*\n$`,
		member.requireWarnings("studio", "share", "studio-a,studio-b,studoi-c"))
	require.Contains(t, member.requireSuccess("studio", "share", "none"), "Now sharing with")

	token := strings.TrimSpace(requester.requireSuccess("studio", "account", "add", "maria"))
	requester.requireFailure("only an owner", "studio", "share", "all", "--token", token)
	require.Contains(t, requester.requireSuccess("draw", "spring coats", photos, "--output", sketches, "--token", token), ": 257")
	blend := readTestFile(t, sketches, "000256.png")
	require.Contains(t, string(blend), "sketchmix_shares\x000.75,0.25")
	photo := filepath.Join(photos, "000256.png")
	requester.requireSuccess("draw", "coats", photo, "--output", sketches, "--weights", "studio-b")
	blendImage, err := png.Decode(bytes.NewReader(blend))
	require.NoError(t, err)
	pureImage, err := png.Decode(bytes.NewReader(readTestFile(t, sketches, "000256.png")))
	require.NoError(t, err)
	require.NotEqual(t, blendImage, pureImage)
	requester.requireFailure("has no style of", "draw", "coats", photo, "--weights", "studio-c=1")
	requester.requireFailure("sum to 30%", "draw", "coats", photo, "--weights", "studio-b=30%")
	requester.requireFailure("expected a directory", "draw", "coats", photo, "--output", "sketch.png")

	original := readTestFile(t, photo)
	requester.requireFailure("1 of 1 photos were not drawn", "draw", "coats", photo, "--output", photos)
	require.Equal(t, original, readTestFile(t, photo))
	corrupt := filepath.Join(directory, "corrupt.jpg")
	require.NoError(t, os.WriteFile(corrupt, []byte("text"), 0o600))
	requester.requireFailure("1 of 2 photos were not drawn", "draw", "coats", corrupt, photo, "--output", sketches)
	require.Equal(t, blend, readTestFile(t, sketches, "000256.png"))

	namesake := filepath.Join(directory, "000256.png")
	require.NoError(t, os.WriteFile(namesake, readTestFile(t, photos, "000001.png"), 0o600))
	require.Contains(t, requester.requireWarnings("draw", "coats", namesake, "--output", sketches), "000256-2.png")
	require.Equal(t, blend, readTestFile(t, sketches, "000256.png"))
	require.Equal(t, readTestFile(t, sketches, "000001.png"), readTestFile(t, sketches, "000256-2.png"))

	exported := filepath.Join(directory, "coats.safetensors")
	requester.requireSuccess("mix", "export", "coats", exported)
	requester.requireFailure("is not replaced", "mix", "export", "coats", exported)
	tensors, err := safetensors.DecodeTensors(readTestFile(t, exported))
	require.NoError(t, err)
	require.NotEmpty(t, tensors)

	pureExport, offline := filepath.Join(directory, "pure.safetensors"), filepath.Join(directory, "offline")
	requester.requireSuccess("mix", "export", "coats", pureExport, "--weights", "studio-a=1,studio-b=6", "--seed", "3")
	requester.requireSuccess("draw", "coats", photo, "--output", sketches, "--weights", "studio-a=1,studio-b=6", "--seed", "3")
	testHome{t, t.TempDir()}.requireSuccess("draw", pureExport, photo, "--output", offline)
	require.Equal(t, readTestFile(t, sketches, "000256.png"), readTestFile(t, offline, "000256.png"))

	scryptWorkFactor = 10
	archive, passphrase := filepath.Join(directory, "studio.age"), filepath.Join(directory, "passphrase.txt")
	require.NoError(t, os.WriteFile(passphrase, []byte("\ufeffa long passphrase\r\n"), 0o600))
	requester.requireSuccess("studio", "backup", archive, "--passphrase-file", passphrase)
	stopRequester()
	require.NotContains(t, string(readTestFile(t, archive)), "PRIVATE KEY")
	require.NoError(t, os.WriteFile(passphrase, []byte("a long passphrase"), 0o600))
	replacement := testHome{t, filepath.Join(directory, "replacement")}
	replacement.requireSuccess("studio", "restore", archive, "--passphrase-file", passphrase)
	cluster.StopNode("node-1")
	replacement.startAgent("--data", data)
	replacement.requireSuccess("draw", "spring coats", photo, "--output", filepath.Join(directory, "restored"), "--token", token)
	require.Equal(t, blend, readTestFile(t, directory, "restored", "000256.png"))
	_, shareWarnings, err := executeInHome(t.Context(), replacement.path, "", "studio", "share", "studoi-b")
	require.ErrorIs(t, err, errUnconfirmed)
	require.Contains(t, shareWarnings, "the spelling of the studio IDs is not checked")
}

func TestEachPhotoGetsItsOwnSketchFile(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, path := range []string{"in/coat.jpg", "in/Coat.png", "in/fall/dress.JPG", "in/out/old.png", "in/notes.psd",
		"in/.DS_Store", "other/dress.jpg", "other/coat.jpg"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("image"), 0o600))
	}
	require.NoError(t, os.WriteFile("in/out/old.png", []byte(earlierSketch), 0o600))
	var warnings strings.Builder
	items, err := listDrawItems([]string{"in/", "other/dress.jpg", "./in/coat.jpg"}, "in/out", ".png", &warnings)
	require.NoError(t, err)
	require.Regexp(t, `^ignored in.notes\.psd: extension ".psd" .*\n$`, warnings.String())
	var paths []string
	for _, item := range items {
		paths = append(paths, filepath.ToSlash(item.sketchPath))
	}
	require.ElementsMatch(t, []string{"in/out/coat.jpg.png", "in/out/Coat.png.png", "in/out/fall/dress.png", "in/out/dress.png"},
		paths)
	_, err = listDrawItems([]string{"in/coat.jpg", "other/coat.jpg"}, "out", ".png", io.Discard)
	require.ErrorContains(t, err, "would both be drawn to")
}

func TestJoinRefusesAWrongDataDirectoryBeforeItUsesTheToken(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	token := strings.TrimSpace(testHome{t, cluster.GetHome(admin.AdminHomeName)}.requireSuccess("admin", "invite", "studio-a"))
	testHome{t, t.TempDir()}.requireFailure(`has no "photos" subdirectory`, "studio", "join", token, "--data", t.TempDir(),
		"--share-with", "all")
	require.Contains(t, testHome{t, t.TempDir()}.requireSuccess("studio", "join", token, "--share-with", "all"), "--data DIR")
}

func TestCommandsReachTheLANListenerOnlyWithItsFingerprint(t *testing.T) {
	owner := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}
	owner.startAgent("--synthetic", "--lan-listen", "127.0.0.1:0")
	var page pageLinks
	require.NoError(t, json.Unmarshal([]byte(owner.requireSuccess("studio", "page", "--json")), &page))
	url, _, _ := strings.Cut(page.Links[0], "/#")
	token := owner.requireSuccess("studio", "account", "add", "maria")
	buildArguments := func(url, fingerprint string) []string {
		return []string{"studio", "status", "--token", token, "--agent", url, "--agent-fingerprint", fingerprint}
	}

	designer := testHome{t, t.TempDir()}
	require.Regexp(t, `Account +maria`, designer.requireSuccess(buildArguments(url, page.CertificateFingerprint)...))
	designer.requireSuccess(buildArguments(url, strings.ToLower(strings.ReplaceAll(page.CertificateFingerprint, " ", ":")))...)
	designer.requireFailure("pass --agent-fingerprint", buildArguments(url, "")...)
	designer.requireFailure("has another fingerprint", buildArguments(url, strings.Repeat("00", 32))...)
	designer.requireFailure("64 hexadecimal digits", buildArguments(url, "00")...)
	designer.requireFailure("expected https://",
		buildArguments(strings.Replace(url, "https", "http", 1), page.CertificateFingerprint)...)
}

func TestTokenIsNotSentUnencryptedToAnotherMachine(t *testing.T) {
	for url, expected := range map[string]bool{
		"http://agent.example.org:7443": true, "http://192.0.2.1:7443/": true,
		"https://agent.example.org:7443": false, "http://127.0.0.1:7460/": false, "http://localhost:7460": false,
		"http://[::1]:7460": false,
	} {
		command := attachAgentCall(&cobra.Command{}, nil)
		require.NoError(t, command.ParseFlags([]string{"--agent", url, "--token", "token"}))
		_, err := openAgent(command)
		require.Equal(t, expected, err != nil, url)
	}
}
