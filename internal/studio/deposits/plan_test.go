package deposits

import (
	"crypto/ecdh"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

var standing = slot{Model: "model"}

// fakeStyles has one current revision of every style.
type fakeStyles struct {
	revision, invalidRevision uint64
	isUnknown, ignoresParent  bool
	isImporting               bool
}

func (f *fakeStyles) IsDiscarded(_ string, sources []*apiv1.PairSource) bool {
	return f.ignoresParent && len(sources) > 1
}

func (f *fakeStyles) GetRevision(string) uint64 { return f.revision }

func (f *fakeStyles) IsUnusable(string) bool { return f.revision == 0 && !f.isImporting }

func (f *fakeStyles) ClassifySources(_ string, sources []*apiv1.PairSource) (isValid, isInvalid bool) {
	isInvalid = slices.ContainsFunc(sources, func(source *apiv1.PairSource) bool { return source.GetRevision() == f.invalidRevision })
	return !isInvalid && !f.isUnknown, isInvalid
}

func newHeadKey(seed string) []byte {
	key, err := ecdh.X25519().NewPrivateKey(fmt.Appendf(nil, "%16s%16s", seed, ""))
	if err != nil {
		panic(err)
	}
	return key.PublicKey().Bytes()
}

// planFixture starts with studio "own", which shares revision 1 of its default style with a and b, and whose deposit has a's key.
// Studio c is not permitted, and b has not published a key.
type planFixture struct {
	inputs
	library   *fakeStyles
	decisions []*policypb.Record
	// missingID, if set, is a committed record that the home lacks.
	missingID uint64
}

func newPlanFixture() *planFixture {
	library, sources := &fakeStyles{revision: 1}, []*apiv1.PairSource{{Revision: 1}}
	f := &planFixture{library: library, inputs: inputs{
		styles: library, bases: map[slot]baseState{standing: {sources: sources}},
		headKeys: map[string][]byte{"a": newHeadKey("a"), "c": newHeadKey("c")},
		records:  map[slot]record{standing: {Digest: []byte("digest"), Sources: sources}},
		listed: []*apiv1.Deposit{{
			Header: &apiv1.DepositHeader{Model: standing.Model}, Digest: []byte("digest"), StyleRevision: 1, SizeBytes: 1000,
		}},
		keySets: map[string]*apiv1.DepositKeySet{
			"digest": {Keys: []*apiv1.DepositKey{{Requester: "a", HeadKeyId: apiv1.ComputeHeadKeyID(newHeadKey("a"))}}},
		},
		keyValidity: map[string]bool{},
	}}
	f.setSharing(&apiv1.Sharing{Studios: []string{"a", "b"}})
	f.decisions = append(f.decisions, &policypb.Record{Pins: []*policypb.KeyPin{{Studio: "a", Key: newHeadKey("a")}}})
	return f
}

func (f *planFixture) setSharing(sharing *apiv1.Sharing) {
	f.decisions = append(f.decisions, &policypb.Record{Kind: policypb.Kind_KIND_WIDENING, Sharing: policy.ListStyleSharing(sharing, "")})
}

func (f *planFixture) addNeed(requester string) *apiv1.MixRequest {
	request := &apiv1.MixRequest{
		Model: standing.Model, Cohort: []*apiv1.Share{{Studio: requester}, {Studio: "own"}}, HeadKey: newHeadKey(requester), BudgetBytes: 2000,
	}
	f.needs = append(f.needs, &apiv1.MixSpec{Number: 7, GenesisHash: []byte("mix"), Request: request})
	return request
}

func (f *planFixture) requireApproval() {
	f.listed = nil
	f.setSharing(&apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true})
}

// addPairsToGroupDeposit shares the style with all, and gives its deposit the group key "old".
func (f *planFixture) addPairsToGroupDeposit() {
	f.setSharing(&apiv1.Sharing{IsSharedWithAll: true})
	f.headKeys, f.listed[0].Header.GroupKeyId = nil, 1
	f.records[standing] = record{Digest: []byte("digest"), Key: []byte("old"), Sources: f.records[standing].Sources}
	f.addPairs(true)
}

func (f *planFixture) addPairs(isTrained bool) {
	f.library.revision = 2
	if isTrained {
		f.bases[standing] = baseState{sources: []*apiv1.PairSource{{Revision: 2}}}
	}
}

// addParentToDeposit gives the deposit's training a parent, which the base lacks.
func (f *planFixture) addParentToDeposit(ignoresParent bool) {
	f.library.ignoresParent = ignoresParent
	f.decisions = append(f.decisions, &policypb.Record{
		Kind: policypb.Kind_KIND_WIDENING, Sharing: policy.ListStyleSharing(&apiv1.Sharing{IsSharedWithAll: true}, "parent"),
	})
	f.records[standing] = record{Digest: []byte("digest"), Sources: []*apiv1.PairSource{{Revision: 1}, {Style: "parent", Revision: 5}}}
}

// describePlan commits the fixture's decisions, and returns the steps of its plan.
func (f *planFixture) describePlan() (steps []string) {
	input := policy.Input{Studio: "own", Records: map[uint64]*policypb.Record{}, Point: &apiv1.CommitPoint{Token: 1, Log: &apiv1.CommittedLog{}}}
	for index, decision := range f.decisions {
		decision.Id = uint64(index + 1)
		input.Records[decision.GetId()], input.Point.Log.Ids = decision, append(input.Point.Log.Ids, decision.GetId())
	}
	current := policy.Derive(input, nil)
	input.Point.Sharing, input.Point.Log.Digests, input.IsSynchronized = current.Sharing, current.BuildReport().GetDigests(), true
	if f.missingID != 0 {
		input.Point.Log.Ids = append(input.Point.Log.Ids, f.missingID)
	}
	f.policy = policy.Derive(input, nil)
	result := buildPlan(f.inputs)
	for _, style := range result.withdrawnStyles {
		steps = append(steps, fmt.Sprintf("withdraw %q", style))
	}
	for _, studio := range slices.Sorted(maps.Keys(result.firstKeys)) {
		steps = append(steps, "pin "+studio)
	}
	for _, next := range result.tasks {
		if next.usesGroupKey {
			steps = append(steps, fmt.Sprintf("group key %q", next.groupKey))
		}
		if next.grants != nil {
			steps = append(steps, fmt.Sprintf("grant revision %d to mix %d", next.grants[0].Sources[0].GetRevision(), next.slot.Mix))
		} else if next.deposit == nil {
			steps = append(steps, fmt.Sprintf("upload revision %d for mix %d", next.content.Sources[0].GetRevision(), next.slot.Mix))
		} else {
			steps = append(steps, fmt.Sprintf("keys %v for mix %d", next.content.Recipients, next.slot.Mix))
		}
	}
	for range result.missingBases {
		steps = append(steps, "train")
	}
	if result.currentSlots[standing] {
		steps = append(steps, "current")
	}
	return steps
}

func TestGroupKeyServesOnlyTrustedHolders(t *testing.T) {
	t.Parallel()
	newGroupKey := []string{`group key ""`}
	for name, test := range map[string]struct {
		change   func(*planFixture)
		expected []string
	}{
		"unchanged":   {func(*planFixture) {}, []string{`group key "old"`}},
		"retired":     {func(f *planFixture) { f.listed[0].IsGroupKeyRetired = true }, newGroupKey},
		"withdrawn":   {func(f *planFixture) { f.listed = nil }, newGroupKey},
		"another key": {func(f *planFixture) { f.listed[0].Digest = []byte("of another home") }, newGroupKey},
		"own key set": {func(f *planFixture) { f.listed[0].Header.GroupKeyId = 0 }, newGroupKey},
		"list":        {func(f *planFixture) { f.setSharing(&apiv1.Sharing{Studios: []string{"a"}}) }, nil},
		"rotated":     {func(f *planFixture) { f.rotationCount = 1 }, newGroupKey},
		"replaced pin": {func(f *planFixture) {
			pin := &policypb.KeyPin{Studio: "a", Key: newHeadKey("other"), PreviousKey: newHeadKey("a")}
			f.decisions = append(f.decisions, &policypb.Record{Pins: []*policypb.KeyPin{pin}})
		}, newGroupKey},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPlanFixture()
			f.addPairsToGroupDeposit()
			test.change(f)
			require.Equal(t, append(test.expected, "upload revision 2 for mix 0"), f.describePlan())
		})
	}
}

func TestPlan(t *testing.T) {
	t.Parallel()
	const firstUpload, mixUpload, withdrawal = "upload revision 1 for mix 0", "upload revision 1 for mix 7", `withdraw ""`
	forbidOfflineUse := func(f *planFixture, style string) {
		f.decisions = append(f.decisions, &policypb.Record{OfflineUse: &policypb.OfflineUseDecision{Style: &style}})
	}
	for name, test := range map[string]struct {
		change   func(*planFixture)
		expected []string
	}{
		"unchanged":          {func(*planFixture) {}, []string{"current"}},
		"base not loaded":    {func(f *planFixture) { f.bases = nil }, []string{"current"}},
		"ended deposit":      {func(f *planFixture) { f.listed = nil }, []string{firstUpload}},
		"ended, no base":     {func(f *planFixture) { f.listed, f.bases = nil, nil }, []string{"train"}},
		"unscanned pairs":    {func(f *planFixture) { f.listed, f.library.isUnknown = nil, true }, nil},
		"lost record":        {func(f *planFixture) { f.records = nil }, []string{firstUpload}},
		"new requester":      {func(f *planFixture) { f.headKeys["b"] = newHeadKey("b") }, []string{"pin b", "keys [b] for mix 0"}},
		"key from a mix":     {func(f *planFixture) { f.addNeed("b") }, []string{"pin b", "keys [b] for mix 0"}},
		"invalid key":        {func(f *planFixture) { f.headKeys["b"] = make([]byte, 32) }, []string{"current"}},
		"changed key":        {func(f *planFixture) { f.headKeys["a"] = newHeadKey("other") }, []string{"current"}},
		"changed mix key":    {func(f *planFixture) { f.addNeed("a").HeadKey = newHeadKey("other") }, []string{"current"}},
		"forbidden mix":      {func(f *planFixture) { f.addNeed("c") }, []string{"current"}},
		"small budget":       {func(f *planFixture) { f.addNeed("a").BudgetBytes = 1000 }, []string{mixUpload, "current"}},
		"deferred":           {func(f *planFixture) { f.addNeed("a"); f.listed, f.isDeferred = nil, map[slot]bool{standing: true} }, []string{mixUpload}},
		"pairs in training":  {func(f *planFixture) { f.addPairs(false) }, nil},
		"added pairs":        {func(f *planFixture) { f.addPairs(true) }, []string{"upload revision 2 for mix 0"}},
		"successor's base":   {func(f *planFixture) { f.addParentToDeposit(false) }, []string{"current"}},
		"discarded training": {func(f *planFixture) { f.addParentToDeposit(true) }, []string{firstUpload}},
		"discarded, no base": {func(f *planFixture) { f.addParentToDeposit(true); f.bases = nil }, []string{"train"}},
		"lost last batch": {
			func(f *planFixture) {
				f.listed = slices.Insert(f.listed, 0, &apiv1.Deposit{Header: f.listed[0].GetHeader(), StyleRevision: 3})
			},
			[]string{"keys [] for mix 0"},
		},
		"deleted pair":        {func(f *planFixture) { f.library.invalidRevision = 1 }, []string{withdrawal}},
		"deleted, no record":  {func(f *planFixture) { f.records, f.library.invalidRevision = nil, 1 }, []string{withdrawal}},
		"pause":               {func(f *planFixture) { f.isPaused = true }, []string{withdrawal}},
		"pause, none stored":  {func(f *planFixture) { f.addNeed("a"); f.listed, f.isPaused = nil, true }, nil},
		"private":             {func(f *planFixture) { f.addNeed("a"); f.setSharing(nil); f.listed = nil }, nil},
		"unapproved mix":      {func(f *planFixture) { f.requireApproval(); f.addNeed("a") }, nil},
		"no offline use":      {func(f *planFixture) { forbidOfflineUse(f, ""); f.listed = nil }, nil},
		"no offline use, mix": {func(f *planFixture) { forbidOfflineUse(f, ""); f.listed = nil; f.addNeed("a") }, []string{mixUpload}},
		"approved mix": {func(f *planFixture) {
			f.requireApproval()
			f.addNeed("a")
			f.decisions = append(f.decisions, &policypb.Record{Mixes: []*policypb.MixDecision{{GenesisHash: []byte("mix"), IsApproved: true}}})
		}, []string{mixUpload}},
		"parent without offline use": {func(f *planFixture) {
			forbidOfflineUse(f, "parent")
			f.listed, f.bases[standing] = nil, baseState{sources: []*apiv1.PairSource{{Revision: 1}, {Style: "parent", Revision: 5}}}
		}, nil},
		"upgraded home": {func(f *planFixture) {
			f.listed, f.decisions[0].Kind = nil, policypb.Kind_KIND_BASELINE
			f.addNeed("a")
		}, []string{mixUpload}},
		"stale home":           {func(f *planFixture) { f.missingID, f.listed = 99, nil }, nil},
		"stale home, mix":      {func(f *planFixture) { f.missingID, f.listed = 99, nil; f.addNeed("b") }, []string{mixUpload}},
		"stale home, standing": {func(f *planFixture) { f.missingID = 99 }, []string{withdrawal}},
		"unlisted deposits":    {func(f *planFixture) { f.listed, f.uncheckedStyles = nil, []string{"", "private"} }, []string{withdrawal}},
		"later home's deposit": {func(f *planFixture) {
			f.missingID, f.records, f.library.invalidRevision, f.listed[0].Header.Mix = 99, nil, 1, 7
		}, []string{withdrawal}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPlanFixture()
			test.change(f)
			require.Equal(t, test.expected, f.describePlan())
		})
	}
}

// The bases of a plan can precede the end of the update for which a refresh has waited. An upload then finds that its base is replaced.
func TestRefreshIsGrantedNoDepositOfAnEarlierRevision(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isRefresh, hasAddedPairs bool
		expected                 string
	}{
		"refresh without a change": {true, false, "grant revision 1 to mix 7"},
		"mix during an update":     {false, true, "grant revision 1 to mix 7"},
		"refresh after an update":  {true, true, "upload revision 1 for mix 7"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPlanFixture()
			f.listed, f.decisions = nil, append(f.decisions, &policypb.Record{OfflineUse: &policypb.OfflineUseDecision{}})
			request := f.addNeed("a")
			request.IsRefresh, f.grantables = test.isRefresh, map[slot]grantableDeposit{standing: {f.records[standing], request.GetBudgetBytes()}}
			if test.hasAddedPairs {
				f.addPairs(false)
			}
			require.Equal(t, []string{test.expected}, f.describePlan())
		})
	}
}
