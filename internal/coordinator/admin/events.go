package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// AuditEvent is one change of the studios, the settings or the models. See apiv1.AuditEvent.
type AuditEvent struct {
	Number        uint64    `json:"number"`
	Time          time.Time `json:"time,omitzero"`
	Action        string    `json:"action"`
	Subject       string    `json:"subject,omitempty"`
	Detail        string    `json:"detail,omitempty"`
	Administrator string    `json:"administrator,omitempty"`
}

// VisitAuditEvents visits every event with a number above afterNumber, oldest first. requestTimeout bounds each request.
func (c *Client) VisitAuditEvents(
	ctx context.Context, afterNumber uint64, requestTimeout time.Duration, visit func(AuditEvent) error,
) error {
	for {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := callAdmin(requestCtx, c, apiv1connect.AdminServiceClient.ListAuditEvents,
			&apiv1.ListAuditEventsRequest{AfterNumber: afterNumber})
		if len(page.GetEvents()) > 0 {
			// A later restore or recovery continues above the numbers in the home's roster. A failure does not affect the export.
			_, _ = c.refreshRoster(requestCtx)
		}
		cancel()
		if err != nil || len(page.GetEvents()) == 0 {
			return err
		}
		for _, stored := range page.GetEvents() {
			if err := visit(newAuditEvent(stored)); err != nil {
				return err
			}
			afterNumber = stored.GetNumber()
		}
	}
}

func newAuditEvent(stored *apiv1.AuditEvent) AuditEvent {
	var details []string
	if fingerprint := stored.GetKeyFingerprint(); len(fingerprint) > 0 {
		details = append(details, formatDigest(fingerprint))
	}
	stored.GetSettings().ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		details = append(details, fmt.Sprintf("%s=%d", field.Name(), value.Uint()))
		return true
	})
	slices.Sort(details)
	event := AuditEvent{
		Number: stored.GetNumber(), Action: strings.ToLower(strings.TrimPrefix(stored.GetAction().String(), "AUDIT_ACTION_")),
		Subject: stored.GetSubject(), Detail: strings.Join(details, " "), Administrator: stored.GetAdministrator(),
	}
	if stored.GetUnixMs() != 0 { // The built-in models can precede the first tick.
		event.Time = time.UnixMilli(stored.GetUnixMs()).UTC()
	}
	return event
}

// NewAuditEventWriter is NewAuditWriter for events, with one line or row for each.
func NewAuditEventWriter(output io.Writer, format string) (func(AuditEvent) error, error) {
	return newRecordWriter(output, format, "number,time,action,subject,detail,administrator", func(event AuditEvent) [][]string {
		return [][]string{{
			strconv.FormatUint(event.Number, 10), formatTime(event.Time), event.Action, escapeCell(event.Subject),
			escapeCell(event.Detail), escapeCell(event.Administrator),
		}}
	})
}
