package localapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	// catalogTimePerByte is how long a refresh's entries are reused per byte of their size. It keeps refreshes below 1% of a 1 Mbit/s link.
	catalogTimePerByte = time.Millisecond
	// maxFetchedPartnerCount keeps each call far below its timeout on such a link.
	maxFetchedPartnerCount = 200
)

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

// newPartnerEntry also removes the unusable styles from partner.
func newPartnerEntry(partner *apiv1.Partner, fetch partnerFetch, expiry time.Time) partnerEntry {
	entry := partnerEntry{partnerFetch: fetch, published: map[string]*apiv1.StyleProfile{}, hasOlderAgent: partner.GetHasOlderAgent(), expiry: expiry}
	inferStyleStates(partner.GetProfile().GetStyles())
	for _, style := range partner.GetProfile().GetStyles() {
		entry.published[style.GetStyle()] = style
	}
	removeUnusableStyles(partner)
	entry.offered = partner.GetProfile().GetStyles()
	return entry
}

// fetchPage stores the entries that it returns.
func (s *Server) fetchPage(ctx context.Context, request *apiv1.ListPartnersRequest) (*apiv1.ListPartnersResponse, error) {
	fetch := s.catalog.beginFetch(s.mixes.GetSuccessCount())
	response, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeCoordinatorUnavailable,
		func(ctx context.Context) (*apiv1.ListPartnersResponse, error) {
			return s.client.ListPartnerPage(ctx, request)
		})
	if err != nil {
		return nil, err
	}
	s.storePage(fetch, request, response)
	return response, nil
}

// storePage stores the entries of response, and an empty one for each other studio that request names.
func (s *Server) storePage(fetch partnerFetch, request *apiv1.ListPartnersRequest, response *apiv1.ListPartnersResponse) {
	var expiry time.Time // An entry of a listing serves only while the coordinator does not answer.
	if request.GetListsOnlyNamed() && request.GetPage() == nil {
		expiry = time.Now().Add(time.Duration(proto.Size(response)) * catalogTimePerByte)
	}
	for _, partner := range response.GetPartners() {
		s.catalog.storeEntry(partner.GetStudio(), newPartnerEntry(partner, fetch, expiry))
	}
	if !expiry.IsZero() {
		for _, studio := range request.GetStudios() {
			s.catalog.storeEntry(studio, partnerEntry{partnerFetch: fetch, expiry: expiry})
		}
	}
}

// fetchPartners fetches the entries of studios. Without any, it only checks the connection.
func (s *Server) fetchPartners(ctx context.Context, studios []string) error {
	for {
		count := min(len(studios), maxFetchedPartnerCount)
		_, err := queryBeforeChange(ctx, s.client.GetOutageDuration, func(ctx context.Context) (*apiv1.ListPartnersResponse, error) {
			return s.fetchPage(ctx, &apiv1.ListPartnersRequest{ListsOnlyNamed: true, Studios: studios[:count]})
		})
		if studios = studios[count:]; err != nil || len(studios) == 0 {
			return err
		}
	}
}

// listStalePartners returns the other studios among studios whose entries have expired, or precede the success of one of their mixes.
func (s *Server) listStalePartners(studios []string) []string {
	return slices.DeleteFunc(slices.Clone(studios), func(studio string) bool {
		entry := s.catalog.getEntry(studio)
		return studio == s.studio || time.Now().Before(entry.expiry) && !s.mixes.HasStudioSucceededSince(studio, entry.successCount)
	})
}

// refreshPartners fetches the stale entries of studios. It waits up to twice viewTimeout, and keeps the previous ones after a failure.
func (s *Server) refreshPartners(ctx context.Context, studios []string) {
	if studios = s.listStalePartners(studios); len(studios) == 0 || !s.mixes.GetSessionStatus().IsConnected {
		return
	}
	// The refresh ends with the agent's context, and uses nothing that closing the agent invalidates.
	s.catalog.waitForRefresh(ctx, studios, func(studios []string) {
		if studios = s.listStalePartners(studios); len(studios) > 0 {
			_ = s.fetchPartners(s.config.Group.GetContext(), studios)
		}
	})
}

// listStudiosToCompare returns the studios whose revisions tell whether the mix is outdated.
func listStudiosToCompare(record *storepb.MixRecord) []string {
	if !mixes.HasSucceeded(record.GetMix().GetStatus()) {
		return nil
	}
	return listStudios(record.GetMix().GetSpec().GetRequest().GetCohort())
}

func listStudios[Reference apiv1.StyleReference](references []Reference) (studios []string) {
	for _, reference := range references {
		studios = append(studios, reference.GetStudio())
	}
	return studios
}

// findPublishedStyle returns nil for a style that the cached entries lack.
func (c *partnerCache) findPublishedStyle(reference apiv1.StyleReference) *apiv1.StyleProfile {
	return c.getEntry(reference.GetStudio()).published[reference.GetStyle()]
}

// matchPartnerStyle returns the catalogue's spelling of a partner's style, if it has one.
func (c *partnerCache) matchPartnerStyle(reference apiv1.StyleReference) string {
	var names []string
	for _, style := range c.getEntry(reference.GetStudio()).offered {
		names = append(names, style.GetStyle())
	}
	name, _ := apiv1.MatchName(names, reference.GetStyle())
	return name
}

// checkPartnerStyles refuses a style with which the mix could never complete.
func (s *Server) checkPartnerStyles(weights []*apiv1.StudioWeight) error {
	for _, entry := range weights {
		offered := s.catalog.getEntry(entry.GetStudio()).offered
		isDefault := func(style *apiv1.StyleProfile) bool { return style.GetStyle() == "" }
		if entry.GetStyle() == "" && len(offered) > 0 && !slices.ContainsFunc(offered, isDefault) {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED,
				"%s offers this studio no default style at present; name a style, such as %[1]s/%s", entry.GetStudio(), offered[0].GetStyle())
		}
		if err := s.catalog.findPublishedStyle(entry).CheckUsable(entry.GetStudio()); err != nil {
			return err
		}
	}
	return nil
}

// hasStyleChanged reports whether a style is known to have had another revision, or to be withdrawn, since mixNumber succeeded.
func (s *Server) hasStyleChanged(mixNumber uint64, used *apiv1.MixStyle) bool {
	var current uint64
	if used.GetStudio() == s.studio {
		if s.compute.Styles.HasUnimportedPairs(used.GetStyle()) {
			return true
		}
		current = s.compute.Styles.GetLastKnownRevision(used.GetStyle())
	} else if entry := s.catalog.getEntry(used.GetStudio()); entry.ordinal > 0 && !s.mixes.HasSucceededSince(mixNumber, entry.successCount) {
		published := entry.published[used.GetStyle()]
		if published == nil || published.GetHasUnimportedPairs() {
			return true
		}
		current = cmp.Or(published.GetRevision(), published.GetUndersizedRevision())
	}
	return current != 0 && current != used.GetRevision()
}

// ListPartners fetches a long list in several calls.
func (s *agentService) ListPartners(
	ctx context.Context, request *connect.Request[apiv1.ListPartnersRequest],
) (*connect.Response[apiv1.ListPartnersResponse], error) {
	query, requested := proto.CloneOf(request.Msg), request.Msg.GetPage()
	query.Page = &apiv1.StudioPage{Search: requested.GetSearch(), After: requested.GetAfter()}
	var partners []*apiv1.Partner
	for search := apiv1.NewSearch(requested.GetSearch()); ; {
		if query.Page.Size = maxFetchedPartnerCount; requested.GetSize() > 0 {
			query.Page.Size = min(query.Page.Size, requested.GetSize()-uint32(len(partners)))
		}
		response, err := queryWhileReachable(ctx, s.client.GetOutageDuration,
			func(ctx context.Context) (*apiv1.ListPartnersResponse, error) { return s.fetchPage(ctx, query) })
		if err != nil {
			return nil, err
		}
		// An older node ignores the page, and the only style that matches may be unusable.
		partners = append(partners, slices.DeleteFunc(response.Partners, func(partner *apiv1.Partner) bool {
			return partner.GetStudio() <= requested.GetAfter() || !search.MatchesPartner(partner)
		})...)
		if query.Page.After = response.GetNextAfter(); query.Page.After == "" || requested.GetSize() > 0 && len(partners) >= int(requested.GetSize()) {
			response.Partners = partners
			return connect.NewResponse(response), nil
		}
	}
}
