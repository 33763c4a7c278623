package apiv1

// DescribeRelease returns the release of the studio's agent, or what its protocol version says of it, or "" if it has never connected.
func (x *Studio) DescribeRelease() string {
	switch release := x.GetAgent().GetReport().GetRelease(); {
	case len(x.GetKeyFingerprint()) == 0, x.GetProtocolVersion() == 0 && release == "":
		return ""
	case x.GetProtocolVersion() > 0 && x.GetProtocolVersion() < MaxProtocolVersion:
		return "88e3997 or earlier"
	case release == "":
		return "after 88e3997"
	default:
		return release
	}
}

// DescribeStandby returns "none", "synchronized" or "behind", or "" for a nil summary.
func (x *AgentSummary) DescribeStandby() string {
	switch {
	case x == nil:
		return ""
	case !x.GetHasStandby():
		return "none"
	case x.GetIsStandbySynchronized():
		return "synchronized"
	}
	return "behind"
}
