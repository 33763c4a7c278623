package mixes

// This file keeps promise 3 across restarts: the agent neither trains on nor shows a version that is older than one
// that it trained on or showed before. journal/version-order.md compares the designs.

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// deliverVersionLocked makes the weights' version available to the mix's work. After a crash, or with a lost or old state
// directory, the weights are behind what an earlier process used. resumeVersion is not, because it comes from a linearizable
// read of this process. So the versions below it are only replayed, and no fsync is needed.
func (m *liveMix) deliverVersionLocked() {
	if m.isCurrent && m.weights != nil && m.weights.GetVersion() >= m.resumeVersion &&
		m.weights.GetVersion() > m.deliveredVersion {
		m.deliveredVersion = m.weights.GetVersion()
		m.runner.config.Observer.ObserveDelivery(
			m.spec.GetNumber(),
			&apiv1.Receipt{Version: m.weights.GetVersion(), Hash: m.weights.GetHash()},
		)
	}
}
