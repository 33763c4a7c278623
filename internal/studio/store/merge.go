package store

// This file merges the records of a backup, of the studio's other home or of the summaries into a store. The result never shows less
// disclosure or traffic than either.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// CheckMerge fails if s and source use one number for different mixes.
func (s *Store) CheckMerge(source *Store) error {
	err := source.VisitMixes(func(archived *storepb.MixRecord) error {
		number := archived.GetMix().GetSpec().GetNumber()
		existing, err := s.GetMix(number)
		if existing != nil && !isSameMix(existing, archived) {
			return fmt.Errorf("%s has another mix than the backup under the number %d; restore into another --home", s.directory, number)
		}
		return err
	})
	return cmp.Or(s.visitMergedGenerators(source, func(*storepb.MixRecord, *storepb.Generator) error { return nil }), err)
}

// Merge durably adds the generators, the mixes and the ledger of source, which has passed CheckMerge. An interrupted call can be repeated.
func (s *Store) Merge(source *Store) error {
	// The coordinator's list has the deletions and the uploads that are later than an added record.
	err := errors.Join(s.PutListCursor(0), s.SkipLostEventSequences(), s.visitMergedGenerators(source, s.Generators.PutGenerator))
	if err != nil {
		return err
	}
	return errors.Join(source.VisitMixes(s.mergeMix), source.visitRange(makePrefixRange(prefixLedger), s.mergeLedgerEntry), s.Sync())
}

func (s *Store) visitMergedGenerators(source *Store, visit func(*storepb.MixRecord, *storepb.Generator) error) error {
	var readErr error
	err := source.Generators.VisitGenerators(func(record *storepb.MixRecord, generator []byte) error {
		if isNeeded, err := s.NeedsGenerator(record, generator); !isNeeded {
			return err
		}
		return visit(record, &storepb.Generator{Info: record.GetGenerator(), Generator: generator})
	}, func(cause error) { readErr = cause })
	return cmp.Or(err, readErr)
}

// NeedsGenerator reports whether s lacks another home's generator, has it damaged, has trained it again, or has it in a superseded
// state. record is the one in the generator's file.
func (s *Store) NeedsGenerator(record *storepb.MixRecord, generator []byte) (bool, error) {
	spec := record.GetMix().GetSpec()
	header, existingGenerator, err := s.Generators.readIntactGenerator(spec.GetNumber())
	existing := header.GetRecord()
	// A generator that was migrated without its mix record has no genesis hash.
	isMigratedCopy := (len(existing.GetMix().GetSpec().GetGenesisHash()) == 0 || len(spec.GetGenesisHash()) == 0) &&
		bytes.Equal(existingGenerator, generator)
	if existing != nil && !isMigratedCopy && !isSameMix(existing, record) {
		err = fmt.Errorf("%s belongs to another mix than the backup's mix %d; restore into another --home, or move that file away",
			getMixPath(GetGeneratorDirectory(s.directory), spec.GetNumber()), spec.GetNumber())
	}
	return err == nil && (existing == nil || isGeneratorSuperseded(existing, record) || isRetrainedGenerator(existing, record)), err
}

func isSameMix(first, second *storepb.MixRecord) bool {
	return bytes.Equal(first.GetMix().GetSpec().GetGenesisHash(), second.GetMix().GetSpec().GetGenesisHash())
}

// mergeLedgerEntry keeps the later of two states of an entry. An overhead entry grows for an hour. A partial entry is the final state
// of an upload, and the store has the overhead that the full entry had covered.
func (l *Ledger) mergeLedgerEntry(key, value []byte) error {
	archived := &apiv1.LedgerEntry{}
	existing, err := getMessage[apiv1.LedgerEntry](l.database, key)
	if err := errors.Join(err, proto.Unmarshal(value, archived)); err != nil {
		return err
	}
	if existing != nil && (existing.GetIsPartial() || existing.GetSizeBytes() >= archived.GetSizeBytes()) {
		return nil
	}
	return l.putValue(key, value)
}

func (s *Store) mergeMix(archived *storepb.MixRecord) error {
	existing, err := s.GetMix(archived.GetMix().GetSpec().GetNumber())
	if err != nil {
		return err
	}
	// PutMix also removes the restored generator of a deleted mix.
	if merged := s.MergeRecords(existing, archived); !proto.Equal(merged, existing) || merged.GetIsDeleted() {
		return s.PutMix(merged)
	}
	return nil
}

// MergeRecords returns the union of a mix's record in s, which may be nil, and another home's. The generator's file is merged first.
func (s *Store) MergeRecords(existing, archived *storepb.MixRecord) *storepb.MixRecord {
	number := archived.GetMix().GetSpec().GetNumber()
	if existing == nil {
		if archived.GetGenerator() != nil && !s.Generators.HasGeneratorFile(number) {
			archived.Generator, archived.IsGeneratorLost = nil, true
		}
		return archived
	}
	merged := proto.CloneOf(existing)
	if isStatusSuperseded(existing, archived) {
		merged.Mix, merged.IsSuccessRebuilt = archived.GetMix(), archived.GetIsSuccessRebuilt()
		if existing.GetIsSuccessRebuilt() {
			merged.RecoveryError = ""
		}
	}
	if order := cmp.Compare(archived.GetRenamedUnixMs(), existing.GetRenamedUnixMs()); order > 0 ||
		(order == 0 && (existing.GetName() == "" || existing.GetIsStatusUnconfirmed())) {
		merged.Name, merged.RenamedUnixMs = archived.GetName(), archived.GetRenamedUnixMs()
	}
	// A record without a generator may be older than the file.
	merged.IsStatusUnconfirmed = existing.GetIsStatusUnconfirmed() && (archived.GetIsStatusUnconfirmed() || archived.GetGenerator() == nil)
	isGeneratorReplaced := isGeneratorSuperseded(existing, archived) || s.hasRestoredOriginal(existing, archived)
	// A generator that stays must not be labelled with styles that it was trained without.
	isGeneratorKept := existing.GetGenerator() != nil && !isGeneratorReplaced
	if (lacksOwnStyles(existing, archived) && !isGeneratorKept) ||
		(existing.GetIsBlendUnverified() && len(existing.GetOwnStyles())+len(archived.GetOwnStyles()) == 0) {
		merged.OwnStyles, merged.IsBlendUnverified = archived.GetOwnStyles(), archived.GetIsBlendUnverified()
	}
	merged.RepeatedMix = cmp.Or(existing.GetRepeatedMix(), archived.GetRepeatedMix())
	if len(existing.GetRequestedWeights()) == 0 {
		merged.RequestedWeights = archived.GetRequestedWeights()
	}
	merged.IsVetoed = existing.GetIsVetoed() || archived.GetIsVetoed()
	mergeDisclosure(merged, archived)
	if existing.GetIsDeleted() || archived.GetIsDeleted() {
		MarkDeleted(merged, archived)
	} else if isGeneratorReplaced {
		// The agent handles an unreadable file as a lost generator.
		if header, _, _ := s.Generators.readGeneratorFile(number); header.GetRecord().GetGenerator() != nil {
			merged.Generator, merged.RecoveryError = header.GetRecord().GetGenerator(), ""
			merged.Generator.DurableUnixMs = cmp.Or(merged.GetGenerator().GetDurableUnixMs(), archived.GetGenerator().GetDurableUnixMs())
		}
	}
	return merged
}

// isStatusSuperseded reports whether archived has a later status than existing. Two final ones differ if a coordinator was restored,
// which fails the mixes that succeeded after its backup.
func isStatusSuperseded(existing, archived *storepb.MixRecord) bool {
	existingStatus, archivedStatus := existing.GetMix().GetStatus(), archived.GetMix().GetStatus()
	if isFinal := archivedStatus.GetState().IsFinal(); isFinal != existingStatus.GetState().IsFinal() {
		return isFinal
	}
	if hasSucceeded := isSuccessState(archivedStatus.GetState()); hasSucceeded != isSuccessState(existingStatus.GetState()) {
		return hasSucceeded
	}
	if existing.GetIsSuccessRebuilt() != archived.GetIsSuccessRebuilt() {
		return existing.GetIsSuccessRebuilt()
	}
	if (existing.GetIsSuccessRebuilt() || !existingStatus.GetState().IsFinal()) && archivedStatus.GetVersion() == existingStatus.GetVersion() {
		return archivedStatus.CountActiveMembers() < existingStatus.CountActiveMembers()
	}
	if cancelled := apiv1.MixState_MIX_STATE_CANCELLED; existingStatus.GetState() == cancelled && archivedStatus.GetState() == cancelled &&
		archivedStatus.GetVersion() == existingStatus.GetVersion() {
		return archivedStatus.GetEndedUnixMs() < existingStatus.GetEndedUnixMs() // A rebuilt status has the time of the restore.
	}
	return archivedStatus.GetVersion() > existingStatus.GetVersion()
}

func isSuccessState(state apiv1.MixState) bool {
	return state == apiv1.MixState_MIX_STATE_COMPLETE || state == apiv1.MixState_MIX_STATE_PARTIAL
}

// isGeneratorSuperseded reports whether archived has a generator, and existing has none, that of an earlier version, one from before
// a drop, or one that was trained again without the division of the requester's share.
func isGeneratorSuperseded(existing, archived *storepb.MixRecord) bool {
	order := compareGenerators(existing.GetGenerator(), archived.GetGenerator())
	return archived.GetGenerator() != nil &&
		(existing.GetGenerator() == nil || order < 0 || (order == 0 && lacksOwnStyles(existing, archived)))
}

// compareGenerators orders two generators of a mix by their versions, and then by their drops.
func compareGenerators(first, second *apiv1.GeneratorInfo) int {
	return cmp.Or(cmp.Compare(first.GetVersion(), second.GetVersion()), cmp.Compare(CountStudios(second), CountStudios(first)))
}

// isRetrainedGenerator reports whether existing was trained after the mix's success as a replacement of archived, which was trained
// before it from the same pairs. Both are the records in generator files.
func isRetrainedGenerator(existing, archived *storepb.MixRecord) bool {
	return isSuccessState(existing.GetMix().GetStatus().GetState()) && !isSuccessState(archived.GetMix().GetStatus().GetState()) &&
		compareGenerators(existing.GetGenerator(), archived.GetGenerator()) == 0 && !lacksOwnStyles(archived, existing) &&
		hasSameRevisions(existing, archived)
}

// hasSameRevisions reports whether the generators of two records of a mix are from the same pairs. Only the requester's revisions must
// be known, because a partner's head is final.
func hasSameRevisions(existing, archived *storepb.MixRecord) bool {
	isSameRevision := func(first, second *apiv1.GeneratorStyle) bool {
		return first.GetRevision() == second.GetRevision() &&
			(first.GetRevision() != 0 || first.GetStudio() != existing.GetMix().GetSpec().GetRequester())
	}
	return slices.EqualFunc(existing.GetGenerator().GetStyles(), archived.GetGenerator().GetStyles(), isSameRevision)
}

// hasRestoredOriginal reports whether existing and archived describe two trainings of one generator, and the file is that of archived.
func (s *Store) hasRestoredOriginal(existing, archived *storepb.MixRecord) bool {
	info := archived.GetGenerator()
	if info == nil || compareGenerators(existing.GetGenerator(), info) != 0 || proto.Equal(existing.GetGenerator(), info) {
		return false
	}
	header, _, _ := s.Generators.readGeneratorFile(archived.GetMix().GetSpec().GetNumber())
	stored := header.GetRecord().GetGenerator()
	if stored == nil {
		return false
	}
	stored.DurableUnixMs = cmp.Or(stored.GetDurableUnixMs(), info.GetDurableUnixMs())
	return proto.Equal(stored, info)
}

// CountStudios returns the number of studios whose styles a generator draws.
func CountStudios(info *apiv1.GeneratorInfo) int {
	studios := map[string]bool{}
	for _, style := range info.GetStyles() {
		studios[style.GetStudio()] = true
	}
	return len(studios)
}

func lacksOwnStyles(existing, archived *storepb.MixRecord) bool {
	return len(existing.GetOwnStyles()) == 0 && len(archived.GetOwnStyles()) > 0
}

// mergeDisclosure adds the uploads of archived to merged.
func mergeDisclosure(merged, archived *storepb.MixRecord) {
	// A record that has seen the end of its mix covers every upload, unless it says otherwise.
	isArchivedComplete := archived.GetMix().GetStatus().GetState().IsFinal() && archived.GetDisclosure() >= merged.GetDisclosure()
	merged.HasUnrecordedUploads = archived.GetHasUnrecordedUploads() || (merged.GetHasUnrecordedUploads() && !isArchivedComplete)
	archivedUploads, existingUploads := listUploadedRevisions(archived), listUploadedRevisions(merged)
	if archived.GetDisclosure() > merged.GetDisclosure() ||
		(archived.GetDisclosure() == merged.GetDisclosure() && archived.GetDisclosureUnixMs() != 0) {
		merged.Disclosure, merged.DisclosureUnixMs = archived.GetDisclosure(), archived.GetDisclosureUnixMs()
	}
	uploaded := uniteRevisions(archivedUploads, existingUploads)
	if used := uniteRevisions(uploaded, archived.GetUsedRevisions(), merged.GetUsedRevisions()); len(uploaded) > len(existingUploads) ||
		len(used) > len(merged.GetUsedRevisions()) {
		merged.UsedRevisions, merged.UploadedRevisionCount = used, uint32(len(uploaded))
	}
}

func listUploadedRevisions(record *storepb.MixRecord) []*storepb.StyleRevision {
	used := record.GetUsedRevisions()
	return used[:min(len(used), cmp.Or(int(record.GetUploadedRevisionCount()), len(used)))]
}

func uniteRevisions(lists ...[]*storepb.StyleRevision) (united []*storepb.StyleRevision) {
	for _, revision := range slices.Concat(lists...) {
		if !slices.ContainsFunc(united, func(other *storepb.StyleRevision) bool { return proto.Equal(other, revision) }) {
			united = append(united, revision)
		}
	}
	return united
}
