package migrate

import (
	"encoding/hex"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/catalog"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

const (
	pendingSharingFile    = "identity/sharing-pending"
	mixDecisionsFile      = "identity/mix-decisions.json"
	descriptionsFile      = "identity/descriptions.json"
	expectedRevisionsFile = "identity/expected-revisions.json"
	// sealingKeysFile stays, because it also holds the private keys.
	sealingKeysFile = "identity/sealing-keys.json"
)

func hasAnyFile(home string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, err := os.Stat(filepath.Join(home, name))
		return err == nil
	})
}

// migrateConsent leaves the consent of a home in which no agent has run to decisions.Log.ImportEnrollment. A wider consent that
// the coordinator has not confirmed ends at the first report.
func migrateConsent(home string, batch *records.Batch) error {
	profile := pki.ReadProfile(home)
	sharing := profile.Sharing
	if len(profile.EnrollmentFingerprint) > 0 { // No earlier release has a standby, whose join writes sealingKeysFile.
		return nil
	}
	if sharing == nil && hasAnyFile(home, pendingSharingFile) {
		// The lost profile may have had any unconfirmed restriction.
		sharing = &apiv1.Sharing{RequiresApproval: true, ForbidsPrivateRequests: true}
	}
	hasRun := hasAnyFile(home, "identity/owner-token", sealingKeysFile, pendingSharingFile)
	if sharing == nil || (!hasRun && profile.HasOfflineUseNotice) {
		return nil
	} else if !hasRun {
		return putDecision(batch, &policypb.Record{Kind: policypb.Kind_KIND_BASELINE, BaselineName: policy.UpgradedJoinName})
	}
	if credentials, err := pki.ReadCertificates(home); err == nil {
		decisions.MarkEnrollmentImported(batch, credentials.GetIdentity().KeyFingerprint)
	}
	styles, isForbidden := policy.ListStyleSharing(sharing, policy.ListStyleNames(sharing)...), sharing.GetForbidsPrivateRequests()
	// The restriction matters if another baseline applies: either may be the later one.
	return errors.Join(
		putDecision(batch, &policypb.Record{
			Kind: policypb.Kind_KIND_BASELINE, BaselineName: "consent", Sharing: styles, Summary: describeBaseline(styles, isForbidden),
		}),
		putDecision(batch, &policypb.Record{Sharing: styles, ForbidsPrivateRequests: &isForbidden, WithdrawsOtherStyles: true}),
	)
}

func describeBaseline(styles []*apiv1.StyleSharing, forbidsPrivateRequests bool) string {
	var parts []string
	for _, named := range styles {
		parts = append(parts, policy.DescribeStyle(named.GetStyle())+": "+enrollment.DescribeSharing(named.GetSharing()))
	}
	if forbidsPrivateRequests {
		parts = append(parts, "no requests with unshared styles")
	}
	return "took over the sharing of an earlier release (" + strings.Join(parts, "; ") + ")"
}

// migrateUnconfirmedJoin makes a home stale that has replaced a lost one, and whose owner has not yet repeated its sharing.
func migrateUnconfirmedJoin(home string, batch *records.Batch) error {
	if !hasAnyFile(home, expectedRevisionsFile) {
		return nil
	}
	return putDecision(batch, &policypb.Record{Gap: &policypb.Gap{MissingIds: []uint64{0}}})
}

func migrateMixDecisions(home string, batch *records.Batch) error {
	// The keys are genesis hashes in hexadecimal.
	var old struct {
		Approvals     map[string]uint64 `json:"approvals"`
		Departures    map[string]string `json:"departures"`
		UnsealedMixes map[string]uint64 `json:"unsealed_mixes"`
	}
	err := readOldFile(home, mixDecisionsFile, 1, &old)
	keys := slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(old.Approvals)), maps.Keys(old.Departures)), maps.Keys(old.UnsealedMixes))
	if err != nil || len(keys) == 0 {
		return err
	}
	slices.Sort(keys)
	record := &policypb.Record{}
	for _, key := range slices.Compact(keys) {
		hash, decodeErr := hex.DecodeString(key)
		err = errors.Join(err, decodeErr)
		record.Mixes = append(record.Mixes, &policypb.MixDecision{
			GenesisHash: hash, Departure: old.Departures[key], IsApproved: old.Approvals[key] != 0, PredatesPin: old.UnsealedMixes[key] != 0,
		})
	}
	return errors.Join(err, putDecision(batch, record))
}

func migratePins(home string, batch *records.Batch) error {
	var old struct {
		PinnedKeys map[string][]byte `json:"pinned_keys"`
	}
	err := readOldFile(home, sealingKeysFile, sealing.KeyringFormatVersion, &old)
	for studio, key := range old.PinnedKeys {
		pins := []*policypb.KeyPin{{Studio: studio, Key: key}}
		err = errors.Join(err, putDecision(batch, &policypb.Record{Kind: policypb.Kind_KIND_LOCAL, Pins: pins}))
	}
	return err
}

func migrateDescriptions(home string, batch *records.Batch) error {
	var old *catalog.Descriptions
	err := readOldFile(home, descriptionsFile, 2, &old)
	if err == nil && old != nil {
		catalog.PutDescriptions(batch, *old)
	}
	return err
}
