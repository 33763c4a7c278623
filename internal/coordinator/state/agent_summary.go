package state

import (
	"cmp"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const maxReleaseBytes = 128

func getAgentReportKey(reporter *studio) key {
	return newKey(agentReportPrefix).addName(reporter.Studio.Id)
}

func (t *transaction) reportAgent(caller *studio, received *apiv1.AgentReport) error {
	if err := checkLength("release", len(received.Release), maxReleaseBytes); err != nil {
		return err
	}
	report := &apiv1.AgentReport{Release: sanitizeText(received.Release), BackupUnixMs: received.BackupUnixMs}
	if report.SizeVT() == 0 {
		t.batch.Delete(getAgentReportKey(caller))
	} else {
		t.writeRecord(getAgentReportKey(caller), report)
	}
	return nil
}

// describeStudio returns a copy of the studio with the summary of its agent.
func (m *Machine) describeStudio(store kv.Reader, listed *studio) (*apiv1.Studio, error) {
	described := listed.Studio.CloneVT()
	if !listed.isEnrolled() {
		return described, nil
	}
	report, reportErr := readRecord[apiv1.AgentReport](store, getAgentReportKey(listed))
	deposits, err := listed.readDeposits(store)
	described.Agent = &apiv1.AgentSummary{
		Report: report, HasStandby: len(listed.Lease.GetHomes()) > 1, IsStandbySynchronized: listed.Lease.GetIsSynchronized(),
	}
	if listed.LastHeardMs > 0 {
		described.Agent.ContactUnixMs = max(0, m.globals.LastTick.GetUnixMs()-int64(m.globals.NowMs-listed.LastHeardMs))
	}
	for _, stored := range deposits {
		if !stored.IsSuperseded && stored.Deposit.Header.Mix == 0 {
			described.Agent.StandingDepositCount++
		}
	}
	return described, cmp.Or(reportErr, err)
}
