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
	factor := int64(1)
	if dayCount, isInDays := strings.CutSuffix(text, "d"); isInDays && strings.Trim(dayCount, "0123456789.") == "" {
		text, factor = dayCount+"h", 24
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < time.Millisecond || int64(duration) > int64(36500*day)/factor {
		return errors.New("expected a duration from 1ms to 36500d with a unit, such as 30s, 12h or 7d")
	}
	*d = dayDuration(int64(duration) * factor)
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
