// Package access suspends the tokens, sessions, workers and models of a home that lacks a revocation of one of them.
//
// Such a home cannot tell which grant has ended, so it accepts only those that were made since it noticed. A suspension names its
// exemptions, and not the grants that it covers, so it also covers one that a later merge adds. It is no decision: it deletes nothing,
// the coordinator never sees it, and it ends when the missing decisions arrive.
package access

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// The kinds of grant. A grant's ID is the hexadecimal hash of a token or session, that of a worker's key, or a model's name.
const (
	Tokens  = policypb.AccessKind_ACCESS_KIND_TOKENS
	Workers = policypb.AccessKind_ACCESS_KIND_WORKERS
	Models  = policypb.AccessKind_ACCESS_KIND_MODELS
)

// Suspension describes the commit point that has shown a missed revocation.
type Suspension struct {
	Kind policypb.AccessKind `json:"kind"`
	// MissedSum is the result of policy.Policy.SumMissedRevocations.
	MissedSum  uint64 `json:"missed_sum"`
	Generation uint64 `json:"generation"`
	LogLength  uint64 `json:"log_length"`
	// MissingIDs holds the committed records that the home lacked. It is empty if the commit point did not list all of them.
	MissingIDs []uint64 `json:"missing_ids,omitempty"`
}

var (
	// SuspensionTable has random keys. Package decisions writes it.
	SuspensionTable = records.NewTable[Suspension]("access-suspensions").WithFinalDeletion()
	// exemptionTable has the key of a suspension, a slash and the ID of a grant as its keys.
	exemptionTable = records.NewTable[bool]("access-exemptions")
)

func listSuspensionKeys(reader records.Reader, kind policypb.AccessKind) ([]string, error) {
	suspensions, err := SuspensionTable.List(reader)
	maps.DeleteFunc(suspensions, func(_ string, suspension Suspension) bool { return suspension.Kind != kind })
	return slices.Collect(maps.Keys(suspensions)), err
}

// RecordGrant exempts a new grant from the present suspensions.
func RecordGrant(batch *records.Batch, kind policypb.AccessKind, grantID string) {
	keys, _ := listSuspensionKeys(batch, kind) // NewSuspensionCheck reports an invalid record.
	for _, key := range keys {
		exemptionTable.Put(batch, key+"/"+grantID, true)
	}
}

// NewSuspensionCheck returns a function that reports whether one of the present suspensions covers a grant.
func NewSuspensionCheck(reader records.Reader, kind policypb.AccessKind) (isSuspended func(grantID string) bool, err error) {
	keys, err := listSuspensionKeys(reader, kind)
	return func(grantID string) bool {
		return err != nil || slices.ContainsFunc(keys, func(key string) bool { return exemptionTable.IsUnknown(reader, key+"/"+grantID) })
	}, err
}
