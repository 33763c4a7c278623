package admin

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// recoveriesFormatVersion 2 replaces the records of plans with seals.
const recoveriesFormatVersion = 2

// recoveriesFile holds the seal of every recovery that this home may have started.
type recoveriesFile struct {
	FormatVersion int `json:"format_version"`
	// Seals are keyed by cluster ID.
	Seals           map[string][]protocol.Seal `json:"seals"`
	Version1Records []struct {
		ClusterID   string            `json:"cluster_id"`
		Term        uint64            `json:"term"`
		SurvivorIDs map[string]uint64 `json:"survivor_ids"`
	} `json:"recoveries,omitempty"`
}

func (c *Client) getRecoveriesPath() string {
	return filepath.Join(pki.GetIdentityDirectory(c.home), "recoveries.json")
}

func (c *Client) readSeals() (map[string][]protocol.Seal, error) {
	stored := recoveriesFile{Seals: map[string][]protocol.Seal{}}
	if err := jsonfile.ReadFile(c.getRecoveriesPath(), recoveriesFormatVersion, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	rollbackCounts := map[string]uint32{}
	for _, record := range stored.Version1Records {
		seal := protocol.BuildLapsedSeal(record.Term)
		for name, id := range record.SurvivorIDs { // The record does not say which were voters.
			seal.VoterSets = append(seal.VoterSets, map[string]uint64{name: id})
		}
		rollbackCounts[record.ClusterID] += seal.RollbackCount
		seal.RollbackCount = rollbackCounts[record.ClusterID]
		stored.Seals[record.ClusterID] = append(stored.Seals[record.ClusterID], seal)
	}
	return stored.Seals, nil
}

// storeSeals adds to the home's seals of a cluster. Without additions, it checks that it can.
func (c *Client) storeSeals(clusterID string, additions ...protocol.Seal) error {
	return c.credentials.RunWithHomeLock(func() error {
		seals, err := c.readSeals()
		if err != nil {
			return err
		}
		seals[clusterID] = append(seals[clusterID], additions...)
		return jsonfile.WriteFile(c.getRecoveriesPath(), recoveriesFile{FormatVersion: recoveriesFormatVersion, Seals: seals})
	})
}
