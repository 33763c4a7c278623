package apiv1

// AlignWithRecorded copies from recorded the fields in which a repetition of that request may differ. A request has no designer_id if
// it preceded an upgrade.
func (x *MixRequest) AlignWithRecorded(recorded *MixRequest) {
	x.IsRefresh, x.RefreshedMix = recorded.GetIsRefresh(), recorded.GetRefreshedMix()
	x.AllowsPrivateRequester, x.SealedRequestedWeights = recorded.GetAllowsPrivateRequester(), recorded.GetSealedRequestedWeights()
	if recorded.GetDesignerId() == "" {
		x.DesignerId = ""
	}
}
