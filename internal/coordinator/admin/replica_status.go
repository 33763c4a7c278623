package admin

import (
	"fmt"
	"strings"
)

// describeReplicas completes the reports with what the nodes know about each other. A node that loses packets may not
// answer for itself.
func (s *ClusterStatus) describeReplicas() {
	var lostNames []string
	hasLeader, hasData := false, false
	for i := range s.Nodes {
		node := &s.Nodes[i]
		hasLeader, hasData = hasLeader || node.replica.GetLeader() != "", hasData || node.replica.GetLastIndex() > 0
		if node.replica.GetLastIndex() == 0 {
			lostNames = append(lostNames, node.Name)
		}
		for _, observer := range s.Nodes {
			member := findReplicaMember(observer.replica, node.Name)
			node.IsSuspended = node.IsSuspended || member.GetIsSuspended() && node.Health != "healthy"
			if member.GetDegradation() != "" {
				node.Health, node.Detail = "degraded", member.GetDegradation()
			}
		}
		if node.IsSuspended {
			node.Role = "suspended"
		}
	}
	if !s.IsAvailable && !hasLeader && hasData && len(lostNames) > 0 && findValidityError(s.Nodes) == nil {
		s.Warnings = append(s.Warnings,
			fmt.Sprintf("if %s cannot be started with the data intact, run `sketchmix cluster recover`",
				strings.Join(lostNames, " and ")))
	}
}
