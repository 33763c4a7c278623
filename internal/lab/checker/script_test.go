package checker

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	cohortSize = 4
	// nonMemberIndex is the index of a studio that is not in the cohort.
	nonMemberIndex = cohortSize
)

// script acts as the coordinator and the studios of one mix, and records what each studio observes.
type script struct {
	t         testing.TB
	directory string
	paths     []string
	recorders []*history.Recorder
	layout    *model.Layout
	spec      *apiv1.MixSpec
	status    *apiv1.MixStatus
	weights   *model.Weights
	versions  []*apiv1.Version
	// accepted holds the payloads of the open round by member index.
	accepted     map[int][]byte
	sessionStart time.Time
	random       *rand.Rand
	// featureLevel is that of the next mix.
	featureLevel uint32
	// headKey seals the next mix, unless it is empty.
	headKey []byte
	// isRequesterPrivate and usesDeposits apply to the next mix.
	isRequesterPrivate, usesDeposits bool
}

func newTestModel(t testing.TB, trunkSize uint32) *apiv1.Model {
	newTensor := func(name string, size uint32, kind apiv1.TensorKind, stepPermille uint32) *apiv1.Tensor {
		return &apiv1.Tensor{
			Name: name, Shape: []uint32{size}, Kind: kind, FractionBits: 20, MaxDeltaNorm: 1 << 24, QuantizerStepPermille: stepPermille,
		}
	}
	built, err := model.NewModel(&apiv1.Manifest{
		Name: "test",
		Tensors: []*apiv1.Tensor{
			newTensor("weight", trunkSize, apiv1.TensorKind_TENSOR_KIND_AVERAGED, 2000),
			newTensor("head", 40, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, 100),
			newTensor("bias", 8, apiv1.TensorKind_TENSOR_KIND_AVERAGED, 500),
		},
		Phases: []*apiv1.Phase{
			{RoundCount: 2, Tensors: []string{"bias", "weight"}}, {RoundCount: 1, Tensors: []string{"head"}},
		},
		RoundTimeoutMs: 1000,
	}, slices.Repeat([]float32{0.5}, int(trunkSize)+8), slices.Repeat([]float32{-0.25}, 40))
	require.NoError(t, err)
	return built
}

// newScript starts a mix whose first round is open.
func newScript(t testing.TB, mixModel *apiv1.Model, budgetBytes uint32) *script {
	s := &script{t: t, directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 2)), sessionStart: time.Now()}
	var err error
	s.layout, err = model.NewLayout(mixModel)
	require.NoError(t, err)
	for i := range cohortSize + 1 {
		s.paths = append(s.paths, filepath.Join(s.directory, fmt.Sprintf("studio-%d.jsonl", i)))
		s.recorders = append(s.recorders, nil)
		s.restartStudio(i)
	}
	s.recorders[0].ObserveModel(mixModel)
	s.startMix(9, budgetBytes)
	return s
}

func (s *script) startMix(number uint64, budgetBytes uint32) {
	request := &apiv1.MixRequest{Id: "mix", Model: s.layout.GetManifest().GetName(), BudgetBytes: budgetBytes, Designer: "designer"}
	request.HeadKey, request.UsesDeposits = s.headKey, s.usesDeposits
	s.status = &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_RUNNING}
	for i := range cohortSize {
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: fmt.Sprintf("studio-%d", i), WeightPpm: 250_000})
		s.status.Members = append(s.status.Members, &apiv1.MemberStatus{})
	}
	request.AllowsPrivateRequester, s.status.Members[0].IsPrivate = s.isRequesterPrivate, s.isRequesterPrivate
	s.spec = &apiv1.MixSpec{Number: number, Request: request, GenesisHash: model.HashGenesis(number, request, s.layout.GetDigest())}
	s.spec.FeatureLevel, s.spec.CreatedUnixMs = s.featureLevel, time.Now().UnixMilli()
	s.weights, s.versions = s.layout.NewWeights(s.spec), nil
	s.openRound()
}

func (s *script) restartStudio(i int) {
	if s.recorders[i] != nil {
		require.NoError(s.t, s.recorders[i].Close())
	}
	var err error
	s.recorders[i], err = history.OpenRecorder(s.paths[i], fmt.Sprintf("studio-%d", i))
	require.NoError(s.t, err)
}

// advanceClock orders the events before it and after it. Tests run in a synctest bubble.
func advanceClock() { time.Sleep(time.Millisecond) }

func (s *script) publishStatus() {
	advanceClock()
	for _, recorder := range s.recorders[:cohortSize] {
		recorder.ObserveMix(s.spec, s.status, s.sessionStart)
	}
	advanceClock()
}

// readStatus records a unary read that returns status.
func (s *script) readStatus(i int, status *apiv1.MixStatus) {
	advanceClock()
	s.recorders[i].ObserveMix(s.spec, status, time.Now())
}

func (s *script) openRound() {
	s.status.Round++
	s.status.Phase = s.layout.FindPhase(s.status.GetVersion())
	s.accepted = map[int][]byte{}
	for _, member := range s.status.GetMembers() {
		member.Role = apiv1.MemberRole_MEMBER_ROLE_EXPECTED
	}
	s.publishStatus()
}

func (s *script) getHeader() *apiv1.DeltaHeader {
	return &apiv1.DeltaHeader{
		Mix: s.spec.GetNumber(), Round: s.status.GetRound(), BaseVersion: s.status.GetVersion(), Phase: s.status.GetPhase(),
	}
}

func (s *script) generateDelta() []byte {
	if s.layout.GetManifest().GetName() != "test" {
		return loadmodel.GenerateDelta(s.layout, s.status.GetPhase(), s.random.Uint64())
	}
	base := s.weights.GetShared()
	if s.layout.IsPerMember(s.status.GetPhase()) {
		base = s.weights.GetRow(0)
	}
	trained := slices.Clone(base)
	for i := range trained {
		trained[i] += float32(s.random.NormFloat64()) / 100
	}
	payload, err := s.layout.EncodeDelta(s.status.GetPhase(), base, trained, apiv1.MaxBudgetBytes)
	require.NoError(s.t, err)
	return payload
}

// sendDelta records one upload with its body. Code 0 is an acknowledgement.
func (s *script) sendDelta(i int, header *apiv1.DeltaHeader, payload []byte, code apiv1.RefusalCode) {
	advanceClock()
	s.recorders[i].ObserveUploadStart(header, payload)
	s.recorders[i].ObserveUploadSent(header, model.Digest(payload))
	advanceClock()
	var refusal *apiv1.Refusal
	if code != 0 {
		refusal = apiv1.NewRefusal(code, "refused")
	}
	s.recorders[i].ObserveUploadResult(header, model.Digest(payload), refusal)
}

func (s *script) acceptDeltas(memberIndices ...int) {
	for _, i := range memberIndices {
		s.accepted[i] = s.generateDelta()
		s.sendDelta(i, s.getHeader(), s.accepted[i], 0)
		s.status.Members[i].Role = apiv1.MemberRole_MEMBER_ROLE_DELIVERED
	}
}

func (s *script) averageDeltas(memberIndices ...int) []byte {
	var payloads [][]byte
	for _, i := range memberIndices {
		payloads = append(payloads, s.accepted[i])
	}
	update, err := s.layout.AverageDeltas(s.status.GetPhase(), payloads, int(s.spec.GetRequest().GetBudgetBytes()))
	require.NoError(s.t, err)
	return update
}

// buildVersion returns the next version, without its digest and hash, from the accepted deltas of these members.
func (s *script) buildVersion(memberIndices ...int) *apiv1.Version {
	isPerMember := s.layout.IsPerMember(s.status.GetPhase())
	version := &apiv1.Version{Receipt: &apiv1.Receipt{
		Round: s.status.GetRound(), Version: s.status.GetVersion() + 1, Phase: s.status.GetPhase(),
		Quorum: uint32(len(memberIndices)), IsCatchUp: s.status.GetVersion() >= s.layout.GetRoundCount(),
	}}
	for _, i := range memberIndices {
		version.Receipt.Contributions = append(version.Receipt.Contributions,
			&apiv1.Contribution{MemberIndex: uint32(i), Digest: model.Digest(s.accepted[i])})
		if isPerMember {
			version.Rows = append(version.Rows, &apiv1.Row{MemberIndex: uint32(i), Payload: s.accepted[i]})
			s.status.Members[i].RowCount++
		}
	}
	if !isPerMember {
		version.Update = s.averageDeltas(memberIndices...)
	}
	return version
}

// hashVersion makes the digest and the hash consistent with the contents, as a faulty coordinator would too.
func (s *script) hashVersion(version *apiv1.Version) *apiv1.Version {
	if version.GetUpdate() != nil {
		version.Receipt.UpdateDigest = model.Digest(version.GetUpdate())
	}
	version.Receipt.Hash = model.HashReceipt(s.weights.GetHash(), version.GetReceipt())
	return version
}

func filterRows(rows []*apiv1.Row, viewerIndex int) []*apiv1.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row *apiv1.Row) bool {
		return viewerIndex != 0 && int(row.GetMemberIndex()) != viewerIndex
	})
}

func (s *script) publishVersion(version *apiv1.Version) {
	advanceClock()
	for i, recorder := range s.recorders[:cohortSize] {
		recorder.ObserveVersion(s.spec.GetNumber(),
			&apiv1.Version{Receipt: version.GetReceipt(), Update: version.GetUpdate(), Rows: filterRows(version.GetRows(), i)})
		recorder.ObserveDelivery(s.spec.GetNumber(), version.GetReceipt())
	}
	_ = s.weights.ApplyVersion(version) // A seeded fault may be one that studios also reject.
	s.versions = append(s.versions, version)
	s.status.Version++
	s.openRound()
}

func (s *script) commitRound(memberIndices ...int) {
	s.acceptDeltas(memberIndices...)
	s.publishVersion(s.hashVersion(s.buildVersion(memberIndices...)))
}

// commitPlan commits every planned round without member 3.
func (s *script) commitPlan() {
	for s.status.GetVersion() < s.layout.GetRoundCount() {
		s.commitRound(0, 1, 2)
	}
}

func (s *script) copyStatus() *apiv1.MixStatus { return proto.CloneOf(s.status) }

func (s *script) endMix(state apiv1.MixState) {
	s.status.State = state
	s.publishStatus()
}

func (s *script) mergeHistory() string {
	for _, recorder := range s.recorders {
		require.NoError(s.t, recorder.Close())
	}
	path := filepath.Join(s.directory, "history.jsonl")
	require.NoError(s.t, history.Merge(path, s.paths...))
	return path
}
