package bench

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

// recomputeInterval is the number of mixes of which one has its updates computed again from the deltas.
const recomputeInterval = 100

// headKeyBytes is the size of an X25519 key.
const headKeyBytes = 32

// cohortSampler draws partners with a probability proportional to 1/sqrt(rank). Of 1,000 studios, the busiest is a
// partner 16 times as often as the average one.
type cohortSampler struct{ cumulativeWeights []float64 }

func newCohortSampler(studioCount int) *cohortSampler {
	sampler, sum := new(cohortSampler), 0.0
	for rank := 1; rank <= studioCount; rank++ {
		sum += 1 / math.Sqrt(float64(rank))
		sampler.cumulativeWeights = append(sampler.cumulativeWeights, sum)
	}
	return sampler
}

// drawCohort returns 2 to 6 distinct studio indexes.
func (s *cohortSampler) drawCohort(requesterIndex int) []int {
	studioCount := len(s.cumulativeWeights)
	size := min(apiv1.MinCohortSize+rand.N(apiv1.MaxCohortSize-apiv1.MinCohortSize+1), studioCount)
	cohort := []int{requesterIndex}
	for len(cohort) < size {
		if index, _ := slices.BinarySearch(s.cumulativeWeights,
			rand.Float64()*s.cumulativeWeights[studioCount-1]); !slices.Contains(cohort, index) {
			cohort = append(cohort, index)
		}
	}
	return cohort
}

// Checks counts what a run has verified, the warmup included.
type Checks struct {
	// VersionCount versions continued their hash chains, were the same for all members, and named only acknowledged deltas.
	VersionCount uint64 `json:"versions"`
	// RecomputedCount of them also equal the mean of their deltas, byte for byte.
	RecomputedCount uint64 `json:"recomputed_versions"`
	// AcknowledgedCount acknowledged deltas were found in the receipts of their rounds.
	AcknowledgedCount uint64 `json:"acknowledged_deltas"`
	CompletedMixCount uint64 `json:"completed_mixes"`
	RefusedRoundCount uint64 `json:"refused_rounds"`
	// LateUploadCount uploads were refused because their rounds had closed without them.
	LateUploadCount uint64 `json:"late_uploads"`
}

type checkCounters struct {
	versions, recomputed, acknowledged, completedMixes, refusedRounds, lateUploads atomic.Uint64
}

func (c *checkCounters) getTotals() Checks {
	return Checks{
		c.versions.Load(), c.recomputed.Load(), c.acknowledged.Load(), c.completedMixes.Load(), c.refusedRounds.Load(),
		c.lateUploads.Load(),
	}
}

type slotKey struct{ round, memberIndex uint32 }

// mix holds what the studios have sent and received in one mix.
type mix struct {
	id             string
	seed           uint64
	requesterIndex int
	isRecomputed   bool
	// number is 0 until CreateMix has returned.
	number atomic.Uint64
	// uploadMutex is held for reading by each upload, so that the final check sees every acknowledgement.
	uploadMutex sync.RWMutex
	isClosed    bool

	mutex        sync.Mutex // guards the fields below
	acknowledged map[slotKey][]byte
	// receipts[i] is that of version i+1, as the first member received it.
	receipts []*apiv1.Receipt
}

func (m *mix) generateDelta(buffer []byte, layout *model.Layout, phase uint32, slot slotKey) []byte {
	payload := loadmodel.WriteDelta(buffer, layout, phase, m.seed+uint64(slot.round)*apiv1.MaxCohortSize+uint64(slot.memberIndex))
	if layout.IsPerMember(phase) {
		copy(payload, model.FrameHead(nil, true))
	}
	return payload
}

func (r *run) createMix(ctx context.Context, requesterIndex int) error {
	sequence := r.lastMixID.Add(1)
	created := &mix{
		id: strconv.FormatUint(sequence, 10), seed: rand.Uint64(), requesterIndex: requesterIndex,
		isRecomputed: sequence%recomputeInterval == 1, acknowledged: map[slotKey][]byte{},
	}
	request := &apiv1.MixRequest{Id: created.id, Model: r.layout.GetManifest().GetName(), HeadKey: make([]byte, headKeyBytes)}
	for _, index := range r.cohorts.drawCohort(requesterIndex) {
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: r.getStudioID(index), WeightPpm: 1})
	}
	r.mixes.Store(created.id, created)
	response, err := r.studios[requesterIndex].workstations[0].CreateMix(ctx, request)
	created.number.Store(response.GetSpec().GetNumber())
	return err
}

// replaceMix completes and checks a mix that has finished its rounds, and creates the requester's next one.
func (r *run) replaceMix(finished *mix, number uint64, status *apiv1.MixStatus) {
	if !r.controlMutex.TryRLock() {
		return
	}
	defer r.controlMutex.RUnlock()
	request := &apiv1.CompleteMixRequest{Mix: number, Version: status.GetVersion(), MemberCount: uint32(len(status.GetMembers()))}
	_, err := r.studios[finished.requesterIndex].workstations[0].CompleteMix(r.ctx, request)
	if err == nil {
		r.checks.completedMixes.Add(1)
		err = r.createMix(r.ctx, finished.requesterIndex)
	}
	if err == nil {
		err = r.checkMix(r.ctx, finished, number, status)
	}
	if err != nil {
		r.fail(err)
	}
}

// checkOpenMixes cancels the unfinished mixes, which gives their open rounds receipts, and checks them.
func (r *run) checkOpenMixes() error {
	r.controlMutex.Lock()
	var open []*mix
	for _, value := range r.mixes.Range {
		open = append(open, value.(*mix))
	}
	return r.runStep("cancel and check the unfinished mixes", len(open), func(ctx context.Context, index int) error {
		number := open[index].number.Load()
		cancelled, err := r.studios[open[index].requesterIndex].workstations[0].CancelMix(ctx, number)
		if err != nil {
			return err
		}
		return r.checkMix(ctx, open[index], number, cancelled.GetStatus())
	})
}

// recordVersion takes a version whose hash chain and payload digests the client has verified.
func (m *mix) recordVersion(expected uint32, version *apiv1.Version) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	receipt := version.GetReceipt()
	if receipt.GetVersion() != expected {
		return fmt.Errorf("a member received version %d, expected %d", receipt.GetVersion(), expected)
	}
	if int(expected) == len(m.receipts)+1 {
		m.receipts = append(m.receipts, receipt)
	} else if int(expected) > len(m.receipts) {
		return fmt.Errorf("version %d exists, although no member has received its base version", expected)
	}
	return compareHashes(m.receipts[expected-1], receipt)
}

func compareHashes(first, second *apiv1.Receipt) error {
	if !bytes.Equal(first.GetHash(), second.GetHash()) {
		return fmt.Errorf("version %d has two hashes, %x and %x", first.GetVersion(), first.GetHash(), second.GetHash())
	}
	return nil
}

func (m *mix) recordAcknowledgement(slot slotKey, digest []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.acknowledged[slot] = digest
}

// checkMix requires that the receipts of an ended mix name exactly the acknowledged deltas.
func (r *run) checkMix(ctx context.Context, ended *mix, number uint64, status *apiv1.MixStatus) error {
	ended.uploadMutex.Lock()
	ended.isClosed = true
	ended.uploadMutex.Unlock()
	r.mixes.Delete(ended.id)
	r.checks.refusedRounds.Add(uint64(status.GetRefusedRoundCount()))
	ended.mutex.Lock()
	received := ended.receipts
	ended.mutex.Unlock()
	receipts := received
	// A round without a version has a receipt that only the administrator can read.
	if len(received) != int(status.GetRound()) {
		var err error
		if receipts, err = r.Admin.ListReceipts(ctx, number); err != nil {
			return err
		}
	}
	if err := r.checkReceipts(ended, received, receipts); err != nil {
		return fmt.Errorf("mix %d: %w", number, err)
	}
	return nil
}

// checkReceipts compares the receipts of all rounds with those that the members received, and with the acknowledgements.
func (r *run) checkReceipts(ended *mix, received, receipts []*apiv1.Receipt) error {
	averager := r.layout.NewAverager(apiv1.MaxBudgetBytes)
	for _, receipt := range receipts {
		for _, contribution := range receipt.GetContributions() {
			slot := slotKey{receipt.GetRound(), contribution.GetMemberIndex()}
			if !bytes.Equal(ended.acknowledged[slot], contribution.GetDigest()) {
				return fmt.Errorf("round %d has delta %x of member %d, expected the acknowledged delta %x",
					slot.round, contribution.GetDigest(), slot.memberIndex, ended.acknowledged[slot])
			}
			delete(ended.acknowledged, slot)
			r.checks.acknowledged.Add(1)
		}
		if version := int(receipt.GetVersion()); version > 0 && version <= len(received) {
			if err := r.checkVersion(ended, averager, received[version-1], receipt); err != nil {
				return err
			}
		}
	}
	for slot, digest := range ended.acknowledged {
		return fmt.Errorf("the acknowledged delta %x of member %d is missing from the receipt of round %d",
			digest, slot.memberIndex, slot.round)
	}
	return nil
}

func (r *run) checkVersion(ended *mix, averager *model.Averager, received, receipt *apiv1.Receipt) error {
	r.checks.versions.Add(1)
	if err := compareHashes(received, receipt); err != nil || !ended.isRecomputed || r.layout.IsPerMember(receipt.GetPhase()) {
		return err
	}
	var deltas [][]byte
	for _, contribution := range receipt.GetContributions() {
		deltas = append(deltas,
			ended.generateDelta(nil, r.layout, receipt.GetPhase(), slotKey{receipt.GetRound(), contribution.GetMemberIndex()}))
	}
	update, _, err := averager.AverageRound(deltas)
	if err != nil {
		return err
	}
	if expected := model.Digest(update); !bytes.Equal(receipt.GetUpdateDigest(), expected) {
		return fmt.Errorf("version %d has an update with digest %x, expected %x for the mean of its deltas",
			receipt.GetVersion(), receipt.GetUpdateDigest(), expected)
	}
	r.checks.recomputed.Add(1)
	return nil
}
