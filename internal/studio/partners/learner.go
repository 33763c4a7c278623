// Package partners learns the partners' styles of a mix of deposits at its requester, and keeps them for later mixes.
//
// For each use of a deposit, the coordinator records the delivery and decides whether a kept generator may be reused.
// So the kept files only save work: any of them may be lost, or be older than a withdrawal. journal/reuse.md compares the designs.
package partners

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/span"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// maxDownloadCount bounds the downloads in progress by calls, and separately those by prefetches. They fill a link of 4 Mbit/s and 200 ms.
// More would only delay the answers to the studio's other calls, such as a restriction.
const maxDownloadCount = 8

// maxRefusedOriginCount bounds the generators that one run asks for in vain. After the end of a deposit, no concurrent mix with it is a valid
// origin, and each would ask for every other's.
const maxRefusedOriginCount = 3

// Coordinator is the part of client.Client that a Learner uses.
type Coordinator interface {
	UseDeposit(ctx context.Context, request *apiv1.GetDepositRequest) (*apiv1.GetDepositResponse, error)
	ListEndedOrigins(ctx context.Context, mixes []uint64) ([]uint64, error)
}

// Trainer is the part of compute.Engine that a Learner uses.
type Trainer interface {
	Train(ctx context.Context, request compute.Request) (*compute.Result, error)
	RemoveJob(job *scheduler.Job)
}

// Config holds the dependencies of a Learner.
type Config struct {
	// Directory holds the kept styles.
	Directory   string
	Coordinator Coordinator
	Trainer     Trainer
	// OpenHead and DeriveAncestryDigest are those of sealing.Keyring, and AreSourcesIntact is that of styles.Library.
	DeriveAncestryDigest func(style string, sources []*apiv1.PairSource) uint32
	OpenHead             func(spec *apiv1.MixSpec, memberIndex int, download *apiv1.GetDepositResponse) ([]byte, error)
	AreSourcesIntact     func(sources []*apiv1.PairSource) (isIntact, isKnown bool)
	Logger               *slog.Logger
}

// Learner is safe for concurrent use.
type Learner struct {
	config     Config
	cache      *cache
	prefetches prefetchTable
	downloads  downloadTable
	// downloadSlots admits the calls that download a deposit.
	downloadSlots *semaphore.Weighted
	// sweepTrigger wakes Run.
	sweepTrigger chan struct{}
}

// NewLearner returns a learner that deletes no kept style before Run.
func NewLearner(config Config) *Learner {
	return &Learner{
		config: config, cache: newCache(config.Directory), downloadSlots: semaphore.NewWeighted(maxDownloadCount), sweepTrigger: make(chan struct{}, 1),
	}
}

// Task is a mix of deposits whose version is committed.
type Task struct {
	Mix    *apiv1.Mix
	Layout *model.Layout
	// Receipt and Shared are those of the version.
	Receipt *apiv1.Receipt
	Shared  []float32
	// Kind is KindGenerator or KindRecovery. A recovery may wait without a bound, so no other mix waits for its work.
	Kind scheduler.Kind
	// ReportProgress, if not nil, receives the fraction of the partners that are learned.
	ReportProgress func(completedFraction float64)
}

// findDigest returns that of the member's deposit in the receipt or of its replacement, or nil.
func (t Task) findDigest(memberIndex int) []byte {
	if replacement := t.Mix.GetStatus().GetMembers()[memberIndex].GetReplacementDigest(); len(replacement) > 0 {
		return replacement
	}
	for _, contribution := range t.Receipt.GetContributions() {
		if int(contribution.GetMemberIndex()) == memberIndex {
			return contribution.GetDigest()
		}
	}
	return nil
}

// Style is what a mix has learned of one partner.
type Style struct {
	Result *apiv1.PartnerResult
	// OriginMix is the other mix whose generator is reused, or 0.
	OriginMix     uint64
	IsTeacherPoor bool
	// Sources are the requester's revisions that have shaped the generator.
	Sources []*apiv1.PairSource
	CPUTime time.Duration
}

// ErrDepositChanging means that the mix waits for a member's deposit, or has a later one than the task's status shows. An event follows.
var ErrDepositChanging = errors.New("a deposit of the mix is being replaced")

// UnusableError reports a member whose deposit has ended, or cannot be opened or decoded. A later attempt has the same result.
type UnusableError struct {
	Studio string
	Cause  error
}

func (e UnusableError) Error() string {
	return fmt.Sprintf("the deposit of %s is not usable: %v", e.Studio, e.Cause)
}

// LearnPartners returns the style of each active partner, by member index.
func (l *Learner) LearnPartners(ctx context.Context, task Task) ([]*Style, error) {
	members := task.Mix.GetStatus().GetMembers()
	learned, partnerCount := make([]*Style, len(members)), task.Mix.GetStatus().CountActiveMembers()-1
	var finishedCount atomic.Int64
	prefetch := l.prefetches.findPrefetch(task.Mix.GetSpec().GetRequest().GetId())
	defer prefetch.Release()
	group, ctx := errgroup.WithContext(ctx)
	for index, member := range members {
		if index == 0 || !member.IsActive() {
			continue
		}
		group.Go(func() (err error) {
			learned[index], err = (&partnerRun{Learner: l, task: task, memberIndex: index, prefetch: prefetch}).learnStyle(ctx)
			if err == nil && task.ReportProgress != nil {
				task.ReportProgress(float64(finishedCount.Add(1)) / float64(partnerCount))
			}
			return err
		})
	}
	return learned, group.Wait()
}

// CheckDeposits returns an UnusableError if a deposit of a finished mix has ended, which no completion checks again. A mix that is still a
// valid origin has all its deposits, so the usual case records no further delivery.
func (l *Learner) CheckDeposits(ctx context.Context, task Task) error {
	if ended, err := l.config.Coordinator.ListEndedOrigins(ctx, []uint64{task.Mix.GetSpec().GetNumber()}); len(ended) == 0 {
		return err
	}
	for index, member := range task.Mix.GetStatus().GetMembers() {
		if index == 0 || !member.IsActive() {
			continue
		}
		run := &partnerRun{Learner: l, task: task, memberIndex: index, digest: task.findDigest(index)}
		if _, err := run.requestDelivery(ctx, &flight{digest: run.digest}); err != nil {
			return err
		}
	}
	return nil
}

// partnerRun learns one partner of one mix.
type partnerRun struct {
	*Learner
	task        Task
	memberIndex int
	// digest is that of the member's deposit in the receipt, or of its replacement.
	digest []byte
	// isDelivered is set once the coordinator has recorded a delivery for this run. download is nil until the run has the deposit.
	isDelivered bool
	download    *apiv1.GetDepositResponse
	isShared    func() bool
	// prefetch may be nil.
	prefetch *Prefetch
}

func (r *partnerRun) getSpec() *apiv1.MixSpec { return r.task.Mix.GetSpec() }

// isRecovery reports whether the run may use nothing of another mix.
func (r *partnerRun) isRecovery() bool { return r.task.Kind == scheduler.KindRecovery }

func (r *partnerRun) newUnusableError(cause error) error {
	return UnusableError{r.getSpec().GetRequest().GetCohort()[r.memberIndex].GetStudio(), cause}
}

// learnStyle takes the first generator that the coordinator allows: a kept one, one that another mix is training, or a new one.
func (r *partnerRun) learnStyle(ctx context.Context) (*Style, error) {
	if r.digest = r.task.findDigest(r.memberIndex); len(r.digest) == 0 {
		return nil, r.newUnusableError(errors.New("the version's receipt lacks it"))
	}
	if r.isRecovery() {
		style, _, err := r.trainStyle(ctx, nil)
		return style, err
	}
	key, own := newStyleKey(r.task.Mix, r.memberIndex), newFlight(r.getSpec(), r.digest)
	r.isShared, own.isReplaced = own.isShared.Load, r.task.Mix.GetStatus().CountReplacedDeposits() > 0
	var refusedOrigins []uint64
	for {
		kept, source := r.cache.acquireSource(key, own, len(refusedOrigins) > 0, func(candidate *flight) bool {
			isIntact, isKnown := r.config.AreSourcesIntact(candidate.sources)
			isRefused := slices.Contains(refusedOrigins, candidate.originMix) || candidate.isReplaced && candidate.originMix != own.originMix
			return (isIntact || !isKnown) && len(refusedOrigins) < maxRefusedOriginCount && !isRefused
		})
		r.takeDownload(kept)
		if source == own {
			style, result, err := r.trainStyle(ctx, nil)
			r.logCacheError(r.cache.finishFlight(key, own, result))
			return style, err
		}
		isAllowed, err := r.requestDelivery(ctx, source)
		if err != nil {
			return nil, err
		}
		if !isAllowed {
			refusedOrigins = append(refusedOrigins, source.originMix)
			continue
		}
		if kept, err = source.waitForResult(ctx); err != nil {
			return nil, err
		} else if kept == nil { // That mix has stopped its work.
			continue
		}
		r.takeDownload(kept)
		style, result, err := r.trainStyle(ctx, kept)
		if result != nil {
			r.logCacheError(r.cache.finishFlight(key, own, result))
		}
		return style, err
	}
}

func (l *Learner) logCacheError(err error) {
	if err != nil {
		l.config.Logger.Warn("cannot update the kept styles of partners", "error", err)
	}
}

// takeDownload saves a download if kept, which may be nil, has the member's deposit with a key for this mix.
func (r *partnerRun) takeDownload(kept *storepb.KeptStyle) {
	if r.download == nil && bytes.Equal(kept.GetDownload().GetDeposit().GetDigest(), r.digest) &&
		bytes.Equal(kept.GetHeadKey(), r.getSpec().GetRequest().GetHeadKey()) {
		r.download = kept.GetDownload()
	}
}

// requestDelivery records the use of the deposit, and reports whether the generator of source may be reused. If source is nil, it
// downloads the deposit unless the run has it.
func (r *partnerRun) requestDelivery(ctx context.Context, source *flight) (isAllowed bool, err error) {
	start := time.Now()
	request, response, err := r.fetchDelivery(ctx, source)
	span.Log(r.config.Logger, "deposit", request.GetMix(), start, "bytes", len(response.GetDelta())+len(response.GetSealedHead()))
	switch {
	case apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED:
		return false, r.newUnusableError(err)
	case apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE:
		return false, fmt.Errorf("%w: %w", ErrDepositChanging, err)
	case err != nil:
		return false, err
	case !bytes.Equal(response.GetDeposit().GetDigest(), r.digest):
		return false, fmt.Errorf("%w: that of member %d has digest %x, expected %x",
			ErrDepositChanging, r.memberIndex, response.GetDeposit().GetDigest(), r.digest)
	}
	r.isDelivered = true
	return response.GetAllowsReuse() || request.GetOriginMix() == request.GetMix(), nil
}

// fetchDelivery returns the prefetched answer if that is to the same question, and otherwise calls the coordinator.
func (r *partnerRun) fetchDelivery(ctx context.Context, source *flight) (*apiv1.GetDepositRequest, *apiv1.GetDepositResponse, error) {
	request := &apiv1.GetDepositRequest{Mix: r.getSpec().GetNumber(), MemberIndex: uint32(r.memberIndex), RequiredDigest: r.digest}
	if source != nil {
		request.OriginMix, request.CanDiscardGenerator = source.originMix, true
	}
	isHeld := r.download != nil || source != nil // After a refusal of source, another mix's training may bring the deposit.
	prefetched, originMix := r.prefetch.takeDelivery(ctx, r.memberIndex)
	if !bytes.Equal(prefetched.GetDeposit().GetDigest(), r.digest) {
		prefetched = nil
	} else if len(prefetched.GetDelta()) > 0 {
		r.download, isHeld = prefetched, true
		r.shareDownload(prefetched)
	}
	if isHeld {
		request.HeldDigest = r.digest
	}
	if prefetched != nil && isHeld && (source == nil || source.originMix == originMix) {
		return request, prefetched, nil
	}
	fetch := r.config.Coordinator.UseDeposit
	if !isHeld {
		fetch = r.fetchDeposit
	}
	response, err := fetch(ctx, request)
	return request, response, err
}

// openDeposit returns the member's trunk and head.
func (r *partnerRun) openDeposit(ctx context.Context) (trunk []float32, head model.Head, err error) {
	for !r.isDelivered || r.download == nil {
		if _, err := r.requestDelivery(ctx, nil); err != nil {
			return nil, head, err
		}
	}
	plaintext, err := r.config.OpenHead(r.getSpec(), r.memberIndex, r.download)
	if err == nil {
		head, err = r.task.Layout.DecodeHead(plaintext)
	}
	if err == nil {
		trunk, err = r.task.Layout.DecodeDeposit(r.download.GetDelta())
	}
	if err != nil {
		return nil, head, r.newUnusableError(err)
	}
	return trunk, head, nil
}

// trainStyle verifies the generator of kept, which may be nil, or trains one. It also returns what to keep, unless it has reused kept.
func (r *partnerRun) trainStyle(ctx context.Context, kept *storepb.KeptStyle) (*Style, *storepb.KeptStyle, error) {
	trunk, head, err := r.openDeposit(ctx)
	if err != nil {
		return nil, nil, err
	}
	job := scheduler.NewPartnerJob(r.task.Mix, r.task.Kind, len(kept.GetGenerator()) > 0)
	job.IsShared = r.isShared
	defer r.config.Trainer.RemoveJob(job)
	result, err := r.config.Trainer.Train(ctx, compute.Request{
		Job: job, Style: r.getSpec().GetRequest().GetCohort()[0].GetStyle(), CheckResult: checkResult,
		BuildTask: func(isClean bool) (*apiv1.TrainingTask, error) {
			task := &apiv1.PartnerTask{Seed: rand.Uint64(), Shared: r.task.Shared, Trunk: trunk, Head: head.Weights}
			if isIntact, _ := r.config.AreSourcesIntact(kept.GetSources()); isIntact && !isClean {
				task.KeptGenerator = kept.GetGenerator()
			}
			return &apiv1.TrainingTask{Partner: task}, nil
		},
	})
	if err != nil {
		return nil, nil, err
	}
	style := &Style{Result: result.Output.GetPartner(), IsTeacherPoor: head.IsTeacherPoor, Sources: result.Sources, CPUTime: result.CPUTime}
	if style.Result.GetIsReused() {
		if style.Sources = styles.MergeSources(style.Sources, kept.GetSources()); kept.GetOriginMix() != r.getSpec().GetNumber() {
			style.OriginMix = kept.GetOriginMix()
		}
		return style, nil, nil
	}
	sources, areSourcesComplete := r.addOwnDepositSources(result.Sources)
	trained := &storepb.KeptStyle{
		Download: r.download, HeadKey: r.getSpec().GetRequest().GetHeadKey(), OriginMix: r.getSpec().GetNumber(), Sources: sources,
	}
	if style.Result.GetQualityProblem() == "" && areSourcesComplete {
		trained.Generator = style.Result.GetGenerator()
	}
	return style, trained, nil
}

// addOwnDepositSources adds to the sources of the requester's base those of its deposit in the version, which may be of an earlier base. Only
// the present base names the other styles from which a training has started, so the result is incomplete if those have changed.
func (r *partnerRun) addOwnDepositSources(baseSources []*apiv1.PairSource) (sources []*apiv1.PairSource, isComplete bool) {
	member, style := r.task.Mix.GetStatus().GetMembers()[0], r.getSpec().GetRequest().GetCohort()[0].GetStyle()
	if member.GetContributionCount() == 0 {
		return baseSources, true
	}
	return styles.MergeSources(baseSources, []*apiv1.PairSource{{Style: style, Revision: member.GetStyleRevision()}}),
		r.config.DeriveAncestryDigest(style, baseSources) == member.GetAncestryDigest()
}

func checkResult(result *compute.Result) error {
	learned := result.Output.GetPartner()
	if value := learned.GetHeldOutError(); len(learned.GetGenerator()) == 0 || math.IsNaN(value) || math.IsInf(value, 0) {
		return fmt.Errorf("the trainer returned a partner's generator of %d bytes with held_out_error %g", len(learned.GetGenerator()), value)
	}
	return nil
}
