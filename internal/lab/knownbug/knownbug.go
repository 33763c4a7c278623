// Package knownbug marks the test of an open bug as an expected failure. docs/known-issues.md names each ID, or docs/limits.md
// if no design can remove the failure.
package knownbug

import "testing"

// ExpectFailure takes the result of checking the correct behavior for the open bug id. It passes if violation describes
// the bug, and fails t if violation is nil, so that a fix must turn the check into a regression test. A test reports
// errors of its setup through t as usual, so a broken setup never counts as the bug.
func ExpectFailure(t testing.TB, id string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known bug %s did not occur: assert the correct behavior, and remove the bug from docs/known-issues.md", id)
		return
	}
	t.Logf("expected failure, known bug %s: %v", id, violation)
}
