package apiv1

// The coordinator's limits on what a studio commits.
const (
	// MaxSharingLength bounds the list of one style, and MaxSharingBytes the encoded consent of all styles.
	MaxSharingLength = 1000
	MaxSharingBytes  = 128 << 10
	// MaxDigestsBytes bounds the encoded DecisionDigests.
	MaxDigestsBytes = 64 << 10
	// MaxProfileBytes bounds the encoded StudioProfile, which one studio adds to every other studio's catalogue.
	MaxProfileBytes = 64 << 10
)
