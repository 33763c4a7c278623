package admin

import (
	"context"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// StudioUsage is one studio's part in the mixes that were requested in a period.
type StudioUsage struct {
	Studio            string `json:"studio"`
	RequestedMixCount uint64 `json:"requested_mix_count"`
	// PartnerMixCount counts the mixes of other studios to which this one has uploaded.
	PartnerMixCount uint64 `json:"partner_mix_count"`
	// ContributionCount counts the committed rounds that include an upload of the studio.
	ContributionCount uint64 `json:"contribution_count"`
	// AcceptedBytes counts a deposit once, in the first mix that has it.
	AcceptedBytes uint64 `json:"accepted_bytes"`
	// ComputeMs is the CPU time that the studio has reported. The coordinator cannot verify it.
	ComputeMs uint64 `json:"compute_ms"`
	// UnmeasuredMixCount counts the mixes of feature level 1, whose bytes and CPU time were not recorded and are not in the sums.
	UnmeasuredMixCount uint64 `json:"unmeasured_mix_count"`
}

// SumUsage returns the usage of each studio in the retained mixes that were requested in [start, end). A zero end is unbounded.
func (c *Client) SumUsage(ctx context.Context, start, end time.Time, requestTimeout time.Duration) ([]StudioUsage, error) {
	totals, counted := map[string]StudioUsage{}, countedDeposits{}
	request := &apiv1.ListMixesRequest{StartUnixMs: new(start.UnixMilli())}
	if !end.IsZero() {
		request.EndUnixMs = new(end.UnixMilli())
	}
	err := c.visitMixPages(ctx, request, requestTimeout, func(mixes []*apiv1.Mix) error {
		for _, mix := range mixes {
			// A node of release 88e3997 does not filter.
			if createdMs := mix.GetSpec().GetCreatedUnixMs(); request.OverlapsPeriod(createdMs, createdMs) {
				addUsage(totals, counted, mix)
			}
		}
		return nil
	})
	usages := []StudioUsage{}
	for _, studio := range slices.Sorted(maps.Keys(totals)) {
		usages = append(usages, totals[studio])
	}
	return usages, err
}

// depositIdentity is what the record of a mix says of a member's deposit.
type depositIdentity struct {
	studio, style, model string
	revision             uint64
	unixMs               int64
}

// countedDeposits holds the deposits whose bytes a total includes.
type countedDeposits map[depositIdentity]bool

// countUploadedBytes returns the member's bytes in mix. Below feature level 5, each mix has recorded the size of a deposit that several share.
func (c countedDeposits) countUploadedBytes(mix *apiv1.Mix, memberIndex int) uint64 {
	spec, acceptedBytes := mix.GetSpec(), getMemberValue(mix.GetUsage().GetAcceptedBytes(), memberIndex)
	if !spec.UsesDeposits() || spec.GetFeatureLevel() >= 5 || acceptedBytes == 0 {
		return acceptedBytes
	}
	share, member := spec.GetRequest().GetCohort()[memberIndex], mix.GetStatus().GetMembers()[memberIndex]
	identity := depositIdentity{share.GetStudio(), share.GetStyle(), spec.GetRequest().GetModel(), member.GetStyleRevision(), member.GetDepositUnixMs()}
	if c[identity] {
		return 0
	}
	c[identity] = true
	return acceptedBytes
}

// addUsage counts the mix once for a studio that has several styles in it.
func addUsage(totals map[string]StudioUsage, counted countedDeposits, mix *apiv1.Mix) {
	isCounted := map[string]bool{mix.GetSpec().GetRequester(): true}
	for i, share := range mix.GetSpec().GetRequest().GetCohort() {
		total, contributionCount := totals[share.GetStudio()], mix.GetStatus().GetMembers()[i].GetContributionCount()
		acceptedBytes := counted.countUploadedBytes(mix, i)
		total.Studio = share.GetStudio()
		if i == 0 {
			total.RequestedMixCount++
		} else if !isCounted[total.Studio] && (contributionCount > 0 || acceptedBytes > 0) {
			isCounted[total.Studio] = true
			total.PartnerMixCount++
		}
		if mix.GetUsage() == nil && contributionCount > 0 {
			total.UnmeasuredMixCount++
		}
		total.ContributionCount += uint64(contributionCount)
		total.AcceptedBytes += acceptedBytes
		total.ComputeMs += getMemberValue(mix.GetUsage().GetComputeMs(), i)
		totals[total.Studio] = total
	}
}

// getMemberValue returns 0 for a mix of feature level 1, which has no usage.
func getMemberValue(values []uint64, memberIndex int) uint64 {
	if memberIndex < len(values) {
		return values[memberIndex]
	}
	return 0
}

// NewUsageWriter is NewAuditWriter for usage, with one line or row for each studio.
func NewUsageWriter(output io.Writer, format string) (func(StudioUsage) error, error) {
	const header = "studio,requested_mix_count,partner_mix_count,contribution_count,accepted_bytes,compute_ms,unmeasured_mix_count"
	return newRecordWriter(output, format, header, func(usage StudioUsage) [][]string {
		row := []string{escapeCell(usage.Studio)}
		for _, value := range []uint64{
			usage.RequestedMixCount, usage.PartnerMixCount, usage.ContributionCount, usage.AcceptedBytes, usage.ComputeMs,
			usage.UnmeasuredMixCount,
		} {
			row = append(row, strconv.FormatUint(value, 10))
		}
		return [][]string{row}
	})
}
