package protocol

import (
	"strings"
)

// Roles of a member.
const (
	RoleLeader   = "leader"
	RoleFollower = "follower"
	RoleLearner  = "learner"
)

// MemberStatus describes one member as this node sees it.
type MemberStatus struct {
	Peer
	// ID is 0 for a node that was admitted and has not joined.
	ID   uint64
	Role string
	// IsHealthy reports that the member recently announced that it can serve.
	IsHealthy bool
	// Stage is the committed step of the member's suspension.
	Stage Stage
	// Degradation is the cause in the member's recent ping, or "".
	Degradation string
	// Metadata is read-only and comes from the member's latest ping, however old. It is nil before the first one, and
	// after a change of ID until the next.
	Metadata []byte
}

// Status is a node's view of the cluster.
type Status struct {
	Name, ClusterID, LeaderName                            string
	IsLeader                                               bool
	Term, FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	Members                                                []MemberStatus
	// CanServe reports that the node has recovered, is not suspended, is in contact with a leader, and has working storage.
	CanServe bool
	// IsRecovering reports that the node has not caught up and become a voter since it started.
	IsRecovering bool
	// WaitingFor names the peers that a recovering node waits for.
	WaitingFor []string
	Wait       Wait
	// WitnessNonce is nonzero while the node collects testimonies.
	WitnessNonce uint64
	// Generation is what clients pin. It is zero while a member may lack protocol version 3, because that announces none.
	Generation Generation
	// HasNoData reports that the data directory is empty, or that no snapshot has filled it yet.
	HasNoData bool
	// Incarnation identifies this run, LastTerm is the term of the entry at LastIndex, and MembershipIndex identifies Members.
	Incarnation, LastTerm, MembershipIndex uint64
	// Log is what an administrator's recovery needs to know of this node.
	Log LogSummary
	// Degradation is the cause for which this node is much slower than its peers, or "".
	Degradation string
	// IsDraining reports that the node is degraded and should send its clients to a peer that is not.
	IsDraining bool
	// IsKeepingUp reports that the node can serve and applies entries, and that no peer applies its own much sooner.
	IsKeepingUp bool
}

// FingerprintSeparator separates the operator's cluster ID from the digest of the bootstrap inputs in Identity.ClusterID.
const FingerprintSeparator = "#"

func (c *Core) canServe() bool {
	self, _ := c.latestMembership.FindByID(c.identity.ID)
	return c.canSendRequests() && !c.isStalled() && self.Stage == StageActive
}

// GetStatus returns the status as of the latest TakeEffects.
func (c *Core) GetStatus() Status {
	clusterID, _, _ := strings.Cut(c.identity.ClusterID, FingerprintSeparator)
	status := Status{
		Name: c.config.Name, ClusterID: clusterID, LeaderName: c.getLeaderName(), IsLeader: c.isLeader(),
		Term: c.hardState.Term, LastIndex: c.last.Index, CommitIndex: c.hardState.Commit, AppliedIndex: c.applied.Index,
		CanServe: c.canServe(), IsRecovering: c.recovery.phase != phaseRecovered, HasNoData: c.last.Index == 0,
		Incarnation: c.incarnation, LastTerm: c.last.Term, MembershipIndex: c.latestMembership.Position.Index, Log: c.summarizeLog(),
		Degradation: c.health.degradation, IsDraining: c.isDraining(), IsKeepingUp: c.canServe() && c.health.lag.isKeepingUp(),
		WitnessNonce: c.recovery.witnessNonce,
	}
	if status.IsRecovering {
		status.WaitingFor = c.listAwaitedPeers()
	}
	if status.Wait = c.describeWait(); c.latestMembership.Version >= generationVersion {
		status.Generation = c.latestMembership.getGeneration()
	}
	if c.log != nil {
		status.FirstIndex, _ = c.log.FirstIndex()
	}
	for _, member := range c.latestMembership.Members {
		role := RoleLearner
		if member.IsVoter && member.ID == c.leaderID {
			role = RoleLeader
		} else if member.IsVoter {
			role = RoleFollower
		}
		ping := c.getLastPing(member.Name)
		if !c.isRunning(member.Name) {
			ping.CanServe, ping.Degradation = false, ""
		}
		status.Members = append(status.Members, MemberStatus{
			Peer: member.Peer, ID: member.ID, Role: role, IsHealthy: ping.CanServe, Stage: member.Stage,
			Degradation: ping.Degradation, Metadata: ping.Metadata,
		})
	}
	return status
}
