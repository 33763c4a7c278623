package access

// This file lets a revocation end an earlier grant of the same name that only another home has. The versions of their records, which
// are times, order the two.

import (
	"crypto/rand"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// nameRevocation ends the earlier grants that were made under Name.
type nameRevocation struct {
	Kind policypb.AccessKind `json:"kind"`
	Name string              `json:"name"`
	// ExemptKeys holds the record keys of the grants that the owner knew under another name.
	ExemptKeys []string `json:"exempt_keys,omitempty"`
}

// nameRevocationTable has random keys.
var nameRevocationTable = records.NewTable[nameRevocation]("access-revoked-names")

// RevokeName ends the grants of name that precede the call, except those whose records have exemptKeys.
func RevokeName(batch *records.Batch, kind policypb.AccessKind, name string, exemptKeys ...string) {
	nameRevocationTable.Put(batch, rand.Text(), nameRevocation{kind, name, exemptKeys})
}

// NewNameCheck returns a function that reports whether a revocation of name follows the record of a grant.
func NewNameCheck(reader records.Reader, kind policypb.AccessKind) (isRevoked func(name string, grant records.Record) bool) {
	revocations, _ := nameRevocationTable.List(reader) // An invalid record ends nothing.
	keysByName := map[string][]string{}
	for key, revocation := range revocations {
		if revocation.Kind == kind {
			keysByName[revocation.Name] = append(keysByName[revocation.Name], key)
		}
	}
	return func(name string, grant records.Record) bool {
		return slices.ContainsFunc(keysByName[name], func(key string) bool {
			return records.FindRecord(reader, nameRevocationTable.GetName(), key).Version > grant.Version &&
				!slices.Contains(revocations[key].ExemptKeys, grant.Key)
		})
	}
}

// PrepareGrant precedes the write of a grant, and orders it after the revocations of name that the home has, whatever its clock shows.
func PrepareGrant(batch *records.Batch, kind policypb.AccessKind, name string) {
	if NewNameCheck(batch, kind)(name, records.Record{}) {
		batch.AdvanceClock()
	}
}
