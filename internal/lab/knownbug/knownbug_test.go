package knownbug

import (
	"errors"
	"testing"
)

// failureRecorder records a failure instead of failing the enclosing test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("wrong answer")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example/01", violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("violation %v: hasFailed = %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}
