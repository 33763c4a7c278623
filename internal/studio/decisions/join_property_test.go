package decisions

// This file adds joins and deleted pairs to the simulation.

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// enrollKey replaces the studio's key and the default style's list. A removal before it has ended the whole consent.
func (c *fakeCoordinator) enrollKey(studios []string, isRemoved bool) {
	c.lastToken++
	c.point, c.deposits, c.delayed = c.point.CloneVT(), nil, nil
	if isRemoved {
		c.point.Sharing = &apiv1.Sharing{}
	}
	c.point.Sharing.Studios, c.point.Token, c.point.IsReported = studios, c.lastToken, false
}

func (l *Log) leaveConsortium() {
	requireNoError(l.Restrict(&policypb.Record{Author: "owner", Sharing: policy.ListStyleSharing(nil, ""), WithdrawsOtherStyles: true}))
}

func (l *Log) deletePair(pair byte) {
	change := buildAssignment(membershippb.Status_STATUS_ASSIGNED, pair)
	change.Assignments[0].IsAbsent = true
	requireNoError(l.Restrict(&policypb.Record{Membership: change, WithdrawnStyles: []string{""}}))
}

// joinAgain joins in one of the homes or in an empty one, perhaps after an uncommitted leave. Earlier images keep the ended key, so they
// can only be merged.
func (s *simulation) joinAgain(t *rapid.T) {
	home, isRemoved := *s.drawHome(t), rapid.Bool().Draw(t, "isRemoved")
	stated := rapid.SampledFrom([][]string{nil, partners[:1], partners}).Draw(t, "studios")
	if isRemoved {
		home.leaveConsortium()
	}
	var stored []records.Record
	if !rapid.Bool().Draw(t, "isEmpty") {
		stored = home.copyRecords()
	}
	time.Sleep(time.Second) // The clock is that of synctest. A join follows all earlier decisions in time.
	s.coordinator.enrollKey(stated, isRemoved)
	key := fmt.Sprintf("%08d", len(s.homeImages))
	joined := s.coordinator.joinLog(key, stored)
	s.homes = [2]*Log{joined, s.coordinator.openLog(joined.copyRecords())}
	s.firstStartableImage, s.clusterBackups = len(s.homeImages), nil
	s.withdrawals = slices.DeleteFunc(s.withdrawals, func(earlier *withdrawal) bool { return slices.Contains(stated, earlier.subject) })
	for _, partner := range partners {
		if !slices.Contains(stated, partner) {
			s.withdrawals = append(s.withdrawals, &withdrawal{subject: partner, recordID: binary.BigEndian.Uint64([]byte(key))})
		}
	}
	clear(s.settings.grants)
	s.checkUploads(t)
	s.checkSettings(t)
	if rapid.Bool().Draw(t, "connects") && joined.connectSession() == nil {
		for _, sharing := range []*apiv1.Sharing{joined.GetPolicy().Sharing, s.coordinator.point.GetSharing()} {
			if !slices.Equal(sharing.GetStudios(), stated) {
				t.Fatalf("the studio shares with %v after a join with %v", sharing.GetStudios(), stated)
			}
		}
	}
}

// deletePair requires that a confirmed deletion ends the pair's deposits and uploads, also if the home does not commit its record.
func (s *simulation) deletePair(t *rapid.T) {
	home, pair := *s.drawHome(t), rapid.SampledFrom(pairs).Draw(t, "pair")
	isHeld := func(held *withdrawal) bool { return held.subject == string(pair) }
	if !slices.Contains(getPairsByDigest()[home.GetPolicy().Membership.ComputeDigest("")], pair) || slices.ContainsFunc(s.withdrawals, isHeld) {
		return
	}
	if home.deletePair(pair); home.Synchronize(context.Background()) != nil {
		return
	}
	served := slices.Clone(s.coordinator.deposits)
	for _, upload := range s.uploads {
		if upload.token == s.coordinator.point.GetToken() {
			served = append(served, upload.subjects)
		}
	}
	if slices.ContainsFunc(served, func(subjects []string) bool { return slices.Contains(subjects, string(pair)) }) {
		t.Fatalf("the coordinator serves %v after the confirmed deletion of %c", served, pair)
	}
}
