package studio

import (
	"fmt"
	"net/http"

	"github.com/sketchmix/sketchmix/internal/studio/mirror"
)

func (a *Agent) openMirror() error {
	a.mirror = mirror.NewSource(mirror.SourceConfig{
		Home: a.config.Home, Records: a.records, Store: a.store, Pin: a.credentials,
		MergeMix: a.mixes.MergeMix, RecordTraffic: a.recordStandbyTraffic, StopAgent: a.group.StopOnError, Logger: a.logger,
	})
	if !a.hasTakenOver {
		return nil
	}
	message := "This home has taken over as the studio's agent." // A join has ended its name.
	if name := a.config.Standby.GetStatus().GetAgentName(); name != "" {
		message = fmt.Sprintf("The home %q has taken over as the studio's agent.", name)
	}
	if err := a.detector.StoreEvent("takeover", message); err != nil {
		return err
	}
	return mirror.EndTakeover(a.config.Home)
}

// servePeer handles the requests of the authenticated standby.
func (a *Agent) servePeer(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == mirror.Path {
		a.mirror.ServeHTTP(writer, request)
	} else {
		a.localAPI.ServeForwarded(writer, request)
	}
}
