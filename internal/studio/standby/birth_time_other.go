//go:build !linux

package standby

import "time"

// readBirthTime returns the zero time, because on other systems a program can set a file's birth time.
func readBirthTime(string) time.Time { return time.Time{} }
