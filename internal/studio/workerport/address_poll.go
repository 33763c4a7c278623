package workerport

import "time"

const (
	// KnownStandbyHeader has the last value of StandbyHeader that a worker has received, and may be empty. The agent delays its response
	// to such a request until that value has changed, or for AddressPollTimeout.
	KnownStandbyHeader = "Sketchmix-Known-Standby"
	// AddressPollTimeout also bounds how long such a request keeps a worker's connection to a former agent.
	AddressPollTimeout = 5 * time.Second
)
