package localapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	// viewTimeout is how long a view of mixes waits for the coordinator before it uses what the agent has.
	viewTimeout = time.Second
	// catalogTimePerByte is how long a catalogue is reused per byte of its size. It keeps refreshes below 1% of a 1 Mbit/s link.
	catalogTimePerByte = time.Millisecond
)

// partnerCatalog is the latest list of partners, from which views learn the current revisions of their styles.
type partnerCatalog struct {
	profiles  atomic.Pointer[map[string]*apiv1.StudioProfile]
	revisions atomic.Pointer[partnerRevisions]
	// expiry is used only by the refresh in progress.
	expiry     time.Time
	fetchCount atomic.Uint64

	mutex sync.Mutex // guards the fields below
	// refreshDone is nil unless a refresh is in progress. It is closed when that ends, or has lasted for viewTimeout.
	refreshDone <-chan struct{}
	// storedFetchOrdinal is the value of fetchCount with which profiles and revisions were requested.
	storedFetchOrdinal uint64
}

// startRefresh runs refresh in a goroutine unless one is in progress. It returns the refreshDone of either.
func (c *partnerCatalog) startRefresh(refresh func()) (done <-chan struct{}, isStarted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refreshDone != nil {
		return c.refreshDone, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), viewTimeout)
	c.refreshDone = ctx.Done()
	go func() {
		defer cancel()
		refresh()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.refreshDone = nil
	}()
	return ctx.Done(), true
}

// waitForRefresh waits for a refresh that starts after its call, because one in progress may precede what the caller has seen.
// It waits for none that has lasted for viewTimeout, so an unresponsive coordinator does not delay every view.
func (c *partnerCatalog) waitForRefresh(ctx context.Context, refresh func()) {
	done, isStarted := c.startRefresh(refresh)
	if lifecycle.WaitForTrigger(ctx, done) == nil && !isStarted {
		done, _ = c.startRefresh(refresh)
		_ = lifecycle.WaitForTrigger(ctx, done)
	}
}

// storeFetch ignores a catalogue that was requested before the stored one.
func (c *partnerCatalog) storeFetch(fetchOrdinal uint64, profiles map[string]*apiv1.StudioProfile, revisions *partnerRevisions) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fetchOrdinal > c.storedFetchOrdinal {
		c.storedFetchOrdinal = fetchOrdinal
		c.revisions.Store(revisions)
		c.profiles.Store(&profiles)
	}
}

// storeNamedFetch completes profiles and revisions with the stored entries of all but studios, which is sorted, and stores them. It does
// nothing if another catalogue has replaced base meanwhile.
func (c *partnerCatalog) storeNamedFetch(
	base *partnerRevisions, studios []string, profiles map[string]*apiv1.StudioProfile, revisions *partnerRevisions,
) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.revisions.Load() != base {
		return
	}
	isKept := func(studio string) bool {
		_, isNamed := slices.BinarySearch(studios, studio)
		_, isFetched := profiles[studio]
		return !isNamed && !isFetched
	}
	for label, style := range base.byLabel {
		if studio, _, _ := strings.Cut(label, "/"); isKept(studio) {
			revisions.byLabel[label] = style
		}
	}
	for studio, profile := range *c.profiles.Load() {
		if isKept(studio) {
			profiles[studio], revisions.hasOlderAgent[studio] = profile, base.hasOlderAgent[studio]
		}
	}
	c.revisions.Store(revisions)
	c.profiles.Store(&profiles)
}

// partnerRevisions holds the revisions of one catalogue. Revisions are hashes, so only successCount tells whether those of a mix
// can be newer.
type partnerRevisions struct {
	// byLabel also covers the styles that removeUnusableStyles has removed from the profiles. It is nil before the first catalogue.
	byLabel map[string]*apiv1.StyleProfile
	// hasOlderAgent is by studio.
	hasOlderAgent map[string]bool
	// successCount is the result of Runner.GetSuccessCount before the catalogue was requested.
	successCount int
}

func (c *partnerCatalog) getRevisions() *partnerRevisions {
	return cmp.Or(c.revisions.Load(), &partnerRevisions{})
}

func (c *partnerCatalog) listStyles(studio string) []*apiv1.StyleProfile {
	if profiles := c.profiles.Load(); profiles != nil {
		return (*profiles)[studio].GetStyles()
	}
	return nil
}

// inferStyleStates supplies the states that an agent of the previous release, or a cluster below feature level 4, omits. If no style has
// a revision, the partner may not have scanned them.
func inferStyleStates(listed []*apiv1.StyleProfile) {
	hasScanned := slices.ContainsFunc(listed, hasRevision)
	for _, style := range listed {
		if style.GetState() == apiv1.StyleState_STYLE_STATE_UNSPECIFIED && style.GetRevision() == 0 &&
			style.GetStyle() == "" && (hasScanned || styles.IsEmptyRevision(style.GetUndersizedRevision())) {
			style.State = apiv1.StyleState_STYLE_STATE_ABSENT
		}
	}
}

func hasRevision(style *apiv1.StyleProfile) bool { return style.GetRevision() != 0 }

// removeUnusableStyles removes the styles that a partner's consent covers but with which no mix could complete.
func removeUnusableStyles(partner *apiv1.Partner) {
	if profile := partner.GetProfile(); len(profile.GetStyles()) > 0 {
		hasScanned := slices.ContainsFunc(profile.GetStyles(), hasRevision)
		profile.Styles = slices.DeleteFunc(profile.GetStyles(), func(style *apiv1.StyleProfile) bool {
			return style.CheckUsable(partner.GetStudio()) != nil ||
				style.GetState() == apiv1.StyleState_STYLE_STATE_UNSPECIFIED && hasScanned && !hasRevision(style)
		})
		// Clients offer the default style of a partner that shares and lists no style.
		partner.IsSharedWithCaller = partner.GetIsSharedWithCaller() && len(profile.GetStyles()) > 0
	}
}

// indexPartners also removes the unusable styles from partners.
func indexPartners(partners []*apiv1.Partner, successCount int) (map[string]*apiv1.StudioProfile, *partnerRevisions) {
	profiles := map[string]*apiv1.StudioProfile{}
	revisions := &partnerRevisions{byLabel: map[string]*apiv1.StyleProfile{}, hasOlderAgent: map[string]bool{}, successCount: successCount}
	for _, partner := range partners {
		revisions.hasOlderAgent[partner.GetStudio()] = partner.GetHasOlderAgent()
		inferStyleStates(partner.GetProfile().GetStyles())
		for _, style := range partner.GetProfile().GetStyles() {
			revisions.byLabel[apiv1.FormatLabel(&apiv1.Share{Studio: partner.GetStudio(), Style: style.GetStyle()})] = style
		}
		removeUnusableStyles(partner)
		profiles[partner.GetStudio()] = partner.GetProfile()
	}
	return profiles, revisions
}

// fetchMembersOfSuccesses updates the entries of the studios whose mixes have succeeded since the stored catalogue was requested.
func (s *Server) fetchMembersOfSuccesses(ctx context.Context) {
	base := s.catalog.getRevisions()
	studios, successCount := s.mixes.ListStudiosOfSuccessesSince(base.successCount)
	if len(studios) == 0 {
		return
	}
	response, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeCoordinatorUnavailable,
		func(ctx context.Context) (*apiv1.ListPartnersResponse, error) {
			return s.client.ListNamedPartners(ctx, studios...)
		})
	if err == nil {
		profiles, revisions := indexPartners(response.GetPartners(), successCount)
		s.catalog.storeNamedFetch(base, studios, profiles, revisions)
	}
}

func (s *Server) fetchCatalog(ctx context.Context) (*apiv1.ListPartnersResponse, error) {
	fetchOrdinal, successCount := s.catalog.fetchCount.Add(1), s.mixes.GetSuccessCount()
	response, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeCoordinatorUnavailable, s.client.ListPartners)
	if err == nil {
		profiles, revisions := indexPartners(response.GetPartners(), successCount)
		s.catalog.storeFetch(fetchOrdinal, profiles, revisions)
	}
	return response, err
}

// refreshCatalog fetches a catalogue that has expired, or else the entries that precede the success of a mix. It waits
// up to twice viewTimeout.
func (s *Server) refreshCatalog(ctx context.Context) {
	if !s.mixes.GetSessionStatus().IsConnected {
		return
	}
	s.catalog.waitForRefresh(ctx, func() { // It ends with the agent's context, and uses nothing that closing the agent invalidates.
		if time.Now().After(s.catalog.expiry) {
			response, _ := s.fetchCatalog(s.config.Group.GetContext()) // The previous catalogue stays.
			s.catalog.expiry = time.Now().Add(time.Duration(proto.Size(response)) * catalogTimePerByte)
		} else {
			s.fetchMembersOfSuccesses(s.config.Group.GetContext())
		}
	})
}

// matchPartnerStyle returns the catalogue's spelling of a partner's style, if it has one.
func (s *Server) matchPartnerStyle(reference apiv1.StyleReference) string {
	var names []string
	for _, style := range s.catalog.listStyles(reference.GetStudio()) {
		names = append(names, style.GetStyle())
	}
	name, _ := apiv1.MatchName(names, reference.GetStyle())
	return name
}

// checkPartnerStyles refuses a style with which the mix could never complete.
func (s *Server) checkPartnerStyles(weights []*apiv1.StudioWeight) error {
	for _, entry := range weights {
		offered := s.catalog.listStyles(entry.GetStudio())
		isDefault := func(style *apiv1.StyleProfile) bool { return style.GetStyle() == "" }
		if entry.GetStyle() == "" && len(offered) > 0 && !slices.ContainsFunc(offered, isDefault) {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
				"%s offers this studio no default style at present; name a style, such as %[1]s/%s", entry.GetStudio(), offered[0].GetStyle())
		}
		if err := s.catalog.getRevisions().byLabel[apiv1.FormatLabel(entry)].CheckUsable(entry.GetStudio()); err != nil {
			return err
		}
	}
	return nil
}

// hasStyleChanged reports whether a style is known to have had another revision, or to be withdrawn, since mixNumber succeeded.
func (s *Server) hasStyleChanged(mixNumber uint64, used *apiv1.MixStyle) bool {
	var current uint64
	if used.GetStudio() == s.studio {
		current = s.compute.Styles.GetLastKnownRevision(used.GetStyle())
	} else if catalog := s.catalog.getRevisions(); catalog.byLabel != nil && !s.mixes.HasSucceededSince(mixNumber, catalog.successCount) {
		published := catalog.byLabel[apiv1.FormatLabel(used)]
		if published == nil {
			return true
		}
		current = cmp.Or(published.GetRevision(), published.GetUndersizedRevision())
	}
	return current != 0 && current != used.GetRevision()
}

func (s *agentService) ListPartners(
	ctx context.Context, _ *connect.Request[apiv1.ListPartnersRequest],
) (*connect.Response[apiv1.ListPartnersResponse], error) {
	return buildResponse(s.fetchCatalog(ctx))
}
