package localapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/model/gan/groups"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	// scanTimeout is how long a call waits for a scan. The first scan of 20,000 new local pairs takes about 2 s.
	scanTimeout = time.Minute
	// maxFileProblemCount shows the kind of a style's problems. `dataset check` lists all.
	maxFileProblemCount = 5
	// maxHoldCount bounds the held photos and directories that are listed. The next ones appear as those are resolved.
	maxHoldCount = 200
	// groupSketchCount fills one row of a phone's screen.
	groupSketchCount = 4
	// maxCachedRevisionCount is above the number of a studio's styles.
	maxCachedRevisionCount = 256
)

type stylesResponse = connect.Response[apiv1.ListStylesResponse]

// styleGroup is one of the clearly different groups in a style's pairs.
type styleGroup struct {
	// The paths of entries are outdated after a rename.
	entries        []pairfiles.Entry
	sampleSketches [][]byte
}

func (s *Server) listStyleNames() (names []string) {
	for _, status := range s.compute.Styles.ListStyles() {
		names = append(names, status.Name)
	}
	return names
}

// resolveStyle returns the style that a person means by name, among the studio's and extraNames.
func (s *Server) resolveStyle(ctx context.Context, name string, extraNames ...string) (string, error) {
	if name == "" {
		return "", nil
	}
	matchName := func() (string, bool) {
		return apiv1.MatchName(slices.Compact(slices.Sorted(slices.Values(append(s.listStyleNames(), extraNames...)))), name)
	}
	if style, isFound := matchName(); isFound {
		return style, nil
	}
	if err := waitForScan(ctx, s.compute.Styles.WaitForNewScan); err != nil { // Its directory may be new.
		return "", err
	}
	if style, isFound := matchName(); isFound {
		return style, nil
	}
	if problem := s.compute.Styles.GetScanProblem(); problem != "" {
		return "", apiv1.NewAgentError(codeDataUnusable, "cannot look for a style named %.80q: %s", name, strings.ToValidUTF8(problem, "?"))
	}
	return "", apiv1.NewAgentError(codeStyleUnknown, "this studio has no style named %.80q", name)
}

// waitForScan calls wait with scanTimeout.
func waitForScan(ctx context.Context, wait func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	if err := wait(ctx); err != nil {
		return newScanPendingError(err)
	}
	return nil
}

// newScanPendingError is no refusal, because the same request can succeed later. cause is the error of a context.
func newScanPendingError(cause error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the agent has not finished the scan of its data directory: %w", cause))
}

func (s *Server) listStyles() (listed []*apiv1.LocalStyle) {
	current := s.decisions.GetPolicy()
	sharing, descriptions := current.Sharing, s.config.Catalog.GetDescriptions().Styles
	statuses, names := s.compute.Styles.ListStyles(), s.listStyleNames()
	for _, name := range policy.ListStyleNames(sharing) {
		if !slices.Contains(names, name) && ((name != "" && !policy.IsPrivate(sharing, name)) || (name == "" && s.compute.Styles.IsDefaultStyleMissing())) {
			statuses = append(statuses, styles.Status{Name: name, Problem: "it is not in the data directory"})
		}
	}
	for _, status := range statuses {
		style := &apiv1.LocalStyle{
			Name: status.Name, PairCount: uint32(status.PairCount), Revision: s.compute.Styles.GetRevision(status.Name),
			Sharing: policy.ExtractStyle(sharing, status.Name), SharingTag: current.ComputeStatementTag(status.Name),
			OfflineUse:  current.GetOfflineUse(status.Name),
			Description: descriptions[status.Name], Problem: strings.ToValidUTF8(status.Problem, "?"),
			Activity: status.Progress.Describe(), FileProblemCount: uint32(len(status.Holds) + len(status.FileProblems)),
			QualityProblem: status.QualityProblem, TrainedPairCount: uint32(status.TrainedPairCount),
		}
		if status.Name == pairfiles.DefaultStyle && status.PairCount < dataset.MinPairCount && len(names) > 1 && slices.Contains(names, status.Name) {
			style.IsEmptied = s.decisions.GetPolicy().Membership.CountUnmovedSketches(status.Name, 0) < dataset.MinPairCount
		}
		for _, problem := range slices.Concat(status.Holds[:min(len(status.Holds), maxHoldCount)],
			status.FileProblems[:min(len(status.FileProblems), maxFileProblemCount)]) {
			style.FileProblems = append(style.FileProblems, &apiv1.FileProblem{
				Path: strings.ToValidUTF8(problem.Path, "?"), Reason: strings.ToValidUTF8(problem.Reason, "?"),
			})
		}
		listed = append(listed, style)
	}
	return listed
}

// findGroups returns the groups among up to pairCount pairs of a style, the largest first, or none. It holds the pixels of
// groups.ShownPairCount pairs at a time, so only a sample of that size has sampleSketches.
func (s *Server) findGroups(ctx context.Context, style string, pairCount int) (found []styleGroup, err error) {
	var finder groups.Finder
	var pairs *dataset.Pairs
	var entries []pairfiles.Entry
	err = s.compute.Styles.VisitSample(ctx, style, 0, pairCount, groups.ShownPairCount, func(part *dataset.Pairs, partEntries []pairfiles.Entry) {
		finder.AddPairs(part)
		pairs, entries = part, append(entries, partEntries...)
	})
	if err != nil || len(entries) == 0 {
		return nil, cmp.Or(err, apiv1.NewAgentError(codeDataUnusable, "the style's pairs have not been imported"))
	}
	for _, indexes := range finder.FindGroups() {
		var group styleGroup
		for _, index := range indexes {
			group.entries = append(group.entries, entries[index])
		}
		if pairCount > groups.ShownPairCount {
			indexes = nil
		}
		for _, index := range indexes[:min(len(indexes), groupSketchCount)] {
			var sketch bytes.Buffer
			err = cmp.Or(err, dataset.WriteSketch(&sketch, pairs.GetSketch(index), pairs.Size))
			group.sampleSketches = append(group.sampleSketches, sketch.Bytes())
		}
		found = append(found, group)
	}
	return found, err
}

// findSampleGroups is findGroups for the sample that the owner is shown.
func (s *Server) findSampleGroups(ctx context.Context, style string) ([]styleGroup, error) {
	revision := s.compute.Styles.GetRevision(style)
	if revision == 0 {
		return nil, nil
	}
	return s.groups.LoadValue(revision, func() ([]styleGroup, int, error) {
		found, err := s.findGroups(ctx, style, groups.ShownPairCount)
		return found, 1, err
	})
}

func (s *agentService) ListStyles(ctx context.Context, _ *connect.Request[apiv1.ListStylesRequest]) (*stylesResponse, error) {
	response := &apiv1.ListStylesResponse{Styles: s.listStyles()}
	for i := 0; i < len(response.GetStyles()) && getCaller(ctx).IsOwner; i++ {
		style := response.GetStyles()[i]
		found, _ := s.findSampleGroups(ctx, style.GetName()) // An unreadable style shows as its problem.
		s.groupOrders.recordGroups(style.GetName(), found)
		sampleCount := 0
		for _, group := range found {
			sampleCount += len(group.entries)
		}
		for _, group := range found {
			pairCount := uint32(groups.EstimatePairCount(len(group.entries), sampleCount, int(style.GetPairCount())))
			style.Groups = append(style.Groups, &apiv1.StyleGroup{
				PairCount: pairCount, SampleSketches: group.sampleSketches,
				SamplePath: strings.ToValidUTF8(s.compute.Styles.FindPhotoPath(style.GetName(), group.entries[0].ID), "?"),
			})
		}
	}
	return connect.NewResponse(response), nil
}

// buildStylesResponse answers a change of the styles that has ended with err.
func (s *Server) buildStylesResponse(ctx context.Context, err error) (*stylesResponse, error) {
	if err == nil {
		_, err = s.waitForOutcome(ctx)
	} else {
		err = s.explainWideningError(ctx, err)
	}
	return buildResponse(&apiv1.ListStylesResponse{Styles: s.listStyles()}, err)
}

func checkNewStyleName(name string, usedNames []string) error {
	if existing, isFound := apiv1.MatchName(usedNames, name); isFound {
		return apiv1.NewInvalidRequest("style %q exists; choose another name", existing)
	}
	return apiv1.CheckStyleName(name)
}

func (s *agentService) DefineStyle(
	ctx context.Context, request *connect.Request[apiv1.DefineStyleRequest],
) (*stylesResponse, error) {
	if err := apiv1.CheckStyleName(request.Msg.GetName()); err != nil {
		return nil, err
	}
	return s.buildStylesResponse(ctx, s.compute.Styles.DefineStyle(ctx, getCaller(ctx).Name, request.Msg.GetName(), request.Msg.GetSubdirectories()))
}

// SplitStyle groups all pairs, and gives each group the name of the sample's group with which it shares the most pairs.
func (s *agentService) SplitStyle(
	ctx context.Context, request *connect.Request[apiv1.SplitStyleRequest],
) (*stylesResponse, error) {
	style, err := s.resolveStyle(ctx, request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	if err := s.compute.Styles.CheckImported(ctx, style); err != nil {
		return nil, err
	}
	names := request.Msg.GetGroupNames()
	shown, err := s.findSampleGroups(ctx, style)
	if err == nil && (len(shown) != len(names) || len(shown) == 0) {
		err = apiv1.NewInvalidRequest("the style has %d clearly different groups, and %d names were given", len(shown), len(names))
	}
	usedNames := s.listStyleNames()
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if name != "" {
			err, usedNames = cmp.Or(err, checkNewStyleName(name, usedNames)), append(usedNames, name)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := s.groupOrders.checkOrder(style, shown); err != nil {
		return nil, err
	}
	complete, err := s.findGroups(ctx, style, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	pathsByName, err := assignGroups(complete, shown, names)
	if err := cmp.Or(err, checkSplitSizes(complete, pathsByName)); err != nil {
		return nil, err
	}
	for name, paths := range pathsByName {
		err = cmp.Or(err, s.compute.Styles.DefineStyle(ctx, getCaller(ctx).Name, name, paths))
	}
	return s.buildStylesResponse(ctx, err)
}

// checkSplitSizes refuses a split after which no part of the style could train.
func checkSplitSizes(complete []styleGroup, pathsByName map[string][]string) error {
	remainingCount, largestCount := 0, 0
	for _, group := range complete {
		remainingCount += len(group.entries)
	}
	for _, paths := range pathsByName {
		remainingCount, largestCount = remainingCount-len(paths), max(largestCount, len(paths))
	}
	if largestCount = max(largestCount, remainingCount); largestCount < dataset.MinPairCount {
		return apiv1.NewInvalidRequest("a style needs %d pairs to train, and the largest would have %d after this split; add pairs first",
			dataset.MinPairCount, largestCount)
	}
	return nil
}

// assignGroups returns the photos of the complete groups by the names of the shown ones, except for the name "". It fails
// unless each group has a counterpart among the others, because pairs would then get a name that the owner did not give them.
func assignGroups(complete, shown []styleGroup, names []string) (pathsByName map[string][]string, err error) {
	errIndistinct := apiv1.NewInvalidRequest(
		"the sample's groups are not distinct among all pairs; define the styles by their subdirectories")
	pathsByName, completeNames := map[string][]string{}, make([]string, len(complete))
	for index, group := range complete {
		closest := findClosestGroup(group, shown)
		if closest < 0 {
			return nil, errIndistinct
		}
		completeNames[index] = names[closest]
		for _, entry := range group.entries {
			pathsByName[names[closest]] = append(pathsByName[names[closest]], entry.Path)
		}
	}
	for index, group := range shown {
		if closest := findClosestGroup(group, complete); closest < 0 || completeNames[closest] != names[index] {
			return nil, errIndistinct
		}
	}
	delete(pathsByName, "")
	return pathsByName, nil
}

// findClosestGroup returns the index of the candidate that shares the most pairs with group, or -1 if none shares any.
func findClosestGroup(group styleGroup, candidates []styleGroup) int {
	isInGroup := map[uint64]bool{}
	for _, entry := range group.entries {
		isInGroup[entry.ID] = true
	}
	closest, maxSharedCount := -1, 0
	for index, candidate := range candidates {
		sharedCount := 0
		for _, entry := range candidate.entries {
			if isInGroup[entry.ID] {
				sharedCount++
			}
		}
		if sharedCount > maxSharedCount {
			closest, maxSharedCount = index, sharedCount
		}
	}
	return closest
}

func (s *agentService) ReleasePairs(
	ctx context.Context, request *connect.Request[apiv1.ReleasePairsRequest],
) (*stylesResponse, error) {
	if len(request.Msg.GetPaths()) == 0 {
		return nil, apiv1.NewInvalidRequest("paths is empty, expected at least one photo or directory of photos")
	}
	return s.buildStylesResponse(ctx, s.compute.Styles.ReleasePairs(ctx, getCaller(ctx).Name, request.Msg.GetPaths()))
}

func (s *agentService) RemoveStyle(
	ctx context.Context, request *connect.Request[apiv1.RemoveStyleRequest],
) (*stylesResponse, error) {
	style, err := s.resolveStyle(ctx, request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	if err := checkRemoval(s.decisions.GetPolicy(), style, request.Msg.GetAllowsWiderSharing()); err != nil {
		return nil, err
	}
	return s.buildStylesResponse(ctx, s.compute.Styles.RemoveStyle(ctx, getCaller(ctx).Name, style))
}

func checkRemoval(current *policy.Policy, style string, allowsWiderSharing bool) error {
	for _, other := range policy.ListStyleNames(current.Sharing) { // A style whose directory is absent may return.
		if !allowsWiderSharing && current.GetConsent(other).IsWiderThan(current.GetConsent(style)) {
			return apiv1.NewAgentError(codeSharingWouldWiden,
				"the pairs of style %q would return to their earlier style, which may be shared more widely", style)
		}
	}
	return nil
}
