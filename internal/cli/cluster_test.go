package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestRevokingAMisspelledNameFailsAndTheRevokedLearnWhy(t *testing.T) {
	administrator, maria := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}, t.TempDir()
	administrator.requireSuccess("cluster", "certificate", "issue", "admin", "maria", maria)
	administrator.requireFailure("no record of", "cluster", "certificate", "revoke", "admin", "mraia")
	require.JSONEq(t, "[]", testHome{t, maria}.requireSuccess("admin", "usage", "--json"))
	require.Equal(t, "\ufeffstudio,style,partner,mix_count,sketch_count,export_count", strings.TrimSpace(
		testHome{t, maria}.requireSuccess("admin", "usage", "--by-style", "--format", "csv")))
	require.JSONEq(t, `{"role": "admin", "name": "maria"}`,
		administrator.requireSuccess("cluster", "certificate", "revoke", "admin", "maria", "--json"))
	require.Regexp(t, `admin maria +true`, administrator.requireSuccess("cluster", "certificate", "list"))
	testHome{t, maria}.requireFailure("is revoked", "cluster", "status")
}

func TestNodeListensBehindItsAddressAndBacksUpWithoutAnAdmin(t *testing.T) {
	directory := t.TempDir()
	home := filepath.Join(directory, "node-1")
	node := testHome{t, home}
	node.requireSuccess("cluster", "init", "--output", directory, "--node", "node-1=node.invalid:443:7401")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, admin.AdminHomeName)))
	ctx, stopNode := context.WithCancel(t.Context())
	defer stopNode()
	logs := make(chan string, 1)
	go func() {
		_, log, err := executeInHome(ctx, home, "", "coordinator", "run", "--listen", "127.0.0.1:0",
			"--peer-listen", "127.0.0.1:0")
		assert.NoError(t, err)
		logs <- log
	}()
	var paths []string
	coordinatortest.WaitUntil(t, "the node has written a backup", func() bool {
		paths, _ = filepath.Glob(filepath.Join(home, "backups", "*.backup"))
		return len(paths) > 0
	})
	stopNode()
	require.Regexp(t, `client_address=127.0.0.1:\d+ peer_address=127.0.0.1:`, <-logs)

	node.requireSuccess("cluster", "restore", paths[0], "--new-authority", "--output", t.TempDir(), "--node", "a=node.invalid")
	require.Contains(t, node.requireSuccess("cluster", "backup", filepath.Join(directory, "backup"), "--offline"),
		"may lack the newest")
}

func TestDateRangeIncludesItsLastDay(t *testing.T) {
	start, end, err := parseDateRange("2027-01-31", "2027-01-31")
	require.NoError(t, err)
	require.Equal(t, 24*time.Hour, end.Sub(start))
	_, _, err = parseDateRange("2027-02-01", "2027-01-31")
	require.ErrorContains(t, err, "is later than")
	_, _, err = parseDateRange("", "31.1.2027")
	require.ErrorContains(t, err, `--to is "31.1.2027"`)
}

func TestRecoveryOfAHealthyClusterPrintsOnlyJSON(t *testing.T) {
	administrator := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}
	administrator.requireSuccess("cluster", "status", "--wait", "1m")
	require.JSONEq(t, `{"is_changed": false, "may_have_lost_writes": false, "missing_nodes": [], "retired_nodes": []}`,
		administrator.requireSuccess("cluster", "recover", "--json"))
}
