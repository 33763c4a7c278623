package state

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const (
	// maxExpiredCreditCount exceeds 1, so that an owner's expired credits go faster than new ones come.
	maxExpiredCreditCount = 4
	creditPageSize        = 1000
	// maxDailyCount keeps the sums of all retained days within 64 bits.
	maxDailyCount = 1 << 48
)

func getCreditDayKey(owner string, day uint32) key {
	return newKey(creditPrefix).addName(owner).addNumber(uint64(day))
}

func (t *transaction) getToday() uint32 { return apiv1.ComputeDay(t.globals.LastTick.GetUnixMs()) }

// getFirstCreditDay returns the oldest day within the receipts' retention.
func (t *transaction) getFirstCreditDay() uint32 {
	return t.getToday() - uint32(min(uint64(t.getToday()), t.globals.Settings.ReceiptRetentionMs/dayMs+1))
}

func (t *transaction) updateCredit(owner, style, partner string, day uint32, update func(*apiv1.Credit)) {
	creditKey := getCreditDayKey(owner, day).addName(style).addName(partner)
	credit, err := readRecord[apiv1.Credit](t.batch, creditKey)
	if t.recordError(err); credit == nil {
		credit = new(apiv1.Credit)
		t.deleteExpiredCredits(owner)
		t.studios[owner].creditStartDay = min(t.studios[owner].creditStartDay, day)
	}
	if update(credit); credit.SizeVT() > 0 {
		t.writeRecord(creditKey, credit)
	}
}

// deleteExpiredCredits scans only if a credit may have expired, because a scan visits every credit in the store's write buffer.
func (t *transaction) deleteExpiredCredits(owner string) {
	if t.studios[owner].creditStartDay >= t.getFirstCreditDay() {
		return
	}
	var expiredKeys []key
	t.recordError(t.batch.Scan(getCreditDayKey(owner, 0), getCreditDayKey(owner, t.getFirstCreditDay()), func(expiredKey, _ []byte) bool {
		expiredKeys = append(expiredKeys, slices.Clone(expiredKey))
		return len(expiredKeys) < maxExpiredCreditCount
	}))
	for _, expiredKey := range expiredKeys {
		t.batch.Delete(expiredKey)
	}
	if len(expiredKeys) < maxExpiredCreditCount {
		t.studios[owner].creditStartDay = t.getFirstCreditDay()
	}
}

// creditMix counts a mix that its requester completes.
func (t *transaction) creditMix(mix *mixEntry) {
	for index, share := range mix.Spec.Request.Cohort {
		if index > 0 && t.HasLevel4() && mix.Status.Members[index].IsActive() {
			t.updateCredit(share.Studio, share.Style, mix.Spec.GetRequester(), t.getToday(), func(credit *apiv1.Credit) { credit.MixCount++ })
		}
	}
}

// reportUse ignores days that have expired or have not begun anywhere, and unknown styles, so that a studio cannot fill the store.
func (t *transaction) reportUse(caller *studio, request *apiv1.ReportUseRequest) error {
	if err := checkUseCount(request); err != nil {
		return err
	}
	for _, use := range request.Uses {
		if use.Day < t.getFirstCreditDay() || use.Day > t.getToday()+1 ||
			!t.mayHoldStyle(caller.Studio.Id, use.Owner, use.Style) && !t.hasDeliveredStyle(caller.Studio.Id, use) {
			continue
		}
		t.updateCredit(use.Owner, use.Style, caller.Studio.Id, use.Day, func(credit *apiv1.Credit) {
			credit.SketchSharePpm = max(credit.SketchSharePpm, min(use.SketchSharePpm, maxDailyCount))
			credit.ExportCount = max(credit.ExportCount, min(use.ExportCount, maxDailyCount))
			if t.HasLevel5() {
				credit.MixCount = max(credit.MixCount, min(use.MixCount, maxDailyCount))
			}
		})
	}
	return nil
}

func checkUseCount(request *apiv1.ReportUseRequest) error {
	if len(request.Uses) > apiv1.MaxReportedUseCount {
		return apiv1.NewInvalidRequest("the request has %d uses, expected at most %d", len(request.Uses), apiv1.MaxReportedUseCount)
	}
	return nil
}

// ReadReportedUses returns what partner has reported for each style and day of request.
func ReadReportedUses(store kv.Reader, partner string, request *apiv1.ReportUseRequest) (uses []*apiv1.DailyUse, _ error) {
	if err := checkUseCount(request); err != nil {
		return nil, err
	}
	for _, use := range request.Uses {
		credit, err := readRecord[apiv1.Credit](store, getCreditDayKey(use.Owner, use.Day).addName(use.Style).addName(partner))
		if err != nil {
			return nil, err
		}
		uses = append(uses, &apiv1.DailyUse{
			Owner: use.Owner, Style: use.Style, Day: use.Day, SketchSharePpm: credit.GetSketchSharePpm(), ExportCount: credit.GetExportCount(),
		})
	}
	return uses, nil
}

// mayHoldStyle also accepts a style that the owner's consent lists if holder has received any below feature level 4, which recorded no
// style, and from level 5 one that is shared with holder if a restore may have lost its delivery.
func (t *transaction) mayHoldStyle(holder, owner, style string) (isHeld bool) {
	if t.studios[owner] == nil || style != "" && apiv1.CheckStyleName(style) != nil {
		return false
	}
	prefix := newKey(heldStylePrefix).addName(owner).addName(holder).addName(style)
	t.recordError(t.batch.Scan(prefix, prefix.getUpperBound(), func(_, _ []byte) bool {
		isHeld = true
		return false
	}))
	earlier, err := t.batch.Get(newKey(styleHolderPrefix).addName(owner).addName(holder))
	lastRestore, restoreErr := t.batch.Get(newKey(lastRestorePrefix))
	t.recordError(cmp.Or(err, restoreErr))
	sharing := t.studios[owner].Studio.Sharing.FindStyle(style)
	return isHeld || earlier != nil && (style == "" || sharing != nil) ||
		t.HasLevel5() && lastRestore != nil && holder != owner && sharing.IsSharedWith(holder)
}

// hasDeliveredStyle reports whether use names a mix of holder to which its style has contributed. That shows a delivery below feature level 4,
// whatever the present consent is.
func (t *transaction) hasDeliveredStyle(holder string, use *apiv1.DailyUse) bool {
	if !t.HasLevel5() || use.Mix == 0 {
		return false
	}
	mix, holderIndex, err := t.findMix(t.batch, holder, use.Mix)
	if err != nil {
		if apiv1.FindRefusal(err) == nil {
			t.recordError(err)
		}
		return false
	}
	index := mix.Spec.FindMember(use.Owner)
	return holderIndex == 0 && index > 0 && mix.Spec.Request.Cohort[index].Style == use.Style && mix.Status.Members[index].ContributionCount > 0
}

// SumCredits returns the credits of one owner in the request's period. It may call YieldLock.
func SumCredits(store kv.Reader, owner string, request *apiv1.ListCreditsRequest) ([]*apiv1.Credit, error) {
	lower := getCreditDayKey(owner, apiv1.ComputeDay(request.GetStartUnixMs()))
	upper := getCreditDayKey(owner, apiv1.ComputeDay(cmp.Or(request.GetEndUnixMs(), math.MaxInt64)-1)+1)
	sums, nameOffset := map[string]*apiv1.Credit{}, len(lower)
	for isTruncated := slices.Compare(lower, upper) < 0; isTruncated; {
		count, decodeErr := 0, YieldLock(store)
		err := store.Scan(lower, upper, func(creditKey, value []byte) bool {
			var daily apiv1.Credit
			names := string(creditKey[nameOffset:])
			if decodeErr = cmp.Or(decodeErr, daily.UnmarshalVT(value)); sums[names] == nil {
				fields := strings.Split(names, "\x00")
				sums[names] = &apiv1.Credit{Owner: owner, Style: fields[0], Partner: fields[1]}
			}
			sum := sums[names]
			sum.MixCount, sum.ExportCount = sum.MixCount+daily.MixCount, sum.ExportCount+daily.ExportCount
			sum.SketchSharePpm += daily.SketchSharePpm
			if count++; count == creditPageSize {
				lower = append(slices.Clone(creditKey), 0)
			}
			return count < creditPageSize
		})
		if err = cmp.Or(decodeErr, err); err != nil {
			return nil, err
		}
		isTruncated = count == creditPageSize
	}
	var credits []*apiv1.Credit
	for _, names := range slices.Sorted(maps.Keys(sums)) {
		credits = append(credits, sums[names])
	}
	return credits, nil
}

// ListAllCredits returns one page of whole owners. It may call YieldLock.
func (m *Machine) ListAllCredits(store kv.Reader, request *apiv1.ListCreditsRequest, response *apiv1.ListCreditsResponse) error {
	first, _ := slices.BinarySearch(m.studioIDs, request.GetAfterOwner()+"\x00")
	for _, owner := range m.studioIDs[first:] {
		credits, err := SumCredits(store, owner, request)
		if response.Credits = append(response.Credits, credits...); err != nil || len(response.Credits) >= creditPageSize {
			response.LastOwner = owner
			return err
		}
	}
	return nil
}
