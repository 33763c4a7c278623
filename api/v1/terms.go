package apiv1

import (
	"fmt"
	"math"
	"strings"

	"google.golang.org/protobuf/proto"
)

const (
	fullSharePercent = 100
	// ShareTolerance exceeds the rounding error of weights in parts per million.
	ShareTolerance = 1e-5
)

// IsEmpty reports whether the terms allow everything, which includes an export.
func (x *Terms) IsEmpty() bool {
	return !x.GetForbidsExport() && x.GetMaxSharePercent() == 0 && !x.GetEndsWithWithdrawal()
}

// Validate refuses a largest share that is out of range.
func (x *Terms) Validate() error {
	if x.GetMaxSharePercent() >= fullSharePercent {
		return NewInvalidRequest("max_share_percent is %d, expected 1 to 99, or 0 for no limit", x.GetMaxSharePercent())
	}
	return nil
}

// CombineTerms returns the stricter value of each field in a canonical form, which is nil for no terms.
func CombineTerms(first, second *Terms) *Terms {
	if first.IsEmpty() && second.IsEmpty() {
		return nil
	}
	percent := min(first.getSharePercent(), second.getSharePercent()) % fullSharePercent
	return &Terms{
		ForbidsExport: true, MaxSharePercent: percent, EndsWithWithdrawal: first.GetEndsWithWithdrawal() || second.GetEndsWithWithdrawal(),
	}
}

// IsStricterThan reports whether the terms forbid something that other allows.
func (x *Terms) IsStricterThan(other *Terms) bool {
	return !x.IsEmpty() && (other.IsEmpty() || !proto.Equal(CombineTerms(x, other), CombineTerms(other, nil)))
}

func (x *Terms) getSharePercent() uint32 {
	if percent := x.GetMaxSharePercent(); percent > 0 {
		return min(percent, fullSharePercent)
	}
	return fullSharePercent
}

// GetMaxShare returns the style's largest share in a sketch, from 0.01 to 1.
func (x *Terms) GetMaxShare() float64 { return float64(x.getSharePercent()) / fullSharePercent }

// CheckShare refuses a share, from 0 to 1, that exceeds the terms of the style with that label.
func (x *Terms) CheckShare(label string, share float64) error {
	if share <= x.GetMaxShare()+ShareTolerance {
		return nil
	}
	return NewRefusal(RefusalCode_REFUSAL_CODE_TERMS, "the share of %s is %g%%, and its owner allows at most %d%%",
		label, math.Ceil(share*1e4-ShareTolerance)/100, x.GetMaxSharePercent())
}

// Describe returns the terms for a person, or "" if there are none.
func (x *Terms) Describe() string {
	if x.IsEmpty() {
		return ""
	}
	parts := []string{"no export"}
	if x.GetMaxSharePercent() > 0 {
		parts = append(parts, fmt.Sprintf("at most %d%% of a sketch", x.GetMaxSharePercent()))
	}
	if x.GetEndsWithWithdrawal() {
		parts = append(parts, "ends with a withdrawal")
	}
	return strings.Join(parts, ", ")
}

// GetTerms returns the terms that bind the mix for the style of one member, or nil.
func (x *MixSpec) GetTerms(memberIndex int) *Terms {
	if listed := x.GetMemberTerms(); memberIndex >= 0 && memberIndex < len(listed) {
		return CombineTerms(listed[memberIndex], nil)
	}
	return nil
}

// LacksTerms reports whether a member is a partner whose present terms are stricter than those that bind the mix.
func (x *MixSpec) LacksTerms(memberIndex int, present *Terms) bool {
	return memberIndex > 0 && present.IsStricterThan(x.GetTerms(memberIndex))
}

// HasSafeguards reports whether the consent for one style has a value that outlasts a time in which the style is private.
func (x *Sharing) HasSafeguards() bool { return x.GetRequiresApproval() || !x.GetTerms().IsEmpty() }
