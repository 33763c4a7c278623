package coordinator

import (
	"os"
	"path/filepath"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// backupSource implements backup.Source.
type backupSource struct {
	*replica.Node
	owner *node
}

func (s backupSource) GetRoster() *apiv1.Roster {
	if !s.owner.server.CanServe() {
		return nil
	}
	roster, _ := s.owner.adminServer.ReadAppliedRoster() // The replica reports a failed read.
	return roster
}

func (s backupSource) GetRosterRevision() string {
	if !s.owner.server.CanServe() {
		return ""
	}
	return s.owner.adminServer.GetRosterRevision()
}

func (s backupSource) CountErasures() (count uint64) {
	_ = s.owner.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
		count = machine.CountUnsealedErasures()
		return nil
	})
	return count
}

func getDefaultBackupDirectory(home string) string { return filepath.Join(home, "backups") }

func getBackupMemoryPath(home string) string { return filepath.Join(home, "backup-directory") }

// initializeBackupMemory precedes the first write of the membership file. So a home with only that file has run an earlier release,
// which has used --backup-directory unless it has recently written to the default directory.
func initializeBackupMemory(config Config) error {
	usedDirectory := config.Backups.Directory
	if _, err := os.Stat(getMembershipPath(config.Home)); err != nil {
		usedDirectory = ""
	} else if info, err := os.Stat(getDefaultBackupDirectory(config.Home)); err == nil && time.Since(info.ModTime()) < 2*config.Backups.Interval {
		usedDirectory = ""
	}
	return backup.InitializeMemory(getBackupMemoryPath(config.Home), usedDirectory)
}

func (n *node) newBackupScheduler() *backup.Scheduler {
	schedule := n.config.Backups
	if schedule.Directory == "" {
		schedule.Directory = getDefaultBackupDirectory(n.config.Home)
	} else {
		schedule.MemoryPath = getBackupMemoryPath(n.config.Home)
	}
	if n.credentials.GetProfile().IsTrial { // A trial may have inherited the live node's name and directory.
		schedule.Interval = 0
	}
	return backup.NewScheduler(schedule, n.credentials, backupSource{Node: n.replica, owner: n}, n.config.Logger)
}

// addTaskStatus fills the fields of status that describe the node's background tasks.
func (n *node) addTaskStatus(status *apiv1.NodeStatus) {
	lastBackupTime, warnings := n.backups.GetStatus()
	status.Warnings = warnings
	if divergence := n.server.GetDivergence(); divergence != "" {
		status.Warnings = append(status.Warnings, "has stopped serving: "+divergence)
	}
	if !lastBackupTime.IsZero() {
		status.LastBackupUnixMs = lastBackupTime.UnixMilli()
	}
}
