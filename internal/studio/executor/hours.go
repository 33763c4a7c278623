package executor

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// ActiveHours is a daily interval of local time, which may span midnight. Its zero value is the whole day.
type ActiveHours struct{ startMinute, endMinute int }

// ParseActiveHours reads a text such as "19:00-07:00". An empty text is the whole day, and any other needs a valid time zone.
func ParseActiveHours(text string) (ActiveHours, error) {
	if text == "" {
		return ActiveHours{}, nil
	}
	startText, endText, _ := strings.Cut(strings.NewReplacer(" ", "", "–", "-", "24:00", "0:00").Replace(text), "-")
	start, startErr := time.Parse("15:04", startText)
	end, endErr := time.Parse("15:04", endText)
	if errors.Join(startErr, endErr) != nil {
		return ActiveHours{}, fmt.Errorf("--active-hours is %.40q, expected two local times such as 19:00-07:00", text)
	}
	_, err := clock.LoadLocalZone()
	return ActiveHours{getMinuteOfDay(start), getMinuteOfDay(end)}, err
}

// Contains reports whether now is in the interval, in the machine's present time zone.
func (h ActiveHours) Contains(now time.Time) bool {
	if h.startMinute == h.endMinute {
		return true
	}
	if zone, err := clock.LoadLocalZone(); err == nil { // ParseActiveHours reports the error.
		now = now.In(zone)
	}
	minute := getMinuteOfDay(now)
	if h.startMinute < h.endMinute {
		return minute >= h.startMinute && minute < h.endMinute
	}
	return minute >= h.startMinute || minute < h.endMinute
}

func getMinuteOfDay(instant time.Time) int { return 60*instant.Hour() + instant.Minute() }
