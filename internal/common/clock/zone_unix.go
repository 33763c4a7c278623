//go:build !windows

package clock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
	_ "time/tzdata" // The container image has no zone files.
)

// LoadLocalZone returns the machine's present time zone. time.Local is the zone at the start of the process.
func LoadLocalZone() (*time.Location, error) {
	name, isSet := os.LookupEnv("TZ")
	if !isSet {
		name = "/etc/localtime"
	}
	zone, err := loadZone(strings.TrimPrefix(name, ":"))
	if !isSet && errors.Is(err, fs.ErrNotExist) {
		return time.UTC, nil
	} else if err != nil {
		return nil, fmt.Errorf("cannot load the time zone %q; set TZ to a name such as Europe/Paris: %w", name, err)
	}
	return zone, nil
}

func loadZone(name string) (*time.Location, error) {
	if !filepath.IsAbs(name) {
		return time.LoadLocation(name)
	}
	contents, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData(name, contents)
}
