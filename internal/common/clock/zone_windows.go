package clock

import (
	"time"

	"golang.org/x/sys/windows"
)

// LoadLocalZone returns the machine's present offset from UTC. time.Local is the zone at the start of the process.
func LoadLocalZone() (*time.Location, error) {
	const daylightZoneID = 2
	var zone windows.Timezoneinformation
	zoneID, err := windows.GetTimeZoneInformation(&zone)
	if err != nil {
		return nil, err
	}
	biasMinutes := zone.Bias + zone.StandardBias
	if zoneID == daylightZoneID {
		biasMinutes = zone.Bias + zone.DaylightBias
	}
	return time.FixedZone("Local", -60*int(biasMinutes)), nil
}
