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
