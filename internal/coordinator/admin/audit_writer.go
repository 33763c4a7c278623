package admin

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const auditHeader = "mix,id,requester,designer,model,cohort,state,reason,created_at,ended_at," +
	"round,outcome,version,version_hash,delta_studio,delta_digest"

// NewAuditWriter returns a function that writes one record to output. format is "jsonl" for one line per mix, or
// "csv" for one row per delta; a mix or a round without deltas has one row.
func NewAuditWriter(output io.Writer, format string) (func(AuditRecord) error, error) {
	return newRecordWriter(output, format, auditHeader, formatAuditRows)
}

func newRecordWriter[Record any](
	output io.Writer, format, header string, formatRows func(Record) [][]string,
) (func(Record) error, error) {
	switch format {
	case "jsonl":
		return func(record Record) error { return writeJSONLine(output, record) }, nil
	case "csv":
		writer := csv.NewWriter(output)
		// Without a byte order mark, spreadsheets do not read UTF-8.
		_, err := io.WriteString(output, "\ufeff"+header+"\n")
		return func(record Record) error { return writer.WriteAll(formatRows(record)) }, err
	default:
		return nil, fmt.Errorf("format is %q, expected jsonl or csv", format)
	}
}

// unescapedControls matches the control characters that encoding/json writes as they are.
var unescapedControls = regexp.MustCompile(`[\x{7f}-\x{9f}]`)

func writeJSONLine(output io.Writer, record any) error {
	encoded, err := json.Marshal(record)
	if err == nil {
		escapeControl := func(text string) string { return fmt.Sprintf(`\u%04x`, []rune(text)[0]) }
		_, err = fmt.Fprintln(output, unescapedControls.ReplaceAllStringFunc(string(encoded), escapeControl))
	}
	return err
}

func formatAuditRows(record AuditRecord) [][]string {
	var cohort []string
	for _, member := range record.Cohort {
		description := strings.TrimSuffix(member.Studio+"/"+member.Style, "/") + "=" + strconv.FormatFloat(member.Weight, 'f', -1, 64)
		if member.DropReason != "" {
			description += " (dropped)"
		}
		cohort = append(cohort, description)
	}
	var rows [][]string
	appendRow := func(round AuditRound, delta AuditDelta) {
		rows = append(rows, []string{
			strconv.FormatUint(record.Mix, 10), escapeCell(record.ID), escapeCell(record.Requester), escapeCell(record.Designer),
			escapeCell(record.Model), escapeCell(strings.Join(cohort, " ")), record.State, escapeCell(record.Reason),
			formatTime(record.CreatedAt), formatTime(record.EndedAt),
			formatNonzero(round.Round), round.Outcome, formatNonzero(round.Version), round.Hash,
			escapeCell(delta.Studio), delta.Digest,
		})
	}
	for _, round := range record.Rounds {
		for _, delta := range round.Deltas {
			appendRow(round, delta)
		}
		if len(round.Deltas) == 0 {
			appendRow(round, AuditDelta{})
		}
	}
	if len(rows) == 0 {
		appendRow(AuditRound{}, AuditDelta{})
	}
	return rows
}

func formatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.Format(time.RFC3339)
}

func formatNonzero(number uint32) string {
	if number == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(number), 10)
}

// escapeCell prefixes an apostrophe to text that does not begin with a letter, so that a spreadsheet does not read
// it as a formula or a number. It also replaces the characters that a terminal would execute or that reorder a line.
func escapeCell(text string) string {
	text = strings.Map(func(character rune) rune {
		if character != '\t' && character != '\n' && unicode.In(character, unicode.Cc, unicode.Bidi_Control) {
			return unicode.ReplacementChar
		}
		return character
	}, text)
	if first, _ := utf8.DecodeRuneInString(text); text != "" && !unicode.IsLetter(first) {
		return "'" + text
	}
	return text
}
