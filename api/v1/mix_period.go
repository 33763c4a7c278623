package apiv1

// OverlapsPeriod reports whether the request selects any creation time in [minUnixMs, maxUnixMs].
func (x *ListMixesRequest) OverlapsPeriod(minUnixMs, maxUnixMs int64) bool {
	return (x.StartUnixMs == nil || maxUnixMs >= *x.StartUnixMs) && (x.EndUnixMs == nil || minUnixMs < *x.EndUnixMs)
}
