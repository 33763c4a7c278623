package migrate

// This file has the steps that need the mixes of a home's store. They run after OpenHome, because the store opens separately.

import (
	"cmp"
	"errors"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// runOnce runs a step unless tables record its completion.
func runOnce(tables *records.Store, name string, run func(*records.Batch) error) error {
	return tables.Update(func(batch *records.Batch) error {
		if isCompleted, _, err := completedSteps.Get(batch, name); isCompleted || err != nil {
			return err
		}
		batch.SetBaseVersion(homeBaseVersion)
		completedSteps.Put(batch, name, true)
		return run(batch)
	})
}

// AttributeMixes records which account has made each stored request that names only its designer, because a merge can give a home
// two accounts of that name. A backup's attribution wins, because the namesake is usually of a home that has replaced it.
func AttributeMixes(tables *records.Store, database *store.Store, isArchived bool) error {
	studio, _ := store.ParseOwner(database.GetOwner())
	return runOnce(tables, "owners of mixes", func(batch *records.Batch) error {
		identities, err := account.IdentityTable.ListInWriteOrder(batch)
		if isArchived {
			batch.SetBaseVersion(2 * homeBaseVersion)
		}
		return cmp.Or(err, database.VisitMixes(func(record *storepb.MixRecord) error {
			spec := record.GetMix().GetSpec()
			for _, identity := range identities {
				if request := spec.GetRequest(); request.GetDesignerId() == "" && spec.GetRequester() == studio && identity.MatchesByName(request) {
					account.RequesterTable.Put(batch, request.GetId(), identity.ID)
				}
			}
			return nil
		}))
	})
}

// ImportApprovals adds the approvals that release 178d49d kept only at the coordinator to the log. The store must have its events.
func ImportApprovals(tables *records.Store, database *store.Store) error {
	studio, _ := store.ParseOwner(database.GetOwner())
	return runOnce(tables, "approvals", func(batch *records.Batch) error {
		isImported, importErr := database.HasImportedApprovals()
		live, listErr := database.ListLiveMixes()
		if err := errors.Join(importErr, listErr); err != nil || isImported || len(live) == 0 {
			return err
		}
		log, logErr := decisions.Open(decisions.Config{Studio: studio, Store: tables})
		wasRequested, err := listApprovalRequests(database)
		if err := errors.Join(logErr, err); err != nil {
			return err
		}
		imported := &policypb.Record{}
		for _, record := range live {
			if wasApproved(log.GetPolicy(), record, wasRequested) {
				imported.Mixes = append(imported.Mixes, &policypb.MixDecision{GenesisHash: record.GetMix().GetSpec().GetGenesisHash(), IsApproved: true})
			}
		}
		if len(imported.Mixes) == 0 {
			return nil
		}
		return putDecision(batch, imported)
	})
}

// wasApproved reports whether a mix that needs an approval has one, or had a delta of the studio before it needed one.
func wasApproved(current *policy.Policy, record *storepb.MixRecord, wasRequested map[uint64]bool) bool {
	spec := record.GetMix().GetSpec()
	member := record.GetMix().GetStatus().GetMembers()[spec.FindMember(current.Studio)]
	if !current.DecideMix(spec).IsApprovalPending || member.GetNeedsApproval() || member.GetPauseReason() == mixes.ReasonNotApproved {
		return false
	}
	// A mix that was requested before the owner required approval lacks needs_approval too, but raised no event.
	return (member.GetContributionCount() > 0 && record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_DELTAS) ||
		(wasRequested[spec.GetNumber()] && !current.HasKeyChanged(spec.GetRequester(), spec.GetRequest().GetHeadKey()))
}

// listApprovalRequests returns the set of the mixes for which an event has asked the owner. A changed key raised the same event, and
// the approval of any other mix may have pinned that key since, so it omits the mixes of a requester with several keys.
func listApprovalRequests(database *store.Store) (wasRequested map[uint64]bool, err error) {
	wasRequested = map[uint64]bool{}
	keysByRequester, mixesByRequester := map[string]map[string]bool{}, map[string][]uint64{}
	err = errors.Join(database.VisitEvents(0, math.MaxInt64, func(stored *storepb.Event) error {
		if stored.GetEvent().GetKind() == mixes.EventApprovalRequested {
			wasRequested[stored.GetEvent().GetMix()] = true
		}
		return nil
	}), database.VisitMixes(func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); spec.IsSealed() {
			requester := spec.GetRequester()
			if keysByRequester[requester] == nil {
				keysByRequester[requester] = map[string]bool{}
			}
			keysByRequester[requester][string(spec.GetRequest().GetHeadKey())] = true
			mixesByRequester[requester] = append(mixesByRequester[requester], spec.GetNumber())
		}
		return nil
	}))
	for requester, numbers := range mixesByRequester {
		for _, number := range numbers {
			wasRequested[number] = wasRequested[number] && len(keysByRequester[requester]) == 1
		}
	}
	return wasRequested, err
}
