package state

// A partner's deposit can end between the commit of a mix's version and the requester's download. The version stays, and the requester
// receives the partner's next deposit instead. A refused download starts that, because only the requester knows what it still needs.

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// maxReplacementCount bounds MemberStatus.replaced_deposits. Below feature level 5, it also bounds the replacements.
const maxReplacementCount = 16

func hasDepositNeed(member *apiv1.MemberStatus) bool {
	return member.DepositNeed != apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED
}

func (mix *mixEntry) awaitsReplacement() bool {
	return mix.Status.HasFinishedRounds && slices.ContainsFunc(mix.Status.Members, hasDepositNeed)
}

// canReplaceDeposit excludes a mix that has ended, whose members' usage is final.
func (m *Machine) canReplaceDeposit(mix *mixEntry, index int) bool {
	member := mix.Status.Members[index]
	return index > 0 && member.IsActive() && !mix.Status.State.IsFinal() && (m.HasLevel5() || len(member.ReplacedDeposits) < maxReplacementCount)
}

// requestReplacement requires an approval if the present consent does, because the member's next deposit is a new upload.
func (t *transaction) requestReplacement(mix *mixEntry, index int) {
	if member := mix.Status.Members[index]; !hasDepositNeed(member) {
		sharing := mix.studios[index].Studio.Sharing.FindStyle(mix.Spec.Request.Cohort[index].Style)
		member.DepositNeed, member.NeedsApproval = apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT, sharing.GetRequiresApproval()
		t.markChanged(mix)
	}
	t.advanceMix(mix)
}

// replaceDeposits assigns a usable deposit to each member that needs one, or updates its need.
func (t *transaction) replaceDeposits(mix *mixEntry) {
	for index, member := range mix.Status.Members {
		if !hasDepositNeed(member) {
			continue
		}
		var selected *depositRecord
		need := apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED
		if member.IsActive() {
			selected, need = t.selectDeposit(mix, index)
		}
		if selected != nil && !bytes.Equal(selected.Deposit.Digest, mix.MemberRecords[index].DepositDigest) {
			if replaced := member.ReplacedDeposits; len(replaced) == maxReplacementCount {
				member.ReplacedDeposits = slices.Concat(replaced[:1], replaced[2:])
				member.OmittedReplacementCount++
			}
			member.ReplacementDigest, member.ReplacedDeposits = selected.Deposit.Digest, append(member.ReplacedDeposits,
				&apiv1.ReplacedDeposit{StyleRevision: member.StyleRevision, AncestryDigest: member.AncestryDigest})
			t.assignDeposit(mix, index, selected)
		}
		if setField(t, mix, &member.DepositNeed, need); !hasDepositNeed(member) {
			mix.LastCommitMs = t.globals.NowMs // The requester's timeout starts again.
		}
	}
}
