package apiv1

// StageDuration is the time that a mix spent in one stage: "queue", "rounds", "heads" or "generator".
type StageDuration struct {
	Stage      string `json:"stage"`
	DurationMs int64  `json:"duration_ms"`
}

// ListStageDurations divides the lifetime of an ended mix among the stages that it reached. It needs the field Usage.
func (x *Mix) ListStageDurations() (stages []StageDuration) {
	usage, startMs := x.GetUsage(), x.GetSpec().GetCreatedUnixMs()
	if usage == nil || !x.GetStatus().GetState().IsFinal() {
		return nil
	}
	names := []string{"queue", "rounds", "heads", "generator"}
	endStage := func(index int, endMs int64) {
		endMs = max(endMs, startMs) // A new leader's clock may be behind.
		stages, startMs = append(stages, StageDuration{Stage: names[index], DurationMs: endMs - startMs}), endMs
	}
	lastIndex := 0
	for index, endMs := range []int64{usage.GetStartedUnixMs(), usage.GetRoundsFinishedUnixMs(), usage.GetHeadsFinishedUnixMs()} {
		if endMs != 0 {
			endStage(index, endMs)
			lastIndex = index + 1
		}
	}
	endStage(lastIndex, x.GetStatus().GetEndedUnixMs())
	return stages
}
