package deposits

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// errDeferred wraps a failure that an immediate retry would repeat.
var errDeferred = errors.New("the deposit is postponed")

// sealedDeposit is kept for a repeated attempt, which then sends only the bytes that the node lacks. No key has been wrapped since it was sealed.
type sealedDeposit struct {
	task            task
	header          *apiv1.DeltaHeader
	payload, digest []byte
}

// isFor reports whether d, which may be nil, is what sealing next would give, apart from its random values. stored is the slot's record.
func (d *sealedDeposit) isFor(current *policy.Policy, next task, stored record) bool {
	return d != nil && d.task.slot == next.slot && bytes.Equal(d.digest, stored.Digest) && stored.ReplacedPinCount == current.ReplacedPinCount &&
		slices.EqualFunc(stored.Sources, next.content.Sources, isEqualSource) && stored.RotationCount == next.rotationCount &&
		d.task.usesGroupKey == next.usesGroupKey && bytes.Equal(d.task.groupKey, next.groupKey)
}

func (p *Publisher) runTask(ctx context.Context, current *policy.Policy, next task) (err error) {
	defer p.followWithdrawals(ctx)()
	changeCount := p.listing.changeCount
	switch {
	case next.grants != nil:
		err = p.grantDeposit(ctx, current, next)
	case next.deposit == nil:
		err = p.uploadDeposit(ctx, current, next)
	default:
		err = p.uploadKeys(ctx, current, next)
	}
	refusal := apiv1.FindRefusal(err)
	if errors.Is(err, errDeferred) ||
		(refusal != nil && !decisions.IsOutdated(err) && refusal.GetCode() != apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED) {
		p.config.Logger.Warn("cannot deposit a style", "style", next.slot.Style, "model", next.slot.Model, "mix", next.slot.Mix, "error", err)
		deferred := p.deferrals[next.slot].extend(current, err, time.Now())
		deferred.changeCount = changeCount
		p.deferrals[next.slot] = deferred
		return nil
	} else if err == nil {
		delete(p.deferrals, next.slot)
	}
	return err
}

func (p *Publisher) uploadDeposit(ctx context.Context, current *policy.Policy, next task) error {
	base := p.config.Compute.Styles.FindBase(next.slot.Model, next.slot.Style)
	if base == nil || !slices.EqualFunc(base.Sources, next.content.Sources, isEqualSource) {
		return nil // The next plan has the change.
	}
	if !p.unsent.isFor(current, next, p.records[next.slot]) {
		loaded, err := base.LoadContent()
		if err != nil {
			return nil //nolint:nilerr // The library has withdrawn the base, which the next plan has too.
		}
		header, payload, err := p.sealDeposit(current, next, loaded.Trainer.GetDeposit())
		if err != nil {
			return fmt.Errorf("%w: %w", errDeferred, err)
		}
		p.unsent = &sealedDeposit{task: next, header: header, payload: payload, digest: p.records[next.slot].Digest}
	}
	header, payload := p.unsent.header.CloneVT(), p.unsent.payload
	header.CommitPoint = current.Point.GetToken()
	if err := p.config.Mixes.UploadDeposit(ctx, next.content, header, payload); err != nil {
		return err
	}
	if p.unsent = nil; next.slot.Mix != 0 {
		p.grantables[next.slot.getStandingSlot()] = grantableDeposit{p.records[next.slot], next.content.Mix.GetRequest().GetBudgetBytes()}
	}
	p.listing.deposits = append(p.listing.deposits, &apiv1.Deposit{
		Header: header.GetDeposit(), Digest: p.records[next.slot].Digest, SizeBytes: uint32(len(payload)),
		StyleRevision: header.GetStyleRevision(), UnixMs: time.Now().UnixMilli(),
	})
	if next.groupKey == nil && next.slot.Mix == 0 { // Only the coordinator knows the requesters of a new key set.
		p.listing = nil
	}
	p.config.Logger.Info("deposit stored", "style", next.slot.Style, "model", next.slot.Model, "mix", next.slot.Mix,
		"revision", header.GetStyleRevision(), "size_bytes", len(payload))
	return nil
}

// sealDeposit returns the upload of next, once its key and its sources are durable.
func (p *Publisher) sealDeposit(current *policy.Policy, next task, deposit training.Deposit) (*apiv1.DeltaHeader, []byte, error) {
	layout, err := p.config.Compute.FindLayout(next.slot.Model)
	if err != nil {
		return nil, nil, err
	}
	delta, head, err := encodeDeposit(layout, deposit, int(cmp.Or(next.content.Mix.GetRequest().GetBudgetBytes(), apiv1.MaxBudgetBytes)))
	if err != nil {
		return nil, nil, err
	}
	sealed := record{
		Slot: next.slot, Key: next.groupKey, Sources: next.content.Sources, ReplacedPinCount: current.ReplacedPinCount, RotationCount: next.rotationCount,
	}
	if sealed.Key == nil {
		sealed.Key = sealing.GenerateAccessKey()
	}
	binding := sealing.DepositBinding{
		Studio: current.Studio, Style: next.slot.Style, Model: next.slot.Model,
		Revision: sealed.Sources[0].GetRevision(), DeltaDigest: model.Digest(delta),
	}
	if head, err = sealing.SealDepositHead(binding, sealed.Key, head); err != nil {
		return nil, nil, err
	}
	payload := slices.Concat(delta, head)
	sealed.Digest = model.Digest(payload)
	header := &apiv1.DeltaHeader{
		StyleRevision: sealed.Sources[0].GetRevision(), AncestryDigest: p.config.Keyring.DeriveAncestryDigest(next.slot.Style, sealed.Sources),
		Deposit: &apiv1.DepositHeader{Model: next.slot.Model, Style: next.slot.Style, Mix: next.slot.Mix, DeltaBytes: uint32(len(delta))},
	}
	if next.usesGroupKey {
		header.Deposit.GroupKeyId = sealing.DeriveGroupKeyID(sealed.Key)
	}
	for _, source := range sealed.Sources[1:] {
		header.Deposit.ParentStyles = append(header.Deposit.ParentStyles, source.GetStyle())
	}
	err = p.config.Records.Update(func(batch *records.Batch) error {
		recordTable.Put(batch, next.slot.formatKey(), sealed)
		mixes.PutDepositSources(batch, header, sealed.Sources)
		return nil
	})
	if err == nil {
		p.records[next.slot] = sealed
	}
	return header, payload, err
}

func wrapKeys(current *policy.Policy, accessKey []byte, requesters []string) (keys []*apiv1.DepositKey, err error) {
	for _, requester := range requesters {
		wrapped, err := sealing.WrapDepositKey(current.Studio, accessKey, requester, current.GetPinnedKey(requester))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errDeferred, err)
		}
		keys = append(keys, wrapped)
	}
	return keys, nil
}

func (p *Publisher) uploadKeys(ctx context.Context, current *policy.Policy, next task) error {
	p.unsent = nil // It may be stored after all, and its key must not outlast a requester's permission.
	sealed := p.records[next.slot]
	keys, err := wrapKeys(current, sealed.Key, next.content.Recipients)
	if err != nil {
		return err
	}
	if err := p.config.Mixes.UploadDepositKeys(ctx, next.content, current.Point.GetToken(), sealed.Digest, keys); err != nil {
		return err
	}
	keySetID := string(next.deposit.GetKeySetID())
	keySet := cmp.Or(p.listing.keySets[keySetID], new(apiv1.DepositKeySet))
	kept := slices.DeleteFunc(keySet.GetKeys(), func(listed *apiv1.DepositKey) bool { return next.headKeys[listed.GetRequester()] != nil })
	keySet.KeyCount += uint32(len(kept) + len(keys) - len(keySet.GetKeys()))
	keySet.Keys, p.listing.keySets[keySetID] = slices.Concat(kept, keys), keySet
	p.listing.deposits = slices.DeleteFunc(p.listing.deposits, func(other *apiv1.Deposit) bool {
		return other != next.deposit && getSlot(other) == next.slot
	})
	return nil
}
