package localapi

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

const (
	maxNameBytes = 128
	// maxOwnStyleCount bounds a generator, which holds one network per style. It allows a blend of a whole studio's designers.
	maxOwnStyleCount = 32
)

// planMix completes and checks a designer's request. The coordinator checks the partners and the ID. The model of a repetition only
// sets the image size.
func (s *Server) planMix(ctx context.Context, request *apiv1.CreateLocalMixRequest, isRepetition bool) (*apiv1.MixPlan, error) {
	number, err := s.store.FindMix(request.GetId())
	if number == 0 && err == nil {
		err = s.fetchPlanningEntries(ctx, request, isRepetition)
	}
	if err != nil {
		return nil, err
	}
	plan, err := s.buildPlan(ctx, &s.catalog, request, isRepetition)
	if err != nil || number != 0 || len(plan.GetRequestedWeights()) == 0 {
		return plan, err
	}
	// A reused entry is no reason to lower a weight. The coordinator checks only that none is too high.
	if err := s.fetchPartners(ctx, listStudios(request.GetWeights())); err != nil {
		return nil, err
	}
	return s.buildPlan(ctx, &s.catalog, request, isRepetition)
}

// buildPlan is planMix with the entries that catalog has.
func (s *Server) buildPlan(ctx context.Context, catalog *partnerCache, request *apiv1.CreateLocalMixRequest, isRepetition bool) (*apiv1.MixPlan, error) {
	if err := validateName(request.GetName()); err != nil {
		return nil, err
	}
	own := &apiv1.StudioWeight{Studio: s.studio, Style: getCaller(ctx).DefaultStyle}
	if request.Style != nil {
		own.Style = request.GetStyle()
	}
	number, findErr := s.store.FindMix(request.GetId())
	existing, err := s.store.GetMix(number)
	if err := cmp.Or(findErr, err); err != nil {
		return nil, err
	}
	var recordedStyles []string
	if existing != nil {
		for _, style := range mixes.ListStyles(existing) {
			if style.GetStudio() == s.studio {
				recordedStyles = append(recordedStyles, style.GetStyle())
			}
		}
	}
	requested := proto.CloneOf(request).GetWeights()
	for _, entry := range append(requested, own) {
		if entry.GetStudio() != s.studio {
			entry.Style = catalog.matchPartnerStyle(entry)
		} else if entry.Style, err = s.resolveStyle(ctx, entry.GetStyle(), recordedStyles...); err != nil {
			return nil, err
		}
	}
	plan := &apiv1.MixPlan{}
	if plan.Weights, err = normalizeWeights(own, requested); err != nil {
		return nil, err
	} else if isRepetition || !hasWeights(request.GetWeights()) { // The designer has stated no share.
		s.limitWeights(catalog, plan, existing.GetMix().GetSpec())
	}
	if existing != nil { // Runner.CreateMix returns that mix or refuses the ID, so the current data and policy do not apply.
		plan.Model = cmp.Or(request.GetModel(), existing.GetMix().GetSpec().GetRequest().GetModel())
		if isRepetition {
			plan.Model = existing.GetMix().GetSpec().GetRequest().GetModel()
		}
		_ = s.checkUnsharedStudios(plan)
		return plan, nil
	}
	if plan.Model, err = s.selectModel(ctx, request.GetModel(), plan.GetWeights()); err != nil {
		return nil, err
	}
	isOwn := func(entry *apiv1.StudioWeight) bool { return entry.GetStudio() == s.studio }
	if s.compute.GetImageSize(plan.GetModel()) == 0 && slices.ContainsFunc(plan.GetWeights()[1:], isOwn) {
		return nil, apiv1.NewInvalidRequest("model %s: %s; list only partners, or choose a built-in model", plan.GetModel(),
			mixes.ReasonOwnStylesUnsupported)
	}
	if request.GetModel() == "" {
		plan.Model = s.limitModel(catalog, plan)
	}
	if (request.GetModel() == "" || isRepetition) && s.compute.GetImageSize(plan.GetModel()) > 0 {
		plan.Model = s.selectMethod(catalog, request, plan)
	}
	if s.compute.UsesDeposits(plan.GetModel()) && needsLiveRounds(request) {
		return nil, apiv1.NewInvalidRequest("model %s uses deposits, which take no round count and no budget; omit those or the model",
			plan.GetModel())
	}
	return plan, s.checkUnsharedStudios(plan)
}

// needsEntries reports whether the plan of request depends on the partners' entries: for the model, the weights or the spelling of a style.
func (s *Server) needsEntries(request *apiv1.CreateLocalMixRequest) bool {
	isNamed := func(entry *apiv1.StudioWeight) bool { return entry.GetStudio() != s.studio && entry.GetStyle() != "" }
	return request.GetModel() == "" || !hasWeights(request.GetWeights()) || slices.ContainsFunc(request.GetWeights(), isNamed)
}

// fetchPlanningEntries makes the entries current that the plan depends on. Unlike a view, a plan never uses an absent or expired entry.
func (s *Server) fetchPlanningEntries(ctx context.Context, request *apiv1.CreateLocalMixRequest, isRepetition bool) error {
	if studios := s.listStalePartners(listStudios(request.GetWeights())); (isRepetition || s.needsEntries(request)) && len(studios) > 0 {
		return s.fetchPartners(ctx, studios)
	}
	return nil
}

// limitModel returns the largest model, up to that of plan, for which every partner's files have enough pixels.
// A larger one would learn a blurred style, after a further one-time training.
func (s *Server) limitModel(catalog *partnerCache, plan *apiv1.MixPlan) string {
	name := plan.GetModel()
	for _, entry := range plan.GetWeights() {
		name = s.compute.Styles.LimitModel(name, int(catalog.findPublishedStyle(entry).GetImageSize()))
	}
	return name
}

// selectModel also checks that each of the studio's styles among weights can train the model. Without a name, it returns the
// smallest of their default models.
func (s *Server) selectModel(ctx context.Context, name string, weights []*apiv1.StudioWeight) (string, error) {
	isDefault := name == ""
	for _, entry := range weights {
		if entry.GetStudio() == s.studio && (name == "" || s.compute.GetImageSize(name) != 0) {
			suitable, err := s.compute.Styles.SelectModel(ctx, entry.GetStyle())
			if err != nil && ctx.Err() != nil {
				return "", newScanPendingError(ctx.Err())
			} else if err != nil {
				if entry.GetStyle() == "" && s.compute.Styles.GetScanProblem() == "" && s.compute.Styles.IsDefaultStyleMissing() {
					err = fmt.Errorf("%w; start from another style with --style, or, if the default style was removed permanently, "+
						"have an owner run `sketchmix studio share none`", err)
				}
				return "", apiv1.NewAgentError(codeDataUnusable, "%s cannot train: %v", apiv1.FormatLabel(entry), err)
			}
			if name == "" || (isDefault && s.compute.GetImageSize(suitable) < s.compute.GetImageSize(name)) {
				name = suitable
			}
		}
	}
	if _, err := s.compute.FindLayout(name); err != nil {
		return "", apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN, "%v", err)
	}
	return name, nil
}

// checkUnsharedStudios names the partners with which the first style is not shared, and refuses a plan in which one of the studio's
// styles must have none.
func (s *Server) checkUnsharedStudios(plan *apiv1.MixPlan) error {
	sharing := s.getSharing()
	for index, own := range plan.GetWeights() {
		var unshared []string
		for _, entry := range plan.GetWeights() {
			if own.GetStudio() == s.studio && entry.GetStudio() != s.studio && !sharing.FindStyle(own.GetStyle()).IsSharedWith(entry.GetStudio()) {
				unshared = append(unshared, entry.GetStudio())
			}
		}
		if index == 0 {
			plan.UnsharedStudios = unshared
		}
		switch fact := fmt.Sprintf("style %s is not shared with %s", apiv1.FormatLabel(own), strings.Join(unshared, ", ")); {
		case len(unshared) == 0:
		case sharing.GetForbidsPrivateRequests():
			return apiv1.NewAgentError(codeUnsharedRequestForbidden, "%s, and your studio's owner forbids such mixes", fact)
		case s.compute.GetImageSize(plan.GetModel()) == 0:
			return apiv1.NewAgentError(codeUnsharedRequestForbidden, "%s, and external model %s would upload deltas of it; ask your owner to "+
				"allow that with `sketchmix studio share`, or choose a built-in model", fact, plan.GetModel())
		}
	}
	return nil
}

// validateName checks the name of a mix or a blend. A leading '#' is reserved for mix numbers.
func validateName(name string) error {
	if len(name) > maxNameBytes || strings.HasPrefix(name, "#") || strings.ContainsFunc(name, unicode.IsControl) {
		return apiv1.NewInvalidRequest("name %.140q must have at most %d bytes, no control character and no leading #", name,
			maxNameBytes)
	}
	return nil
}

func hasWeights(weights []*apiv1.StudioWeight) bool {
	return slices.ContainsFunc(weights, func(entry *apiv1.StudioWeight) bool { return entry.GetWeight() != 0 })
}

// normalizeWeights adds own unless it is listed, and scales the weights to a sum of 1. It puts own first and sorts the rest,
// partners first, so that the order of the weights does not change a request. It modifies its arguments.
func normalizeWeights(own *apiv1.StudioWeight, weights []*apiv1.StudioWeight) ([]*apiv1.StudioWeight, error) {
	getRank := func(entry *apiv1.StudioWeight) int {
		switch {
		case entry.GetStudio() != own.GetStudio():
			return 1
		case entry.GetStyle() != own.GetStyle():
			return 2
		}
		return 0
	}
	slices.SortFunc(weights, func(first, second *apiv1.StudioWeight) int {
		return cmp.Or(getRank(first)-getRank(second),
			strings.Compare(first.GetStudio(), second.GetStudio()), strings.Compare(first.GetStyle(), second.GetStyle()))
	})
	total, areEqual := 0.0, !hasWeights(weights)
	for _, entry := range weights {
		if areEqual {
			entry.Weight = 1
		}
		if total += entry.GetWeight(); !(entry.GetWeight() > 0 && entry.GetWeight() <= apiv1.MaxRelativeWeight) {
			return nil,
				apiv1.NewInvalidRequest("the weight of %s is %g; give every style a weight above 0 and up to %g, or give no weights",
					apiv1.FormatLabel(entry), entry.GetWeight(), apiv1.MaxRelativeWeight)
		}
	}
	if len(weights) > 0 && getRank(weights[0]) != 0 {
		own.Weight = total / float64(len(weights))
		weights, total = slices.Insert(weights, 0, own), total+own.GetWeight()
	}
	for _, entry := range weights {
		entry.Weight /= total
	}
	return weights, checkStyleCounts(own.GetStudio(), weights)
}

func checkStyleCounts(requester string, sorted []*apiv1.StudioWeight) error {
	partnerCount := 0
	for i := 1; i < len(sorted); i++ {
		switch entry, previous := sorted[i], sorted[i-1]; {
		case apiv1.FormatLabel(entry) == apiv1.FormatLabel(previous):
			return apiv1.NewInvalidRequest("%s is named twice", apiv1.FormatLabel(entry))
		case entry.GetStudio() == requester:
		case entry.GetStudio() == previous.GetStudio():
			return apiv1.NewInvalidRequest("the mix has both %s and %s, expected one style from each other studio",
				apiv1.FormatLabel(previous), apiv1.FormatLabel(entry))
		default:
			partnerCount++
		}
	}
	ownCount := len(sorted) - partnerCount
	if len(sorted) < 2 || partnerCount >= apiv1.MaxCohortSize || ownCount > maxOwnStyleCount {
		return apiv1.NewInvalidRequest("the mix has %d other studios and %d of this studio's styles, expected at most %d and %d, "+
			"and at least 2 styles in all", partnerCount, max(1, ownCount), apiv1.MaxCohortSize-1, maxOwnStyleCount)
	}
	return nil
}

// buildMixRequest merges the studio's styles into one share, so the coordinator learns only of the first.
func buildMixRequest(request *apiv1.CreateLocalMixRequest, plan *apiv1.MixPlan, designer string) mixes.Request {
	first := plan.GetWeights()[0]
	newShare := func(style *apiv1.StudioWeight, weight float64) *apiv1.Share {
		return &apiv1.Share{Studio: style.GetStudio(), Style: style.GetStyle(), WeightPpm: uint32(max(1, math.Round(weight*1e6)))}
	}
	var partners []*apiv1.Share
	var ownStyles []*apiv1.StudioWeight
	ownWeight := 0.0
	for _, entry := range plan.GetWeights() {
		if entry.GetStudio() == first.GetStudio() {
			ownStyles, ownWeight = append(ownStyles, proto.CloneOf(entry)), ownWeight+entry.GetWeight()
		} else {
			partners = append(partners, newShare(entry, entry.GetWeight()))
		}
	}
	for _, entry := range ownStyles {
		entry.Weight /= ownWeight
	}
	if len(ownStyles) == 1 {
		ownStyles = nil
	}
	return mixes.Request{Name: request.GetName(), OwnStyles: ownStyles, RequestedWeights: plan.GetRequestedWeights(), Mix: &apiv1.MixRequest{
		Id: cmp.Or(request.GetId(), agentclient.GenerateMixID()), Model: plan.GetModel(), Designer: designer,
		Cohort:      slices.Insert(partners, 0, newShare(first, ownWeight)),
		BudgetBytes: request.GetBudgetBytes(), RoundCount: request.GetRoundCount(),
	}}
}
