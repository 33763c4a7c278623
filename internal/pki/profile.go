package pki

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
)

// profileFormatVersion 2 adds the checksum, is_trial and the pending changes, and marks the homes of a restore that has merged its
// rosters.
const profileFormatVersion = 2

// studioProfileFormatVersion marks the home of a studio whose records are in a store that earlier releases would ignore.
const studioProfileFormatVersion = 3

// ReplacementPeriod is how long the addresses of replaced nodes are contacted. In time, they pass to other machines.
const ReplacementPeriod = 30 * 24 * time.Hour

// Node names a coordinator node and its addresses, as HOST:PORT.
type Node struct {
	Name          string `json:"name"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
}

// Profile is the part of an identity that is not a key.
type Profile struct {
	FormatVersion int `json:"format_version"`
	// Nodes are the last known members of the cluster. Only nodes and the administrator have them.
	Nodes []Node `json:"nodes,omitempty"`
	// AddressChanges were made offline, so the replicated membership does not have them.
	AddressChanges []AddressChange `json:"address_changes,omitempty"`
	// IssuedSubjects are the administrators and monitors that this home has certified. See FormatSubject.
	IssuedSubjects []string `json:"issued_subjects,omitempty"`
	// ReplacedAddresses are the client addresses of the clusters that restores have replaced, the latest at RestoreTime.
	ReplacedAddresses []string  `json:"replaced_addresses,omitempty"`
	RestoreTime       time.Time `json:"restore_time,omitzero"`
	// RestoreCount is that of the latest restore from or into this home, whose only other record may be the revocation list.
	RestoreCount uint32 `json:"restore_count,omitempty"`
	// IsTrial marks the homes of a trial restore, whose nodes write no scheduled backup.
	IsTrial bool `json:"is_trial,omitempty"`
	// PendingRevocations are the nodes whose removal this home has begun, and whose certificates it has not revoked yet.
	PendingRevocations []Revocation `json:"pending_revocations,omitempty"`
	// PendingAdmissions are the nodes whose admission this home has begun, and whose homes it has not created yet.
	PendingAdmissions []Node `json:"pending_admissions,omitempty"`

	// The remaining fields belong to studios.

	// Addresses are the last known client addresses of the nodes.
	Addresses []string `json:"addresses,omitempty"`
	// DataDirectory is the absolute path of the studio's photos and sketches. It may be empty.
	DataDirectory string `json:"data_directory,omitempty"`
	// ProxyURL is the --proxy of the last join, which the agent uses unless it has its own.
	ProxyURL string `json:"proxy_url,omitempty"`
	// AgentProxyURL is the proxy of the agent's last run, unless that has always been ProxyURL.
	AgentProxyURL *string `json:"agent_proxy_url,omitempty"`
	// HasOfflineUseNotice is set by a join that has told the owner of deposits.
	HasOfflineUseNotice bool `json:"has_offline_use_notice,omitempty"`
	// ConsortiumID is empty unless the consortium has replaced its authority. See GetConsortiumID.
	ConsortiumID string `json:"consortium_id,omitempty"`
	// EnrollmentFingerprint is set in a home that has joined as a standby. See GetEnrollmentFingerprint.
	EnrollmentFingerprint []byte `json:"enrollment_fingerprint,omitempty"`
	// Sharing is the owner's consent.
	Sharing *apiv1.Sharing `json:"sharing,omitempty"`
}

// GetAgentProxyURL returns the proxy through which the studio's agent reaches the coordinator.
func (p Profile) GetAgentProxyURL() string { return *cmp.Or(p.AgentProxyURL, &p.ProxyURL) }

// SetAgentProxyURL stores the result of GetAgentProxyURL, if it has changed.
func (c *Credentials) SetAgentProxyURL(url string) error {
	if c.GetProfile().GetAgentProxyURL() == url {
		return nil
	}
	return c.UpdateProfile(func(profile *Profile) { profile.AgentProxyURL = &url })
}

// AddressChange gives a member of the replicated membership other addresses.
type AddressChange struct {
	From Node `json:"from"`
	To   Node `json:"to"`
}

// ResolveNode returns the current addresses of a member.
func (p Profile) ResolveNode(member Node) Node {
	for _, change := range p.AddressChanges {
		if change.From == member {
			return change.To
		}
	}
	return member
}

// GetProfile returns the profile in the home, or the previous one while that file is unreadable. The caller must not
// modify its slices.
func (c *Credentials) GetProfile() Profile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.loadProfile()
}

// UpdateProfile durably changes the profile.
func (c *Credentials) UpdateProfile(update func(*Profile)) error {
	return c.RunWithHomeLock(func() error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		profile := c.loadProfile()
		update(&profile)
		if c.home != "" {
			if err := writeProfile(c.home, profile); err != nil {
				return err
			}
		}
		c.profile = profile
		return nil
	})
}

// GetConsortiumID identifies the consortium to which a studio's state belongs: it is the ID of the first authority
// that the studio joined.
func (c *Credentials) GetConsortiumID() string {
	return cmp.Or(c.GetProfile().ConsortiumID, c.GetAuthorityID())
}

// GetAddresses returns the last known client addresses of the nodes.
func (c *Credentials) GetAddresses() []string {
	profile := c.GetProfile()
	addresses := slices.Clone(profile.Addresses)
	for _, node := range profile.Nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

// SetAddresses stores a studio's client addresses of the nodes, if they have changed.
func (c *Credentials) SetAddresses(addresses []string) error {
	if slices.Equal(c.GetProfile().Addresses, addresses) {
		return nil
	}
	return c.UpdateProfile(func(profile *Profile) { profile.Addresses = slices.Clone(addresses) })
}

func (c *Credentials) loadProfile() Profile {
	if c.home != "" {
		if profile, err := readProfile(c.home); err == nil {
			c.profile = profile
		}
	}
	return c.profile
}

// ReadProfile returns the profile of home, which is empty if that cannot be read. It needs no credentials.
func ReadProfile(home string) Profile {
	profile, err := readProfile(home)
	if err != nil {
		return Profile{}
	}
	return profile
}

// ReadRestoreCount returns the RestoreCount in the profile of home, or 0 if that cannot be read. It needs no credentials.
func ReadRestoreCount(home string) uint32 {
	return ReadProfile(home).RestoreCount
}

func readProfile(home string) (profile Profile, err error) {
	err = jsonfile.ReadFile(filepath.Join(GetIdentityDirectory(home), profileFile), studioProfileFormatVersion, &profile)
	return profile, err
}

// MigrateStudioProfile makes earlier releases refuse the home of a studio. They already refuse one without an intact profile.
func MigrateStudioProfile(home string) error {
	profile, err := readProfile(home)
	if errors.Is(err, jsonfile.ErrNewerFormat) {
		return err
	}
	if err == nil && len(profile.Addresses) > 0 && profile.FormatVersion < studioProfileFormatVersion {
		profile.FormatVersion = studioProfileFormatVersion
		return writeProfile(home, profile)
	}
	return nil
}

func writeProfile(home string, profile Profile) error {
	path := filepath.Join(GetIdentityDirectory(home), profileFile)
	isMigratedStudio := profile.FormatVersion >= profileFormatVersion && len(profile.Addresses) > 0
	if isMigratedStudio || !profile.RestoreTime.IsZero() || profile.IsTrial ||
		len(profile.PendingRevocations)+len(profile.PendingAdmissions) > 0 {
		profile.FormatVersion = max(profile.FormatVersion, profileFormatVersion)
		return jsonfile.WriteFile(path, profile)
	}
	profile.FormatVersion = 1 // During an upgrade, either release may open a home that needs no more.
	return jsonfile.WriteFileWithoutChecksum(path, profile)
}
