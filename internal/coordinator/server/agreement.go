package server

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// hashHistoryLength is a minute of ticks. A peer that is further behind is compared once it has caught up.
	hashHistoryLength = 256
	// agreementTicks is how long, 5 s, a peer's equal hash counts without a newer one.
	agreementTicks = 20
)

// hashHistory holds this node's latest state hashes.
type hashHistory struct {
	mutex  sync.Mutex // guards the fields below
	hashes [hashHistoryLength]*statepb.StateHash
	latest *statepb.StateHash
}

func (h *hashHistory) addHashes(hashes []*statepb.StateHash) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, h.latest = range hashes {
		h.hashes[h.latest.GetTickCount()%hashHistoryLength] = h.latest
	}
}

func (h *hashHistory) clearHashes() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	clear(h.hashes[:])
	h.latest = nil
}

func (h *hashHistory) getLatest() *statepb.StateHash {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.latest
}

// compareHash reports whether this node has a hash for the tick of other, and whether the two are equal.
func (h *hashHistory) compareHash(other *statepb.StateHash) (isKnown, isEqual bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	own := h.hashes[other.GetTickCount()%hashHistoryLength]
	return own != nil && own.GetTickCount() == other.GetTickCount(), bytes.Equal(own.GetHash(), other.GetHash())
}

// peerComparison is the comparison of this node's state with that of one peer.
type peerComparison struct {
	// raftID is that of the data directory whose hashes were compared.
	raftID uint64
	// pending is a hash of the peer whose tick this node has not applied yet.
	pending *statepb.StateHash
	// isEqual is the result at tickCount, which is 0 before the first.
	tickCount uint64
	isEqual   bool
}

// divergenceDetector holds the comparisons by peer name.
type divergenceDetector map[string]peerComparison

// findDifferingPeers returns the peers whose state differs, unless this node and those that agree with it outnumber them.
func (d divergenceDetector) findDifferingPeers(status replica.Status, history *hashHistory) (differing []string) {
	agreeingCount, ownTickCount := 1, history.getLatest().GetTickCount()
	if status.HasNoData {
		clear(d) // The results describe a state that this node has discarded.
	}
	for _, member := range status.Members {
		// A member without a Raft ID holds no state of this history. A recovery may have retired it.
		if member.Name == status.Name || member.ID == 0 {
			continue
		}
		comparison, announced := d[member.Name], decodeAnnouncement(member.Metadata).GetStateHash()
		if comparison.raftID != member.ID {
			comparison = peerComparison{raftID: member.ID}
		}
		for _, hash := range []*statepb.StateHash{comparison.pending, announced} {
			if isKnown, isEqual := history.compareHash(hash); isKnown {
				comparison.tickCount, comparison.isEqual = hash.GetTickCount(), isEqual
			}
		}
		if comparison.pending.GetTickCount() <= ownTickCount {
			comparison.pending = announced
		}
		if d[member.Name] = comparison; comparison.tickCount > 0 && !comparison.isEqual {
			differing = append(differing, member.Name)
		} else if comparison.isEqual && comparison.tickCount+agreementTicks > ownTickCount {
			agreeingCount++
		}
	}
	if agreeingCount > len(differing) {
		return nil
	}
	return differing
}

// awaitsComparison reports that no peer's hash has been compared, although another voter exists. A node that restarts has
// forgotten whether its state differs.
func (d divergenceDetector) awaitsComparison(status replica.Status) bool {
	hasOtherVoter := false
	for _, member := range status.Members {
		if member.Name != status.Name && member.ID != 0 {
			if d[member.Name].tickCount > 0 {
				return false
			}
			hasOtherVoter = hasOtherVoter || member.Role != protocol.RoleLearner
		}
	}
	return hasOtherVoter
}

// decodeAnnouncement returns an empty announcement for a node that has sent none.
func decodeAnnouncement(metadata []byte) *statepb.NodeAnnouncement {
	announcement := new(statepb.NodeAnnouncement)
	if announcement.UnmarshalVT(metadata) != nil {
		announcement.Reset()
	}
	return announcement
}

// CanLoadState reports whether the node that has announced metadata supports the feature level of this state.
func (m *StateMachine) CanLoadState(metadata []byte) bool {
	return max(decodeAnnouncement(metadata).GetSupportedLevel(), 1) >= m.directory.featureLevel.Load()
}

// compareStates announces this node's state hash, and compares it with those that the peers have announced.
func (s *Server) compareStates(status replica.Status, detector divergenceDetector) {
	announcement := &statepb.NodeAnnouncement{
		SupportedLevel: s.supportedLevel, StateHash: s.stateMachine.hashes.getLatest(), UnixMs: time.Now().UnixMilli(),
		SessionCount: s.balancer.getAnnouncedCount(s.CanServe()),
	}
	s.peerClocks.computeMedianTime(status, time.Now()) // This dates the peers' announcements.
	if encoded, err := announcement.MarshalVT(); err == nil {
		s.node.SetMetadata(encoded)
	}
	divergence := ""
	if differing := detector.findDifferingPeers(status, &s.stateMachine.hashes); len(differing) > 0 {
		divergence = fmt.Sprintf("the state of node %q differs from that of %s; keep the home of every node, because either state "+
			"may be the right one, and install the same release on all. Only while `sketchmix cluster status` shows a healthy majority "+
			"without this node, give it a new home with `sketchmix cluster replace`", status.Name, strings.Join(differing, ", "))
	}
	if divergence != s.GetDivergence() {
		s.divergence.Store(divergence)
		s.node.SetDiverged(divergence != "")
		if divergence != "" {
			s.logger.Error(divergence)
		}
	}
}

// GetDivergence says how this node's state differs from that of its peers, or returns "". Such a node does not serve.
func (s *Server) GetDivergence() string {
	divergence, _ := s.divergence.Load().(string)
	return divergence
}

// raiseLevel proposes the highest level that every member supports, if it exceeds the cluster's.
func (s *Server) raiseLevel(status replica.Status) {
	currentLevel := s.directory.featureLevel.Load()
	if currentLevel >= apiv1.MaxFeatureLevel {
		return
	}
	isNew := false
	_ = s.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
		isNew = s.lastApplied.Load() > 0 && len(machine.ListManifests()) == 0
		return nil
	})
	if level := findCommonLevel(status, isNew); level > currentLevel && level >= apiv1.MinFeatureLevel {
		s.proposeInBackground(&statepb.Command{Operation: &statepb.Command_RaiseLevel{RaiseLevel: &statepb.RaiseLevel{Level: level}}})
	}
}

// findCommonLevel returns the highest level that every member supports. A silent member holds the cluster at
// apiv1.MinFeatureLevel, unless the cluster is new: it has no model yet, and so has never had an older node.
func findCommonLevel(status replica.Status, isNew bool) uint32 {
	if len(status.Members) == 0 {
		return 0
	}
	level := uint32(apiv1.MaxFeatureLevel)
	for _, member := range status.Members {
		if announced := decodeAnnouncement(member.Metadata).GetSupportedLevel(); member.IsHealthy {
			level = min(level, announced)
		} else if !isNew {
			level = min(level, max(announced, apiv1.MinFeatureLevel))
		}
	}
	return level
}
