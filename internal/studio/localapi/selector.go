package localapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func getMixNumber(record *storepb.MixRecord) uint64 { return record.GetMix().GetSpec().GetNumber() }

func (s *Server) hasRequested(caller account.Account, record *storepb.MixRecord) bool {
	spec := record.GetMix().GetSpec()
	return s.isRequester(spec) && caller.HasRequested(spec.GetRequest())
}

// meaning is one interpretation of a MixSelector.
type meaning struct {
	// lineages has one element, unless unrelated mixes share a name. Each is a mix and those that it repeats, newest first.
	lineages [][]*storepb.MixRecord
}

// listMeanings returns the meanings of selector by precedence: an ID, a name and a number, first of the caller's own mixes and then
// of any others. So a colleague's unrelated mix never changes what her selector means.
func (s *Server) listMeanings(caller account.Account, selector string) (meanings []meaning, err error) {
	idNumber, findErr := s.store.FindMix(selector)
	number, _ := strconv.ParseUint(strings.TrimPrefix(selector, "#"), 10, 64) // No mix has the number 0.
	byID, idErr := s.listVisibleRecord(caller, idNumber)
	byNumber, numberErr := s.listVisibleRecord(caller, number)
	byName, err := s.listLineagesByName(caller, selector)
	if err := errors.Join(findErr, idErr, numberErr, err); err != nil {
		return nil, err
	}
	for _, lineage := range byName {
		if slices.ContainsFunc(lineage, func(record *storepb.MixRecord) bool { return getMixNumber(record) == idNumber }) {
			byID = lineage // A name that equals its mix's ID also follows a refresh.
		}
	}
	isOwn := func(lineage []*storepb.MixRecord) bool { return s.findOwnIndex(caller, lineage) >= 0 }
	if slices.ContainsFunc(byName, isOwn) {
		byName = slices.DeleteFunc(byName, func(lineage []*storepb.MixRecord) bool { return !isOwn(lineage) })
	}
	var others []meaning
	for _, lineages := range [][][]*storepb.MixRecord{{byID}, byName, {byNumber}} {
		switch {
		case len(lineages) == 0 || len(lineages[0]) == 0:
		case isOwn(lineages[0]):
			meanings = append(meanings, meaning{lineages})
		default:
			others = append(others, meaning{lineages})
		}
	}
	if meanings = append(meanings, others...); len(meanings) == 0 {
		return nil, apiv1.NewAgentError(codeMixUnknown, "no mix has the ID, name or number %.140q", selector)
	}
	return meanings, nil
}

// findLineage resolves a MixSelector. For a name, it returns the mix and those that it repeats, newest first.
func (s *Server) findLineage(caller account.Account, selector string) ([]*storepb.MixRecord, error) {
	meanings, err := s.listMeanings(caller, selector)
	if err != nil {
		return nil, err
	}
	if lineages := meanings[0].lineages; len(lineages) > 1 {
		return nil, newAmbiguousNameError(selector, slices.Concat(lineages...))
	}
	return meanings[0].lineages[0], nil
}

func newAmbiguousNameError(name string, matches []*storepb.MixRecord) error {
	return apiv1.NewAgentError(codeMixAmbiguous, "%d mixes are named %q: %s", len(matches), name, describeMixes(matches))
}

func describeMixes(records []*storepb.MixRecord) string {
	var descriptions []string
	for _, record := range records {
		request := record.GetMix().GetSpec().GetRequest()
		descriptions = append(descriptions, fmt.Sprintf("#%d (ID %s, of %s)", getMixNumber(record), request.GetId(), request.GetDesigner()))
	}
	return strings.Join(descriptions, ", ")
}

// listVisibleRecord returns at most one record. Only an owner sees the mixes of other requesters.
func (s *Server) listVisibleRecord(caller account.Account, number uint64) ([]*storepb.MixRecord, error) {
	record, err := s.store.GetMix(number)
	if record == nil || record.GetIsDeleted() || (!caller.IsOwner && !s.isRequester(record.GetMix().GetSpec())) {
		return nil, err
	}
	return []*storepb.MixRecord{record}, err
}

// listLineagesByName groups the mixes that have name by the first mix of their chain of repetitions. If a group has a mix of caller,
// it keeps of the colleagues' only those that her newest one repeats, and those that repeat it and are not partial.
func (s *Server) listLineagesByName(caller account.Account, name string) (lineages [][]*storepb.MixRecord, err error) {
	if name == "" || strings.HasPrefix(name, "#") {
		return nil, nil
	}
	indexByOrigin, chains := map[uint64]int{}, map[*storepb.MixRecord][]uint64{}
	err = s.store.VisitNamedMixes(name, func(record *storepb.MixRecord) (err error) {
		if record.GetIsDeleted() {
			return nil
		}
		chains[record], err = s.listRepeatedMixes(record)
		origin := chains[record][len(chains[record])-1]
		if _, isKnown := indexByOrigin[origin]; !isKnown {
			indexByOrigin[origin], lineages = len(lineages), append(lineages, nil)
		}
		lineages[indexByOrigin[origin]] = append(lineages[indexByOrigin[origin]], record)
		return err
	})
	for i, lineage := range lineages {
		if ownIndex := s.findOwnIndex(caller, lineage); ownIndex >= 0 {
			own := lineage[ownIndex]
			lineages[i] = slices.DeleteFunc(lineage, func(record *storepb.MixRecord) bool {
				isSuccessor := slices.Contains(chains[record], getMixNumber(own)) &&
					record.GetMix().GetStatus().GetState() != apiv1.MixState_MIX_STATE_PARTIAL
				return !isSuccessor && !s.hasRequested(caller, record) && !slices.Contains(chains[own], getMixNumber(record))
			})
		}
	}
	return lineages, err
}

// findOwnIndex returns the index of the caller's newest mix in lineage, or -1.
func (s *Server) findOwnIndex(caller account.Account, lineage []*storepb.MixRecord) int {
	return slices.IndexFunc(lineage, func(record *storepb.MixRecord) bool { return s.hasRequested(caller, record) })
}

// listRepeatedMixes returns the number of record, and those that follow from repeated_mix, also through deleted and renamed mixes.
func (s *Server) listRepeatedMixes(record *storepb.MixRecord) (chain []uint64, err error) {
	chain = []uint64{getMixNumber(record)}
	for record.GetRepeatedMix() != 0 && !slices.Contains(chain, record.GetRepeatedMix()) && err == nil {
		chain = append(chain, record.GetRepeatedMix())
		record, err = s.store.GetMix(record.GetRepeatedMix())
	}
	if index := slices.Index(chain, record.GetRepeatedMix()); index >= 0 {
		chain = chain[:slices.Index(chain, slices.Min(chain[index:]))+1] // Release 178d49d can store a cycle. Its oldest mix is the origin.
	}
	return chain, err
}

// findRecord returns the newest mix that selector names.
func (s *Server) findRecord(ctx context.Context, selector string) (*storepb.MixRecord, error) {
	lineage, err := s.findLineage(getCaller(ctx), selector)
	if err != nil {
		return nil, err
	}
	return lineage[0], nil
}

// findStudioMix is findRecord for a mix that this studio must have requested.
func (s *Server) findStudioMix(ctx context.Context, selector string) (*storepb.MixRecord, error) {
	record, err := s.findRecord(ctx, selector)
	if spec := record.GetMix().GetSpec(); err == nil && !s.isRequester(spec) {
		return nil, apiv1.NewAgentError(codeMixForeign, "mix %d was requested by %s", spec.GetNumber(), spec.GetRequester())
	}
	return record, err
}

// findChangeableMix is findRecord for a designer's own mix, or for any of the studio's if the caller is an owner. It refuses a
// selector that has another meaning among those mixes.
func (s *Server) findChangeableMix(ctx context.Context, selector string) (*storepb.MixRecord, error) {
	caller := getCaller(ctx)
	record, findErr := s.findStudioMix(ctx, selector)
	meanings, err := s.listMeanings(caller, selector)
	if err := cmp.Or(findErr, err); err != nil {
		return nil, err
	}
	isChangeable := func(record *storepb.MixRecord) bool {
		return s.hasRequested(caller, record) || caller.IsOwner && s.isRequester(record.GetMix().GetSpec())
	}
	if lineage := meanings[0].lineages[0]; s.findOwnIndex(caller, lineage) >= 0 {
		record = lineage[s.findOwnIndex(caller, lineage)] // A colleague may have refreshed it.
	}
	if !isChangeable(record) {
		designer := record.GetMix().GetSpec().GetRequest().GetDesigner()
		return nil, newOwnerError(caller, fmt.Sprintf("change a mix of another account (%q)", designer))
	}
	candidates := map[uint64]*storepb.MixRecord{getMixNumber(record): record}
	for _, other := range meanings {
		for _, lineage := range other.lineages {
			for i, candidate := range lineage {
				if isChangeable(candidate) && (i == 0 || !candidate.GetMix().GetStatus().GetState().IsFinal()) {
					candidates[getMixNumber(candidate)] = candidate
				}
			}
		}
	}
	if len(candidates) > 1 {
		sorted := slices.SortedFunc(maps.Values(candidates),
			func(first, second *storepb.MixRecord) int {
				return cmp.Compare(getMixNumber(first), getMixNumber(second))
			})
		return nil, apiv1.NewAgentError(codeMixAmbiguous, "%.140q is the ID, name or number of %s", selector, describeMixes(sorted))
	}
	return record, nil
}

// findForeignMix resolves the number of another studio's mix. IDs and names are those of this studio's own mixes.
func (s *Server) findForeignMix(ctx context.Context, selector string) (*storepb.MixRecord, error) {
	record, err := s.findRecord(ctx, "#"+strings.TrimPrefix(selector, "#"))
	if hasErrorCode(err, codeMixUnknown) || (err == nil && s.isRequester(record.GetMix().GetSpec())) {
		return nil, newForeignMixError(selector)
	}
	return record, err
}

func newForeignMixError(selector string) error {
	return apiv1.NewAgentError(codeForeignMixUnknown, "%.140q is not the number of another studio's mix", selector)
}
