package studio

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/events"
)

func TestLongAbsenceOfTheStandbyCausesOnePairOfEvents(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	// waitForEventLoop returns once every later condition of the loop is read after this call.
	var sequence uint64
	waitForEventLoop := func() {
		laptop.agent.detector.ReportEvent("pairs_held", "")
		sequence = laptop.waitForEvent("pairs_held", sequence)
	}
	desk.stopAgent()
	laptop.waitForAgent("the standby is out of sync", func(status *apiv1.AgentStatus) bool { return !status.GetStandby().GetIsSynchronized() })
	waitForEventLoop()
	startSequence := sequence
	// This dates the start of the absence an hour back.
	require.NoError(t, laptop.agent.detector.RecordCondition(time.Now().Add(-time.Hour), events.Condition{IsConnected: true}))
	sequence = laptop.waitForEvent("standby_out_of_sync", sequence)
	desk.startRoles()
	sequence = laptop.waitForEvent("standby_in_sync", sequence)
	waitForEventLoop()

	var messages []string
	for _, event := range callAgent(laptop.testStudio, laptop.api.ListEvents, &apiv1.ListEventsRequest{AfterSequence: startSequence}).GetEvents() {
		if strings.HasPrefix(event.GetKind(), "standby_") {
			messages = append(messages, event.GetKind()+": "+event.GetMessage())
		}
	}
	require.Equal(t, []string{
		"standby_out_of_sync: The standby desk is out of sync, so it would not take over.",
		"standby_in_sync: The standby desk is in sync again.",
	}, messages)
}
