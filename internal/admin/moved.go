package admin

import "github.com/sketchmix/sketchmix/internal/enrollment"

// JoinRequest has moved to package enrollment.
type JoinRequest = enrollment.JoinRequest

// These functions have moved to package enrollment.
var (
	Join            = enrollment.Join
	DescribeSharing = enrollment.DescribeSharing
)
