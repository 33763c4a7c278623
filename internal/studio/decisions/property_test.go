package decisions

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// offlineUse is a subject of every standing deposit.
const offlineUse = "offline use"

var (
	partners = []string{"a", "b"}
	pairs    = []byte("xy")
	// getPairsByDigest inverts membership.State.ComputeDigest.
	getPairsByDigest = sync.OnceValue(func() map[[sha256.Size]byte][]byte {
		inverse := map[[sha256.Size]byte][]byte{}
		for _, subset := range [][]byte{nil, pairs[:1], pairs[1:], pairs} {
			builder := membership.NewBuilder(nil)
			builder.Apply(buildAssignment(membershippb.Status_STATUS_ASSIGNED, subset...), true, nil)
			inverse[builder.Build().ComputeDigest("")] = subset
		}
		return inverse
	})
)

// withdrawal is a restriction of one partner, one pair or offlineUse, which no later decision of the owner has overridden.
type withdrawal struct {
	subject     string
	recordID    uint64
	isConfirmed bool
	// namesStyle is set for a restriction of offlineUse that a decision on all styles does not override.
	namesStyle bool
}

// sentUpload is an upload in the network. Its subjects are its recipient and its pairs.
type sentUpload struct {
	token    uint64
	subjects []string
}

// simulation runs two homes of one studio against a coordinator. Its record of withdrawals does not depend on their policies.
type simulation struct {
	coordinator    *fakeCoordinator
	homes          [2]*Log
	homeImages     [][]records.Record
	clusterBackups []*apiv1.CommitPoint
	withdrawals    []*withdrawal
	uploads        []sentUpload
	settings       settingsOracle
	// firstStartableImage is the index of the first image with the present key.
	firstStartableImage int
}

func (s *simulation) drawHome(t *rapid.T) **Log {
	return &s.homes[rapid.IntRange(0, 1).Draw(t, "home")]
}

func hasRecord(home *Log, id uint64) bool { return home.GetPolicy().Records[id] != nil }

func (s *simulation) shareStyle(t *rapid.T) {
	home := *s.drawHome(t)
	stated := rapid.SampledFrom([][]string{nil, partners[:1], partners[1:], partners}).Draw(t, "studios")
	before := home.GetPolicy()
	_ = home.shareWith(stated...)
	for _, id := range slices.Sorted(maps.Keys(home.GetPolicy().Records)) {
		switch record := home.GetPolicy().Records[id]; {
		case before.Records[id] != nil || record.GetAuthor() == "":
		case record.GetKind() == policypb.Kind_KIND_WIDENING:
			s.withdrawals = slices.DeleteFunc(s.withdrawals, func(earlier *withdrawal) bool {
				isPair := !slices.Contains(partners, earlier.subject) && earlier.subject != offlineUse
				return slices.Contains(stated, earlier.subject) || (isPair && record.GetConfirmation() != nil && !hasRecord(home, earlier.recordID))
			})
		default:
			for _, partner := range partners {
				if !slices.Contains(stated, partner) {
					s.withdrawals = append(s.withdrawals, &withdrawal{subject: partner, recordID: id})
				}
			}
		}
	}
}

func (s *simulation) setOfflineUse(t *rapid.T) {
	home, isAllowed := *s.drawHome(t), rapid.Bool().Draw(t, "isAllowed")
	before, style := home.GetPolicy(), rapid.SampledFrom([]*string{nil, new("")}).Draw(t, "style")
	_ = home.SetOfflineUse(context.Background(), "owner", style, isAllowed)
	if style == nil {
		s.settings.recordOfflineUse(home, before.Records, "", isAllowed)
	}
	for id, record := range home.GetPolicy().Records {
		switch {
		case before.Records[id] != nil || record.GetAuthor() == "":
		case isAllowed:
			s.withdrawals = slices.DeleteFunc(s.withdrawals, func(earlier *withdrawal) bool {
				return earlier.subject == offlineUse && (style != nil || !earlier.namesStyle)
			})
		default:
			s.withdrawals = append(s.withdrawals, &withdrawal{subject: offlineUse, recordID: id, namesStyle: style != nil})
		}
	}
}

// scanFiles admits a pair that a path proposes, unless the home knows that it is held.
func (s *simulation) scanFiles(t *rapid.T) {
	home, pair := *s.drawHome(t), rapid.SampledFrom(pairs).Draw(t, "pair")
	if !slices.ContainsFunc(s.withdrawals, func(held *withdrawal) bool { return held.subject == string(pair) && hasRecord(home, held.recordID) }) {
		_ = home.admitPairs(pair)
	}
}

func (s *simulation) listActions() map[string]func(*rapid.T) {
	drawRequestKind := func(t *rapid.T) func(*apiv1.CommitDecisionsRequest) bool {
		isWidening := rapid.Bool().Draw(t, "isWidening")
		return func(request *apiv1.CommitDecisionsRequest) bool { return request.GetIsWidening() == isWidening }
	}
	return map[string]func(*rapid.T){
		"share named style":   s.shareNamedStyle,
		"replace named style": s.replaceNamedStyle,
		"named offline use":   s.setNamedOfflineUse,
		"long lists":          s.narrowToLongLists,
		"hold additions":      s.setHoldsAdditions,
		"adopt and widen":     s.widenAfterAdoption,
		"join":                s.joinAgain,
		"delete pair":         s.deletePair,
		"pause":               s.pauseAndResume,
		"share":               s.shareStyle,
		"scan":                s.scanFiles,
		"offline use":         s.setOfflineUse,
		"hold": func(t *rapid.T) {
			pair := rapid.SampledFrom(pairs).Draw(t, "pair")
			s.withdrawals = append(s.withdrawals, &withdrawal{subject: string(pair), recordID: (*s.drawHome(t)).holdPair(pair).GetId()})
		},
		"connect":     func(t *rapid.T) { _ = (*s.drawHome(t)).connectSession() },
		"synchronize": func(t *rapid.T) { _ = (*s.drawHome(t)).Synchronize(context.Background()) },
		"crash": func(t *rapid.T) {
			home := s.drawHome(t)
			*home = s.coordinator.openLog((*home).copyRecords())
		},
		"lose reply":    func(t *rapid.T) { s.coordinator.losesReply = drawRequestKind(t) },
		"delay request": func(t *rapid.T) { s.coordinator.delaysRequest = drawRequestKind(t) },
		"deliver requests": func(*rapid.T) {
			for _, request := range s.coordinator.delayed {
				_ = s.coordinator.applyRequest(request)
			}
		},
		"start copy": func(t *rapid.T) {
			home := s.drawHome(t)
			*home = s.coordinator.openLog(s.homeImages[rapid.IntRange(s.firstStartableImage, len(s.homeImages)-1).Draw(t, "image")])
			_ = (*home).connectSession()
		},
		"restore home": func(t *rapid.T) {
			home := s.drawHome(t)
			*home = s.coordinator.openLog(append((*home).copyRecords(), s.homeImages[rapid.IntRange(0, len(s.homeImages)-1).Draw(t, "image")]...))
		},
		"restore cluster": func(t *rapid.T) {
			s.coordinator.rollBack(s.clusterBackups[rapid.IntRange(0, len(s.clusterBackups)-1).Draw(t, "backup")])
			s.settings.rollBack(s.coordinator.point)
			for _, earlier := range s.withdrawals {
				// A lost withdrawal binds other homes again once a home that has it reports.
				earlier.isConfirmed = earlier.isConfirmed && slices.Contains(s.coordinator.point.GetLog().GetIds(), earlier.recordID)
			}
		},
		"": func(t *rapid.T) {
			s.checkUploads(t)
			s.checkSettings(t)
		},
	}
}

// checkUploads has each home send every upload that its policy allows, and delivers all uploads that were ever sent.
func (s *simulation) checkUploads(t *rapid.T) {
	point := s.coordinator.point
	s.clusterBackups = append(s.clusterBackups, point)
	for index, home := range s.homes {
		s.homeImages = append(s.homeImages, home.copyRecords())
		for _, subjects := range [][]string{{"a"}, {"b"}, {"a", offlineUse}, {"b", offlineUse}} {
			content, isDeposit := buildMixUpload(subjects[0]), len(subjects) > 1
			if isDeposit {
				content = policy.Upload{Recipients: subjects[:1]}
			}
			token, err := home.GetPolicy().CheckUpload(content)
			if err != nil {
				continue
			}
			upload := sentUpload{token, subjects}
			for _, pair := range getPairsByDigest()[home.GetPolicy().Membership.ComputeDigest("")] {
				upload.subjects = append(upload.subjects, string(pair))
			}
			if s.uploads = append(s.uploads, upload); isDeposit && token == point.GetToken() && point.GetIsReported() {
				s.coordinator.deposits = append(s.coordinator.deposits, upload.subjects)
			}
			for _, withdrawn := range s.withdrawals {
				if hasRecord(home, withdrawn.recordID) && slices.Contains(upload.subjects, withdrawn.subject) {
					t.Fatalf("home %d has the withdrawal of %s, and uploads %v", index, withdrawn.subject, upload.subjects)
				}
			}
		}
	}
	for _, withdrawn := range s.withdrawals {
		if withdrawn.isConfirmed = withdrawn.isConfirmed || slices.Contains(point.GetLog().GetIds(), withdrawn.recordID); !withdrawn.isConfirmed {
			continue
		}
		if point.GetSharing().IsSharedWith(withdrawn.subject) {
			t.Fatalf("the coordinator shares with %s after its confirmed withdrawal", withdrawn.subject)
		}
		for _, subjects := range s.coordinator.deposits {
			if slices.Contains(subjects, withdrawn.subject) {
				t.Fatalf("the coordinator keeps the deposit %v after the confirmed withdrawal of %s", subjects, withdrawn.subject)
			}
		}
		for _, upload := range s.uploads {
			if upload.token == point.GetToken() && point.GetIsReported() && slices.Contains(upload.subjects, withdrawn.subject) {
				t.Fatalf("the coordinator accepts %v after the confirmed withdrawal of %s", upload.subjects, withdrawn.subject)
			}
		}
	}
}

// checkResumption requires that the owner can share again from any state, with at most two commands, and deposit after a third.
func (s *simulation) checkResumption(t *rapid.T) {
	s.coordinator.losesReply, s.coordinator.delaysRequest = nil, nil
	home := *s.drawHome(t)
	if err := home.connectSession(); err != nil || !home.GetPolicy().IsConfirmed() {
		t.Fatalf("the coordinator does not confirm the restrictions: %v", err)
	}
	requireNoError(home.Restrict(home.GetPolicy().BuildResume()))
	for _, style := range namedStyles {
		requireNoError(home.SetSharing(context.Background(), SharingCommand{Style: style}))
	}
	for index, err := range []error{
		home.connectSession(), home.shareWith("a"), home.shareWith("a"), home.admitPairs('z'),
		home.SetOfflineUse(context.Background(), "owner", new(""), true),
	} {
		if err != nil {
			t.Fatalf("step %d without faults: %v", index, err)
		}
	}
	if token, err := home.GetPolicy().CheckUpload(policy.Upload{Recipients: []string{"a"}}); err != nil || token != s.coordinator.point.GetToken() {
		t.Fatalf("CheckUpload = %d, %v, expected token %d", token, err, s.coordinator.point.GetToken())
	}
}

func TestNoSequenceUndoesAWithdrawal(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			s := &simulation{coordinator: newFakeCoordinator(&apiv1.Sharing{Studios: partners})}
			s.settings.grants, s.settings.restrictionIDs = map[string]bool{}, map[uint64]bool{}
			s.coordinator.listsAllIDs = rapid.Bool().Draw(t, "listsAllIDs")
			s.homes[0] = s.coordinator.joinLog("first", nil)
			s.homeImages, s.clusterBackups = append(s.homeImages, s.homes[0].copyRecords()), append(s.clusterBackups, s.coordinator.point)
			requireNoError(s.homes[0].connectSession())
			requireNoError(s.homes[0].admitPairs(pairs[0]))
			s.homes[1] = s.coordinator.openLog(s.homes[0].copyRecords())
			requireNoError(s.homes[1].connectSession())
			t.Repeat(s.listActions())
			s.checkResumption(t)
		})
	})
}
