package studio

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

func (a *Agent) buildProfile() *apiv1.StudioProfile {
	if a.compute.Styles.IsRestarting() {
		return nil
	}
	profile := &apiv1.StudioProfile{HeadKey: a.keyring.GetPublicKey()}
	for _, enabled := range a.compute.ListModels() {
		profile.Models = append(profile.Models, enabled.GetManifest().GetName())
	}
	statuses := a.compute.Styles.ListStyles()
	for _, style := range statuses {
		published := &apiv1.StyleProfile{
			Style: style.Name, Revision: a.compute.Styles.GetLatestRevision(style.Name), ImageSize: uint32(style.ImageSize),
		}
		// Without a revision, partners do not select a default style that is only the remainder of the named ones.
		if style.Name == dataset.DefaultStyle && style.PairCount < dataset.MinPairCount && len(statuses) > 1 {
			published.Revision, published.UndersizedRevision = 0, published.GetRevision()
		}
		profile.Styles = append(profile.Styles, published)
	}
	return profile
}
