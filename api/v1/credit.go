package apiv1

const (
	// MaxReportedUseCount bounds a ReportUseRequest.
	MaxReportedUseCount = 256
	// PartsPerSketch is the sketch_share_ppm of one unmixed sketch.
	PartsPerSketch = 1_000_000
	dayMs          = 24 * 60 * 60 * 1000
)

// ComputeDay returns the value of DailyUse.day for a time.
func ComputeDay(unixMs int64) uint32 { return uint32(min(max(0, unixMs)/dayMs, 1<<31)) }

// GetSketchCount returns the number of sketches, weighted by the style's share.
func (x *Credit) GetSketchCount() float64 { return float64(x.GetSketchSharePpm()) / PartsPerSketch }
