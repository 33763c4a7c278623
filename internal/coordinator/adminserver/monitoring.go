package adminserver

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

func serveHealth(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }

func (s *Server) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := s.checkServing(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// statusCollector exports the node's status and its copy of the replicated state.
type statusCollector struct{ server *Server }

var (
	readyMetric         = describeMetric("node_ready", "1 if the node has caught up and is in contact with a leader.")
	leaderMetric        = describeMetric("node_leader", "1 if the node is the leader.")
	termMetric          = describeMetric("raft_term", "The current term, which increases with each election.")
	appliedIndexMetric  = describeMetric("raft_applied_index", "Index of the last applied log entry.")
	expiryMetric        = describeMetric("certificate_expiry_timestamp_seconds", "When the node's certificate expires.")
	backupMetric        = describeMetric("last_backup_timestamp_seconds", "When the newest scheduled backup began, or 0.")
	degradedMetric      = describeMetric("node_degraded", "1 if the node is much slower than its peers.")
	waitingMetric       = describeMetric("node_waiting", "1 if the node cannot serve until nodes or studios return, or a recovery.", "cause")
	liveMixesMetric     = describeMetric("live_mixes", "Mixes that have not ended.", "state")
	studioOnlineMetric  = describeMetric("studio_online", "1 if the studio is online.", "studio")
	studioStalledMetric = describeMetric("studio_stalled",
		"1 if the studio missed a deadline and has had no delta accepted since.", "studio")
	studioBacklogMetric = describeMetric("studio_backlog_seconds", "Queued compute and uplink work of the studio.", "studio")
	studioAwaitedMetric = describeMetric("studio_awaiting_mixes", "Mixes that cannot proceed without the studio.", "studio")
	studioBytesMetric   = describeMetric("studio_accepted_delta_bytes_total",
		"Payload bytes of the studio's accepted deltas.", "studio")
	agentInfoMetric = describeMetric("studio_agent_info",
		"1, with the agent's release and whether its standby is none, synchronized or behind.", "studio", "release", "standby")
	agentContactMetric  = describeMetric("studio_last_contact_timestamp_seconds", "About when the agent was last heard, or 0.", "studio")
	agentBackupMetric   = describeMetric("studio_last_backup_timestamp_seconds", "When the agent last wrote a backup, or 0.", "studio")
	agentDepositsMetric = describeMetric("studio_standing_deposits", "Deposits that partners can use while the agent is off.", "studio")
)

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("sketchmix_"+name, help, labels, nil)
}

// Describe sends nothing, which makes this an unchecked collector.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	config := c.server.config
	status, isReady := config.Node.GetStatus(), c.server.checkServing() == nil
	sendGauge(readyMetric, convertToFloat(isReady))
	sendGauge(leaderMetric, convertToFloat(status.IsLeader))
	sendGauge(termMetric, float64(status.Term))
	sendGauge(appliedIndexMetric, float64(status.AppliedIndex))
	sendGauge(expiryMetric, float64(config.Credentials.GetExpiry().Unix()))
	sendGauge(degradedMetric, convertToFloat(status.Degradation != ""))
	for _, cause := range []string{protocol.WaitForNodes, protocol.WaitForWitnesses, protocol.WaitForGeneration} {
		sendGauge(waitingMetric, convertToFloat(status.Wait.Cause == cause), cause)
	}
	tasks := &apiv1.NodeStatus{}
	config.AddTaskStatus(tasks)
	sendGauge(backupMetric, float64(tasks.GetLastBackupUnixMs())/1000)

	var studios []*apiv1.Studio
	var mixes []*apiv1.Mix
	err := config.StateMachine.ViewYielding(func(machine *state.Machine, store kv.Reader) (err error) {
		if studios, _, err = machine.ListStudioPage(store, nil); err == nil {
			mixes, err = machine.ListAllLiveMixes(store)
		}
		return err
	})
	if err != nil || !isReady { // the state may be outdated
		return
	}
	mixCounts, awaitingCounts := map[apiv1.MixState]float64{}, map[string]float64{}
	for _, mix := range mixes {
		mixCounts[mix.GetStatus().GetState()]++
		for i, member := range mix.GetStatus().GetMembers() {
			awaitingCounts[mix.GetSpec().GetRequest().GetCohort()[i].GetStudio()] += convertToFloat(member.GetIsAwaited())
		}
	}
	for mixState := apiv1.MixState_MIX_STATE_QUEUED; !mixState.IsFinal(); mixState++ {
		sendGauge(liveMixesMetric, mixCounts[mixState], mixState.GetName())
	}
	for _, studio := range studios {
		sendGauge(studioOnlineMetric, convertToFloat(studio.GetIsOnline()), studio.GetId())
		sendGauge(studioStalledMetric, convertToFloat(studio.GetIsStalled()), studio.GetId())
		sendGauge(studioBacklogMetric, float64(studio.GetBacklogMs())/1000, studio.GetId())
		sendGauge(studioAwaitedMetric, awaitingCounts[studio.GetId()], studio.GetId())
		metrics <- prometheus.MustNewConstMetric(studioBytesMetric, prometheus.CounterValue,
			float64(studio.GetAcceptedDeltaBytes()), studio.GetId())
		if agent := studio.GetAgent(); agent != nil {
			sendGauge(agentInfoMetric, 1, studio.GetId(), studio.DescribeRelease(), agent.DescribeStandby())
			sendGauge(agentContactMetric, float64(agent.GetContactUnixMs())/1000, studio.GetId())
			sendGauge(agentBackupMetric, float64(agent.GetReport().GetBackupUnixMs())/1000, studio.GetId())
			sendGauge(agentDepositsMetric, float64(agent.GetStandingDepositCount()), studio.GetId())
		}
	}
}

func convertToFloat(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
