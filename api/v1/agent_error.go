package apiv1

import "fmt"

// NewAgentError returns an error of the local API with a formatted message.
func NewAgentError(code AgentErrorCode, format string, arguments ...any) error {
	return &AgentError{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error makes an AgentError an error.
func (x *AgentError) Error() string { return x.GetMessage() }
