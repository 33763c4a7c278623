package admin

import (
	"context"
	"io"
	"strconv"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// StyleUsage is one partner's use of one style in a period. The coordinator cannot verify the last two counts.
type StyleUsage struct {
	Studio   string `json:"studio"`
	Style    string `json:"style"`
	Partner  string `json:"partner"`
	MixCount uint64 `json:"mix_count"`
	// SketchCount is weighted by the style's share.
	SketchCount float64 `json:"sketch_count"`
	ExportCount uint64  `json:"export_count"`
}

// NewStyleUsage converts a credit.
func NewStyleUsage(credit *apiv1.Credit) StyleUsage {
	return StyleUsage{
		credit.GetOwner(), credit.GetStyle(), credit.GetPartner(), credit.GetMixCount(), credit.GetSketchCount(), credit.GetExportCount(),
	}
}

// SumStyleUsage covers the UTC days that overlap [start, end). A zero end is unbounded.
func (c *Client) SumStyleUsage(ctx context.Context, start, end time.Time, requestTimeout time.Duration) ([]StyleUsage, error) {
	usages := []StyleUsage{}
	for afterOwner := ""; ; {
		request := &apiv1.ListCreditsRequest{StartUnixMs: start.UnixMilli(), AfterOwner: afterOwner}
		if !end.IsZero() {
			request.EndUnixMs = max(1, end.UnixMilli())
		}
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := callAdmin(requestCtx, c, apiv1connect.AdminServiceClient.ListCredits, request)
		cancel()
		for _, credit := range response.GetCredits() {
			usages = append(usages, NewStyleUsage(credit))
		}
		if afterOwner = response.GetLastOwner(); err != nil || afterOwner == "" {
			return usages, err
		}
	}
}

// NewStyleUsageWriter is NewAuditWriter for the usage of styles.
func NewStyleUsageWriter(output io.Writer, format string) (func(StyleUsage) error, error) {
	return newRecordWriter(output, format, "studio,style,partner,mix_count,sketch_count,export_count", func(usage StyleUsage) [][]string {
		return [][]string{{
			escapeCell(usage.Studio), escapeCell(usage.Style), escapeCell(usage.Partner), strconv.FormatUint(usage.MixCount, 10),
			strconv.FormatFloat(usage.SketchCount, 'f', -1, 64), strconv.FormatUint(usage.ExportCount, 10),
		}}
	})
}
