// Package apiv1 is version 1 of the sketchmix protocol: the generated messages, the protocol's limits, and accessors
// that both sides share.
package apiv1

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
)

const (
	// ProtocolVersion is the oldest protocol version that this build supports.
	ProtocolVersion = 2
	// MaxProtocolVersion is the newest one. Version 3 adds the requests of feature level 4.
	MaxProtocolVersion = 3
	// MaxFeatureLevel is the highest feature level whose rules this build has.
	MaxFeatureLevel = 5
	// MinFeatureLevel is the level of the oldest release whose nodes can run beside this build. Stored data of a lower level
	// is raised to it.
	MinFeatureLevel = 3
	// ProtocolHeader holds the caller's MaxProtocolVersion, from version 3.
	ProtocolHeader = "Sketchmix-Protocol"
	// InstanceHeader names the calling agent process and then its predecessors, as hexadecimal numbers with commas.
	InstanceHeader = "Sketchmix-Instance"
	// TentativeInstanceHeader repeats InstanceHeader while the online process may be a dead predecessor of the caller. The
	// caller is fenced as usual, but no conflict is recorded.
	TentativeInstanceHeader = "Sketchmix-Tentative-Instance"
	// EpochHeader holds a client's random token and its number of unanswered attempts, as hexadecimal numbers with a comma.
	EpochHeader = "Sketchmix-Epoch"
	// MaxInstanceCount is the largest number of values in an InstanceHeader.
	MaxInstanceCount = 8
	// MaxBudgetBytes is the largest budget of a mix. A delta must be smaller than its mix's budget.
	MaxBudgetBytes = 400_000
	// MaxInlineBytes is the largest payload that travels inside a session.
	MaxInlineBytes = 32 << 10
	// MaxRequestBytes is the largest message that a node accepts from a studio.
	MaxRequestBytes = 256 << 10
	// MaxKnownMixCount is the largest number of mixes that a Hello names.
	MaxKnownMixCount = 16384
	// MinCohortSize is the smallest number of studios in a mix.
	MinCohortSize = 2
	// MaxCohortSize is the largest number of studios in a mix.
	MaxCohortSize = 6
)

// IsFinal reports whether a mix in this state has ended.
func (x MixState) IsFinal() bool { return x >= MixState_MIX_STATE_COMPLETE }

// GetRequester returns the studio that requested the mix, or "" for a malformed spec.
func (x *MixSpec) GetRequester() string {
	if cohort := x.GetRequest().GetCohort(); len(cohort) > 0 {
		return cohort[0].GetStudio()
	}
	return ""
}

// FindMember returns the member index of studio, or -1 if it is not in the cohort.
func (x *MixSpec) FindMember(studio string) int {
	return slices.IndexFunc(x.GetRequest().GetCohort(), func(share *Share) bool { return share.GetStudio() == studio })
}

// GetSeed returns the random seed that all members of the mix share.
func (x *MixSpec) GetSeed() uint64 { return binary.BigEndian.Uint64(x.GetGenesisHash()) }

// IsActive reports whether the member has not been dropped.
func (x *MemberStatus) IsActive() bool { return x.GetDropReason() == "" }

// IsContributing reports whether the mix's rounds are addressed to the member.
func (x *MemberStatus) IsContributing() bool { return x.IsActive() && !x.GetIsPrivate() }

// IsSharedWith reports whether this consent covers studio.
func (x *Sharing) IsSharedWith(studio string) bool {
	return x.GetIsSharedWithAll() || slices.Contains(x.GetStudios(), studio)
}

// FindForbiddenStudio returns a member of cohort, other than owner, that owner's consent does not cover, or "".
func (x *Sharing) FindForbiddenStudio(owner string, cohort []*Share) string {
	for _, share := range cohort {
		if share.GetStudio() != owner && !x.IsSharedWith(share.GetStudio()) {
			return share.GetStudio()
		}
	}
	return ""
}

// GetName returns the state as users see it, such as "running".
func (x MixState) GetName() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "MIX_STATE_"))
}

// CountActiveMembers returns the number of members that have not been dropped.
func (x *MixStatus) CountActiveMembers() (count int) {
	for _, member := range x.GetMembers() {
		if member.IsActive() {
			count++
		}
	}
	return count
}

// CountContributingMembers returns the number of members of which a quorum is a majority.
func (x *MixStatus) CountContributingMembers() (count int) {
	for _, member := range x.GetMembers() {
		if member.IsContributing() {
			count++
		}
	}
	return count
}

// IsSealed reports whether the mix's heads are sealed to the requester.
func (x *MixSpec) IsSealed() bool { return len(x.GetRequest().GetHeadKey()) > 0 }

// IsPreview reports whether the upload is a preview head.
func (x *DeltaHeader) IsPreview() bool { return x.GetRound() == 0 }

// IsOutlier reports whether most of the member's deltas exceeded the mix's norm limit.
func (x *MemberStatus) IsOutlier() bool {
	// An honest member's first one or two deltas can be large, while its optimizer warms up.
	const minClippedCount = 3
	return x.GetClippedCount() >= minClippedCount && 2*x.GetClippedCount() > x.GetContributionCount()
}

// ComputeChecksum returns the status's entry in HeldMixes.
func (x *MixStatus) ComputeChecksum() uint32 {
	encoded, _ := x.MarshalVT() // A status has no field whose encoding can fail.
	return crc32.ChecksumIEEE(encoded)
}

// A mix of a studio's own styles has no coordinator to number it, and takes its number from this range, which a coordinator skips.
const (
	FirstLocalMix = 1_000_000_001
	LastLocalMix  = 1_999_999_999
)
