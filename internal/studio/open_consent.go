package studio

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/catalog"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func (a *Agent) openDecisions() (err error) {
	a.decisions, err = decisions.OpenEnrolled(decisions.Config{
		Store: a.records, Coordinator: a.config.newCoordinator(a.client), Logger: a.logger, IsRestoredCopy: backup.IsRestoredCopy(a.config.Home),
		ListLiveMixes: func() []policy.LiveMix { return a.mixes.ListActiveMixes() },
		ReloadAccess:  func() error { return a.localAPI.ReloadAccess() },
		ScanKey:       a.keyring.DeriveScanKey(),
		ConfirmLease:  a.config.Standby.Confirm,
		OnChange: func() {
			a.mixes.EnforceOwnerDecisions()
			if _, err := a.compute.FollowPause(false); err != nil {
				a.logger.Error("cannot pause the training", "error", err)
			}
		},
	}, a.credentials, a.client, styles.NewRevisionChecker(a.records))
	a.catalog = catalog.NewPublisher(catalog.Config{
		Records: a.records, Decisions: a.decisions, Client: a.client, Logger: a.logger, BuildProfile: a.buildProfile,
	})
	return err
}

func (a *Agent) buildProfile() *apiv1.StudioProfile {
	if a.compute.Styles.IsRestarting() {
		return nil
	}
	profile := &apiv1.StudioProfile{}
	profile.HeadKey, profile.HeadKeyEndorsements = a.keyring.SelectHeadKey(a.client.GetFeatureLevel())
	for _, enabled := range a.compute.ListModels() {
		profile.Models = append(profile.Models, enabled.GetManifest().GetName())
	}
	statuses := a.compute.Styles.ListStyles()
	for _, style := range statuses {
		published := &apiv1.StyleProfile{
			Style: style.Name, Revision: a.compute.Styles.GetLatestRevision(style.Name), ImageSize: uint32(style.ImageSize),
		}
		// Without a revision, partners do not select a default style that is only the remainder of the named ones.
		if style.Name == pairfiles.DefaultStyle && style.PairCount < dataset.MinPairCount && len(statuses) > 1 {
			published.Revision = 0
		}
		if published.GetRevision() == 0 {
			published.UndersizedRevision = a.compute.Styles.GetLastKnownRevision(style.Name)
		}
		published.State, published.ConfirmsRefreshes = publishedStates[style.State], true
		published.HasUnimportedPairs = a.compute.Styles.HasUnimportedPairs(style.Name)
		profile.Styles = append(profile.Styles, published)
	}
	for _, name := range policy.ListStyleNames(a.decisions.GetPolicy().Sharing) {
		isListed := slices.ContainsFunc(statuses, func(style styles.Status) bool { return style.Name == name })
		if revision := a.compute.Styles.GetLastKnownRevision(name); !isListed && revision != 0 {
			published := &apiv1.StyleProfile{Style: name, UndersizedRevision: revision}
			if styles.IsEmptyRevision(revision) { // After a failed scan, the style may still exist.
				published.State = apiv1.StyleState_STYLE_STATE_ABSENT
			}
			profile.Styles = append(profile.Styles, published)
		}
	}
	if !slices.ContainsFunc(statuses, func(style styles.Status) bool { return style.Name == pairfiles.DefaultStyle }) &&
		a.compute.Styles.GetScanProblem() == "" {
		markDefaultStyleAbsent(profile)
	}
	return profile
}

var publishedStates = map[styles.State]apiv1.StyleState{
	styles.StateAbsent: apiv1.StyleState_STYLE_STATE_ABSENT, styles.StateImporting: apiv1.StyleState_STYLE_STATE_IMPORTING,
	styles.StateReady: apiv1.StyleState_STYLE_STATE_READY, styles.StateUnreadable: apiv1.StyleState_STYLE_STATE_UNREADABLE,
	styles.StateUndersized: apiv1.StyleState_STYLE_STATE_UNDERSIZED,
}

func markDefaultStyleAbsent(profile *apiv1.StudioProfile) {
	for _, style := range profile.GetStyles() {
		if style.GetStyle() == pairfiles.DefaultStyle {
			style.State = apiv1.StyleState_STYLE_STATE_ABSENT
			return
		}
	}
	profile.Styles = append(profile.Styles, &apiv1.StyleProfile{State: apiv1.StyleState_STYLE_STATE_ABSENT})
}
