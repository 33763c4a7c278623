package localapi

import (
	"context"
	"fmt"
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

// findLineage resolves a MixSelector. For a name, it returns the mix and those that it repeats, newest first. The caller's own
// mixes take precedence, so that a colleague's later mix never changes what her selector means.
func (s *Server) findLineage(caller account.Account, selector string) ([]*storepb.MixRecord, error) {
	number, err := s.store.FindMix(selector)
	if err != nil {
		return nil, err
	}
	byID, err := s.listVisibleRecord(caller, number)
	if err != nil || (len(byID) > 0 && s.hasRequested(caller, byID[0])) {
		return byID, err
	}
	own, others, err := s.listRecordsByName(caller, selector)
	if err != nil {
		return nil, err
	}
	number, _ = strconv.ParseUint(strings.TrimPrefix(selector, "#"), 10, 64) // No mix has the number 0.
	byNumber, err := s.listVisibleRecord(caller, number)
	if err != nil {
		return nil, err
	}
	for _, matches := range [][]*storepb.MixRecord{own, byID, others, byNumber} {
		if len(matches) == 0 {
			continue
		}
		if slices.ContainsFunc(matches[:len(matches)-1], func(record *storepb.MixRecord) bool { return record.GetRepeatedMix() == 0 }) {
			return nil, newAmbiguousNameError(selector, matches)
		}
		return matches, nil
	}
	return nil, apiv1.NewAgentError(codeMixUnknown, "no mix has the ID, name or number %.140q", selector)
}

func newAmbiguousNameError(name string, matches []*storepb.MixRecord) error {
	return apiv1.NewAgentError(codeMixAmbiguous, "%d mixes are named %q", len(matches), name)
}

// listVisibleRecord returns at most one record. Only an owner sees the mixes of other requesters.
func (s *Server) listVisibleRecord(caller account.Account, number uint64) ([]*storepb.MixRecord, error) {
	record, err := s.store.GetMix(number)
	if record == nil || record.GetIsDeleted() || (!caller.IsOwner && !s.isRequester(record.GetMix().GetSpec())) {
		return nil, err
	}
	return []*storepb.MixRecord{record}, err
}

func (s *Server) listRecordsByName(caller account.Account, name string) (own, others []*storepb.MixRecord, err error) {
	if name == "" || strings.HasPrefix(name, "#") {
		return nil, nil, nil
	}
	err = s.store.VisitMixes(func(record *storepb.MixRecord) error {
		switch _, isMatch := apiv1.MatchName([]string{record.GetName()}, name); {
		case !isMatch || record.GetIsDeleted():
		case s.hasRequested(caller, record):
			own = append(own, record)
		default:
			others = append(others, record)
		}
		return nil
	})
	return own, others, err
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

// findChangeableMix is findRecord for a designer's own mix, or for any of the studio's if the caller is an owner.
func (s *Server) findChangeableMix(ctx context.Context, selector string) (*storepb.MixRecord, error) {
	record, err := s.findStudioMix(ctx, selector)
	if caller := getCaller(ctx); err == nil && !caller.IsOwner && !s.hasRequested(caller, record) {
		designer := record.GetMix().GetSpec().GetRequest().GetDesigner()
		return nil, newOwnerError(caller, fmt.Sprintf("change a mix of another account (%q)", designer))
	}
	return record, err
}

// findForeignMix resolves the number of another studio's mix. IDs and names are those of this studio's own mixes.
func (s *Server) findForeignMix(ctx context.Context, selector string) (*storepb.MixRecord, error) {
	record, err := s.findRecord(ctx, "#"+strings.TrimPrefix(selector, "#"))
	if hasErrorCode(err, codeMixUnknown) || (err == nil && s.isRequester(record.GetMix().GetSpec())) {
		return nil, apiv1.NewAgentError(codeForeignMixUnknown, "%.140q is not the number of another studio's mix", selector)
	}
	return record, err
}
