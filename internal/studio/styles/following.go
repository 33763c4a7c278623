package styles

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// changePollInterval is the time within which a standby compares its directory with a new scan of the agent.
const changePollInterval = 100 * time.Millisecond

// FollowerConfig has the fields of Config that a standby needs, and the studio's ID. Records is only read.
type FollowerConfig struct {
	Home, Studio    string
	Records         *records.Store
	Data            DataSource
	Identity        HomeIdentity
	MaxScanInterval time.Duration
	Logger          *slog.Logger
}

// FollowDirectory tracks a standby's data directory until ctx ends, so that after a takeover it can tell a deletion from a lagging copy.
// It first removes the decoded images and the unfinished trainings of an earlier term, whose pairs the other home may delete.
func FollowDirectory(ctx context.Context, config FollowerConfig) {
	checkpointNames, _ := fs.Glob(os.DirFS(GetBaseDirectory(config.Home)), "*"+checkpointExtension) // The pattern is valid.
	err := os.RemoveAll(getImageDirectory(config.Home))
	for _, name := range checkpointNames {
		err = errors.Join(err, os.Remove(filepath.Join(GetBaseDirectory(config.Home), name)))
	}
	if err != nil {
		config.Logger.Warn("cannot remove the cached images and checkpoints", "error", err)
	}
	directory, isDirectory := config.Data.(DirectorySource)
	if !isDirectory {
		return
	}
	s := newScanner(&state{fingerprints: readFingerprints(config.Home), config: &Config{
		Home: config.Home, Records: config.Records, Identity: config.Identity, MaxScanInterval: config.MaxScanInterval, Logger: config.Logger,
	}}, string(directory))
	for previousDuration := time.Duration(0); ctx.Err() == nil; {
		startTime, version := time.Now(), s.getLastChangeVersion()
		if log, err := decisions.Open(decisions.Config{Studio: config.Studio, Store: config.Records, Logger: config.Logger}); err == nil {
			_, _ = s.compareDirectory(ctx, log.GetPolicy().Membership, func(*presence) {}) // A takeover reports a directory that cannot be read.
		}
		duration := time.Since(startTime)
		dueTime := time.Now().Add(s.config.computeScanInterval(min(duration, previousDuration)))
		for previousDuration = duration; time.Now().Before(dueTime) && s.getLastChangeVersion() == version; {
			if clock.Sleep(ctx, changePollInterval) != nil {
				return
			}
		}
	}
}
