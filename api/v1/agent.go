package apiv1

// MaxRelativeWeight bounds StudioWeight.weight, so that a sum of weights is finite.
const MaxRelativeWeight = 1e12

// NewInvalidRequest returns a refusal with REFUSAL_CODE_INVALID_REQUEST and a formatted message.
func NewInvalidRequest(format string, arguments ...any) error {
	return NewRefusal(RefusalCode_REFUSAL_CODE_INVALID_REQUEST, format, arguments...)
}

// The values of TaskStatistics.kind.
const (
	TaskPretrain       = "pretrain"
	TaskAveragedRound  = "averaged_round"
	TaskPerMemberRound = "per_member_round"
	TaskPartner        = "partner"
	TaskGenerator      = "generator"
)
