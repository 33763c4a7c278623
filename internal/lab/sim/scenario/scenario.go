// Package scenario reads, validates, generates and writes the input of a simulation.
package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
)

// Scenario describes a consortium, its mix requests and the faults that it suffers.
type Scenario struct {
	Name string `json:"name"`
	// Seed determines the drawn data.
	Seed             int64    `json:"seed"`
	CoordinatorNodes int      `json:"coordinator_nodes"`
	Studios          []Studio `json:"studios"`
	Mixes            []Mix    `json:"mixes"`
	Faults           []Fault  `json:"faults"`
	// StyleCount, if above 1, gives each studio that many styles, its default one included, and spreads the mixes over them.
	StyleCount int `json:"styles_per_studio"`
	// IgnoredFields names the unknown fields of the file's studios, mixes and faults, such as "faults[].duration".
	IgnoredFields []string `json:"-"`
}

// Studio describes one studio's data, compute and link. A rate of 0 is unlimited.
type Studio struct {
	ID           string `json:"id"`
	Pairs        int    `json:"pairs"`
	Workstations int    `json:"workstations"`
	ComputeSlots int    `json:"compute_slots"`
	// ComputeSlowdown is the time that a task holds its slot, as a multiple of its CPU time.
	ComputeSlowdown float64 `json:"compute_slowdown"`
	UplinkKbps      float64 `json:"uplink_kbps"`
	DownlinkKbps    float64 `json:"downlink_kbps"`
	RoundTripMs     float64 `json:"rtt_ms"`
}

// Mix is one request.
type Mix struct {
	AtSeconds float64 `json:"at_s"`
	Requester string  `json:"requester"`
	// Weights holds the cohort, including the requester. A key is STUDIO or STUDIO/STYLE.
	Weights map[string]float64 `json:"weights"`
}

// Action is what a fault does to its target.
type Action string

// The fault actions. ActionStall stops a studio's training while its agent keeps sending heartbeats.
const (
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionThrottle  Action = "throttle"
	ActionWipe      Action = "wipe"
	ActionRollback  Action = "rollback"
	ActionStall     Action = "stall"
)

// StopsProcess reports whether the target does not run during the fault.
func (a Action) StopsProcess() bool {
	return a == ActionKill || a == ActionPause || a == ActionWipe || a == ActionRollback
}

// Fault targets other than a studio ID. NodePrefix followed by N names the node with index N modulo the node count,
// so that numbers from 0 and numbers from 1 both address every node.
const (
	NodePrefix     = "coordinator:"
	TargetLeader   = NodePrefix + "leader"
	TargetFollower = NodePrefix + "follower"
	TargetAllNodes = NodePrefix + "all"
)

// Directions of a one-way partition, as seen from the target.
const (
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
)

// Fault is one scheduled failure.
type Fault struct {
	AtSeconds float64 `json:"at_s"`
	Action    Action  `json:"action"`
	Target    string  `json:"target"`
	// DurationSeconds is nil for a permanent fault.
	DurationSeconds *float64 `json:"duration_s,omitempty"`
	// UplinkKbps is the rate of ActionThrottle.
	UplinkKbps float64 `json:"uplink_kbps,omitempty"`
	// Direction limits ActionPartition to one direction. Empty is both.
	Direction string `json:"direction,omitempty"`
	// AfterRounds delays the fault until this many rounds have committed over all mixes, so that it occurs in the
	// middle of the work on a host of any speed.
	AfterRounds int `json:"after_rounds,omitempty"`
}

// ParseNodeIndex returns N if the target is coordinator:N.
func (f Fault) ParseNodeIndex() (nodeIndex int, isNodeIndex bool) {
	suffix, hasPrefix := strings.CutPrefix(f.Target, NodePrefix)
	nodeIndex, err := strconv.Atoi(suffix)
	return nodeIndex, hasPrefix && err == nil
}

// FindStudio returns the index of the studio with the given ID, or -1.
func (s *Scenario) FindStudio(id string) int {
	return slices.IndexFunc(s.Studios, func(studio Studio) bool { return studio.ID == id })
}

// ReadFile reads and validates a scenario. It ignores unknown fields. If the field
// "extends" names another scenario file, relative to this one, that file supplies the fields that this one lacks.
func ReadFile(path string) (*Scenario, error) {
	fields, err := readFields(path)
	if err != nil {
		return nil, err
	}
	var baseName string
	if json.Unmarshal(fields["extends"], &baseName) == nil && baseName != "" {
		baseFields, err := readFields(filepath.Join(filepath.Dir(path), baseName))
		if err != nil {
			return nil, err
		}
		if baseFields["extends"] != nil {
			return nil, fmt.Errorf("scenario %s: extends is %q, expected a scenario that extends no other", path, baseName)
		}
		maps.Copy(baseFields, fields)
		fields = baseFields
	}
	content, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	scenario, err := parseScenario(content)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	scenario.IgnoredFields = slices.Concat(listUnknownFields[Studio](fields, "studios"), listUnknownFields[Mix](fields, "mixes"),
		listUnknownFields[Fault](fields, "faults"))
	return scenario, nil
}

// listUnknownFields returns the keys that Item lacks among the objects of the array fields[arrayName].
func listUnknownFields[Item any](fields map[string]json.RawMessage, arrayName string) []string {
	var items []map[string]json.RawMessage
	_ = json.Unmarshal(fields[arrayName], &items) // An absent array has no items, and parseScenario refuses another type.
	isKnown, unknown := map[string]bool{}, map[string]bool{}
	for field := range reflect.TypeFor[Item]().Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		isKnown[key] = true
	}
	for _, item := range items {
		for key := range item {
			if !isKnown[strings.ToLower(key)] {
				unknown[arrayName+"[]."+key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(unknown))
}

func readFields(path string) (map[string]json.RawMessage, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the scenario: %w", err)
	}
	var fields map[string]json.RawMessage
	if err := jsonfile.Decode(content, &fields, false); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	if fields == nil {
		return nil, fmt.Errorf("scenario %s is null, expected an object", path)
	}
	return fields, nil
}

func parseScenario(content []byte) (*Scenario, error) {
	scenario := &Scenario{CoordinatorNodes: 3}
	file := struct {
		// SlowdownFactor multiplies every studio's ComputeSlowdown.
		SlowdownFactor float64 `json:"compute_slowdown_factor"`
		// LinkKbps, unless it is 0, replaces both rates of every studio.
		LinkKbps float64 `json:"link_kbps"`
	}{SlowdownFactor: 1}
	if err := cmp.Or(jsonfile.Decode(content, scenario, false), jsonfile.Decode(content, &file, false)); err != nil {
		return nil, err
	}
	if file.SlowdownFactor < 1 {
		return nil, fmt.Errorf("compute_slowdown_factor is %v, expected at least 1", file.SlowdownFactor)
	}
	for i := range scenario.Studios {
		studio := &scenario.Studios[i]
		if studio.ComputeSlots == 0 {
			studio.ComputeSlots = 1
		}
		if studio.ComputeSlowdown == 0 {
			studio.ComputeSlowdown = 1
		}
		studio.ComputeSlowdown *= file.SlowdownFactor
		studio.UplinkKbps, studio.DownlinkKbps = cmp.Or(file.LinkKbps, studio.UplinkKbps), cmp.Or(file.LinkKbps, studio.DownlinkKbps)
	}
	scenario.assignStyles()
	return scenario, scenario.Validate()
}

// WriteJSON writes the scenario with one studio, mix or fault per line.
func (s *Scenario) WriteJSON(writer io.Writer) error {
	name, nameErr := json.Marshal(s.Name)
	studios, studiosErr := formatList(s.Studios)
	mixes, mixesErr := formatList(s.Mixes)
	faults, faultsErr := formatList(s.Faults)
	if err := errors.Join(nameErr, studiosErr, mixesErr, faultsErr); err != nil {
		return err
	}
	_, err := fmt.Fprintf(writer,
		"{\n \"name\": %s,\n \"seed\": %d,\n \"coordinator_nodes\": %d,\n \"studios\": %s,\n \"mixes\": %s,\n \"faults\": %s\n}\n",
		name, s.Seed, s.CoordinatorNodes, studios, mixes, faults)
	return err
}

func formatList[Item any](items []Item) (string, error) {
	if len(items) == 0 {
		return "[]", nil
	}
	lines := make([]string, len(items))
	for i, item := range items {
		line, err := json.Marshal(item)
		if err != nil {
			return "", err
		}
		lines[i] = "  " + string(line)
	}
	return "[\n" + strings.Join(lines, ",\n") + "\n ]", nil
}
