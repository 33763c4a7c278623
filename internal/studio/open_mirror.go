package studio

import "github.com/sketchmix/sketchmix/internal/studio/mirror"

func (a *Agent) openMirror() error {
	a.mirror = mirror.NewSource(mirror.SourceConfig{
		Home: a.config.Home, Records: a.records, Store: a.store, Pin: a.credentials,
		MergeMix: a.mixes.MergeMix, StopAgent: a.group.StopOnError, Logger: a.logger,
	})
	if a.hasTakenOver {
		a.detector.ReportEvent("takeover", "the standby has taken over as the studio's agent")
	}
	return nil
}
