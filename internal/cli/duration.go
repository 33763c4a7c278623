package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

const day = 24 * time.Hour

// dayDuration is a flag for a positive duration. It also accepts a number of days, such as 7d.
type dayDuration time.Duration

func (d *dayDuration) Set(text string) error {
	unit := time.Duration(1)
	if dayCount, isInDays := strings.CutSuffix(text, "d"); isInDays && strings.Trim(dayCount, "0123456789.") == "" {
		text, unit = dayCount+"h", day/time.Hour
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < time.Millisecond || duration > 36500*day/unit {
		return errors.New("expected a duration from 1ms to 36500d with a unit, such as 30s, 12h or 7d")
	}
	*d = dayDuration(duration * unit)
	return nil
}

func (d dayDuration) String() string {
	switch duration := time.Duration(d); {
	case duration == 0:
		return "0"
	case duration%day == 0:
		return fmt.Sprintf("%dd", duration/day)
	default:
		return duration.String()
	}
}

func (dayDuration) Type() string { return "duration" }
