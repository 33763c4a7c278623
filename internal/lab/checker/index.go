package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/history"
)

const maxExcerptBytes = 600

// event is a parsed line.
type event struct {
	history.Record
	location history.Location
}

// historyIndex is a history whose structure has been validated.
type historyIndex struct {
	file        *os.File
	payloads    history.PayloadStore
	recordCount int
	isMerged    bool
	// linesByMix is all that stays in memory of a record until its mix is checked.
	linesByMix map[uint64][]history.Location
	// models holds the first record of each model with distinct contents, by name.
	models map[string][]*event
	// mixLists holds the pages of listed mixes, by studio.
	mixLists map[string][]*event
	// deposits holds the uploads that belong to no mix, and commits the confirmed commits by studio.
	deposits  *mixChecker
	commits   map[string][]*event
	isGranted map[grantKey]bool
	// startTimesNs holds the time at which the first source of each studio began.
	startTimesNs map[string]int64
	// sequences holds the latest sequence number of each source.
	sequences map[string]uint64
	// openTimesNs holds the time at which each source began.
	openTimesNs map[string]int64
	// latestTimesNs holds the latest time of each source. raisedTimesNs holds, by line number, the time that keeps a record in the
	// order of its source although that clock was set back.
	latestTimesNs map[string]int64
	raisedTimesNs map[int]int64
	// formatVersions is by source.
	formatVersions map[string]int
}

func indexHistory(ctx context.Context, file *os.File) (*historyIndex, error) {
	index := &historyIndex{
		file: file, payloads: history.NewPayloadStore(file.Name()),
		linesByMix: map[uint64][]history.Location{}, models: map[string][]*event{}, sequences: map[string]uint64{},
		openTimesNs: map[string]int64{}, formatVersions: map[string]int{},
		latestTimesNs: map[string]int64{}, raisedTimesNs: map[int]int64{},
		mixLists: map[string][]*event{}, startTimesNs: map[string]int64{}, commits: map[string][]*event{},
		isGranted: map[grantKey]bool{},
	}
	index.deposits = &mixChecker{index: index, result: Result{AcceptedBytesByStudio: map[string]int64{}}, uploadsByKey: map[uploadKey]*upload{}}
	var last history.Envelope
	err := history.DecodeLines(ctx, file, func(envelope *history.Envelope, location history.Location) error {
		index.recordCount, last = int(location.Number), *envelope
		return index.addLine(last, location)
	})
	switch {
	case err != nil:
		return nil, err
	case len(index.linesByMix) == 0:
		return nil, fmt.Errorf("the history is empty: none of its %d records is about a mix", index.recordCount)
	case last.Kind != history.KindEnd || index.isMerged && last.Source != "":
		return nil, fmt.Errorf("the history is truncated: its last line, %d, is not its end record; merge the files "+
			"of running or killed studios first", index.recordCount)
	case last.Source == "" && last.RecordCount != index.recordCount-1:
		return nil, fmt.Errorf("the history has %d records before its end record, which expects %d",
			index.recordCount-1, last.RecordCount)
	}
	return index, nil
}

func (x *historyIndex) addLine(envelope history.Envelope, location history.Location) error {
	if envelope.Kind == history.KindOpen && (envelope.FormatVersion < 1 || envelope.FormatVersion > history.FormatVersion) {
		return fmt.Errorf("it has format version %d, and this build reads versions 1 to %d",
			envelope.FormatVersion, history.FormatVersion)
	}
	if envelope.Source == "" && (envelope.Kind == history.KindOpen || envelope.Kind == history.KindEnd) {
		x.isMerged = true
		return nil
	}
	if x.sequences[envelope.Source]++; envelope.Sequence != x.sequences[envelope.Source] {
		return fmt.Errorf("it has sequence number %d of source %q, expected %d: a line is missing or repeated",
			envelope.Sequence, envelope.Source, x.sequences[envelope.Source])
	}
	if latest := x.latestTimesNs[envelope.Source]; envelope.TimeNs < latest {
		x.raisedTimesNs[int(location.Number)] = latest
	} else {
		x.latestTimesNs[envelope.Source] = envelope.TimeNs
	}
	switch envelope.Kind {
	case history.KindOpen:
		x.openTimesNs[envelope.Source], x.formatVersions[envelope.Source] = envelope.TimeNs, envelope.FormatVersion
		if earliest, isKnown := x.startTimesNs[envelope.Studio]; !isKnown || envelope.TimeNs < earliest {
			x.startTimesNs[envelope.Studio] = envelope.TimeNs
		}
	case history.KindEnd:
	case history.KindMixList:
		page, err := x.readEvent(location)
		if err != nil {
			return err
		}
		x.mixLists[page.Studio] = append(x.mixLists[page.Studio], page)
	case history.KindModel:
		model, err := x.readEvent(location)
		if err != nil {
			return err
		}
		name := model.Manifest.GetName()
		if !slices.ContainsFunc(x.models[name], func(other *event) bool { return hashModel(other) == hashModel(model) }) {
			x.models[name] = append(x.models[name], model)
		}
	default:
		if envelope.Mix == 0 {
			return x.addStudioEvent(location)
		}
		x.linesByMix[envelope.Mix] = append(x.linesByMix[envelope.Mix], location)
	}
	return nil
}

func (x *historyIndex) readLine(location history.Location) ([]byte, error) {
	line := make([]byte, location.SizeBytes)
	_, err := x.file.ReadAt(line, location.Offset)
	return line, err
}

func (x *historyIndex) readEvent(location history.Location) (*event, error) {
	parsed := &event{location: location}
	line, err := x.readLine(location)
	if err == nil {
		err = json.Unmarshal(line, &parsed.Record)
	}
	if timeNs, isRaised := x.raisedTimesNs[int(location.Number)]; isRaised {
		parsed.TimeNs, parsed.RequestTimeNs = timeNs, min(parsed.RequestTimeNs, timeNs)
	}
	if err == nil && !hasRequiredFields(&parsed.Record) {
		err = fmt.Errorf("kind %q is unknown or lacks a required field", parsed.Kind)
	}
	return parsed, err
}

func hasRequiredFields(record *history.Record) bool {
	if record.Studio == "" || slices.ContainsFunc(record.Rows, func(row history.Row) bool { return row.Payload == nil }) {
		return false
	}
	switch record.Kind {
	case history.KindModel:
		return record.Manifest != nil && record.Payload != nil && len(record.Rows) == 1
	case history.KindUploadStart:
		return record.Header.GetMix() == record.Mix && record.Payload != nil
	case history.KindUploadSent, history.KindUploadResult:
		return record.Header.GetMix() == record.Mix && record.Digest != nil
	case history.KindStatus:
		return record.Status != nil && record.RequestTimeNs != 0
	case history.KindUnknownMix, history.KindMixList, history.KindDeposit, history.KindCommit:
		return record.RequestTimeNs != 0
	case history.KindVersion:
		return record.Receipt != nil
	case history.KindCheckpoint:
		return record.Receipt != nil && record.Payload != nil
	}
	return record.Kind == history.KindDelivery
}

// quoteEvent returns the start of an event's line.
func (x *historyIndex) quoteEvent(quoted *event) Event {
	location := quoted.location
	location.SizeBytes = min(location.SizeBytes, maxExcerptBytes)
	line, err := x.readLine(location)
	if err != nil {
		line = []byte(err.Error())
	}
	return Event{Line: int(location.Number), Record: string(line)}
}
