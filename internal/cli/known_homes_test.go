package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestJoinForgetsTheStandbyThatItHasEnded(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	cluster, _ := startIdleCluster(t)
	administrator, owner := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, cluster.EnrollStudio("a").Home}
	target := agentclient.Target{Home: owner.path, CacheDirectory: getHomeCacheDirectory()}
	require.NoError(t, os.MkdirAll(target.CacheDirectory, 0o700))
	cachePath := filepath.Join(target.CacheDirectory, fmt.Sprintf("%.16x", sha256.Sum256([]byte(owner.path))))
	require.NoError(t, os.WriteFile(cachePath, []byte("00 https://127.0.0.1:1\n"), 0o600))
	require.True(t, target.IsStandbyKnown())
	owner.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "a", "--replace"), "--share-with", "all")
	require.False(t, target.IsStandbyKnown())
}
