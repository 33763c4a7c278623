package apiv1

import (
	"errors"
	"fmt"
)

// NewRefusal returns a refusal with a formatted message.
func NewRefusal(code RefusalCode, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error makes a refusal an error.
func (x *Refusal) Error() string { return x.GetMessage() }

// FindRefusal returns the refusal in err's chain, or nil.
func FindRefusal(err error) *Refusal {
	refusal, _ := errors.AsType[*Refusal](err)
	return refusal
}

// NewLevelRefusal refuses a request that needs a feature level which the cluster has not reached.
func NewLevelRefusal() *Refusal {
	return NewRefusal(RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED, "the request needs a higher feature level, which starts once every "+
		"coordinator node runs this release; ask the administrator to finish the upgrade")
}

// NewOutdatedAgentRefusal refuses an agent without a decision log once its studio has one.
func NewOutdatedAgentRefusal(studio string) *Refusal {
	return NewRefusal(RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL, "studio %q has upgraded its agent, and this release "+
		"would ignore its owner's later decisions; install the current sketchmix release on this machine", studio)
}

// NewFencedRefusal refuses an agent while another one acts as its studio.
func NewFencedRefusal(studio string) *Refusal {
	return NewRefusal(RefusalCode_REFUSAL_CODE_INSTANCE_FENCED,
		"another agent is acting as studio %q, from a copy or a backup of its home; stop one of the two", studio)
}
