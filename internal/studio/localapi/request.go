package localapi

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"unicode"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

const maxNameBytes = 128

// buildMixRequest completes a designer's request. The coordinator checks the cohort and the ID.
func (s *Server) buildMixRequest(request *apiv1.CreateLocalMixRequest, designer string) (*apiv1.MixRequest, error) {
	name := request.GetModel()
	if name == "" {
		var err error
		if name, err = s.compute.Styles.SelectModel(context.TODO(), ""); err != nil {
			return nil, err
		}
	}
	if _, err := s.compute.FindLayout(name); err != nil {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN, "%v", err)
	}
	if err := validateMixName(request.GetName()); err != nil {
		return nil, err
	}
	cohort, err := buildCohort(s.studio, request.GetWeights())
	return &apiv1.MixRequest{
		Id: cmp.Or(request.GetId(), agentclient.GenerateMixID()), Model: name, Cohort: cohort, BudgetBytes: request.GetBudgetBytes(), Designer: designer,
	}, err
}

// validateMixName reserves a leading '#' for mix numbers.
func validateMixName(name string) error {
	if len(name) > maxNameBytes || strings.HasPrefix(name, "#") || strings.ContainsFunc(name, unicode.IsControl) {
		return apiv1.NewInvalidRequest("name %.140q must have at most %d bytes, no control character and no leading #", name, maxNameBytes)
	}
	return nil
}

// buildCohort puts the requester first and sorts the rest, so that the order of the weights does not change a request.
func buildCohort(requester string, requested []*apiv1.StudioWeight) ([]*apiv1.Share, error) {
	hasWeights := slices.ContainsFunc(requested, func(entry *apiv1.StudioWeight) bool { return entry.GetWeight() != 0 })
	weights, total := map[string]float64{}, 0.0
	var partners []string
	for _, entry := range slices.SortedFunc(slices.Values(requested), func(first, second *apiv1.StudioWeight) int {
		return strings.Compare(first.GetStudio(), second.GetStudio())
	}) {
		studio, weight := entry.GetStudio(), entry.GetWeight()
		if !hasWeights {
			weight = 1
		}
		if !(weight > 0 && weight <= apiv1.MaxRelativeWeight) {
			return nil, apiv1.NewInvalidRequest("the weight of %s is %g; give every studio a weight above 0 and up to %g, or give no weights", studio, weight, apiv1.MaxRelativeWeight)
		}
		if weights[studio] != 0 {
			return nil, apiv1.NewInvalidRequest("studio %s is named twice", studio)
		}
		weights[studio] = weight
		total += weight
		if studio != requester {
			partners = append(partners, studio)
		}
	}
	if len(partners) < apiv1.MinCohortSize-1 || len(partners) > apiv1.MaxCohortSize-1 {
		return nil, apiv1.NewInvalidRequest("the mix has %d other studios, expected %d to %d", len(partners), apiv1.MinCohortSize-1, apiv1.MaxCohortSize-1)
	}
	if weights[requester] == 0 {
		weights[requester] = total / float64(len(partners))
		total += weights[requester]
	}
	var cohort []*apiv1.Share
	for _, studio := range append([]string{requester}, partners...) {
		cohort = append(cohort, &apiv1.Share{Studio: studio, WeightPpm: uint32(max(1, math.Round(weights[studio]/total*1e6)))})
	}
	return cohort, nil
}
