package studio

import apiv1 "github.com/sketchmix/sketchmix/api/v1"

func (a *Agent) buildProfile() *apiv1.StudioProfile {
	if a.compute.Styles.IsRestarting() {
		return nil
	}
	profile := &apiv1.StudioProfile{HeadKey: a.keyring.GetPublicKey()}
	for _, enabled := range a.compute.ListModels() {
		profile.Models = append(profile.Models, enabled.GetManifest().GetName())
	}
	for _, style := range a.compute.Styles.ListStyles() {
		profile.Styles = append(profile.Styles, &apiv1.StyleProfile{
			Style: style.Name, Revision: a.compute.Styles.GetLatestRevision(style.Name), ImageSize: uint32(style.ImageSize),
		})
	}
	return profile
}
