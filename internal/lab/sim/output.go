package sim

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

// Names in the output directory.
const (
	ReportName  = "report.json"
	HistoryName = "history.jsonl"
	logsName    = "logs"
	// logsMarkerName marks a directory whose logs a simulation may replace.
	logsMarkerName = ".simulation"
)

var (
	reportSignature = regexp.MustCompile(`^\{\s*"format_version": \d+,\s*"setup_s":`)
	// The first record of an agent's own history also names its studio.
	historySignature = regexp.MustCompile(`^\{"kind":"open","format_version":\d+\}\n`)
)

// removeEarlierResults removes the files of an earlier run that could be taken for this one's. It removes nothing if
// another file is in the place of a result.
func (s *Simulation) removeEarlierResults() error {
	paths := []string{filepath.Join(s.config.OutputDirectory, ReportName), filepath.Join(s.config.OutputDirectory, HistoryName)}
	err := errors.Join(outputfile.CheckSignature(paths[0], "a simulation's report", reportSignature),
		outputfile.CheckSignature(paths[1], "a simulation's history", historySignature))
	for mixIndex := range s.config.Scenario.Mixes {
		for _, photo := range s.photos {
			if path := s.getSketchPath(mixIndex, photo); err == nil {
				paths, err = append(paths, path), outputfile.CheckContent(path, "an unedited sketch", isUneditedSketch)
			}
		}
	}
	for _, path := range paths {
		if err == nil {
			if err = os.Remove(path); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	return err
}

func isUneditedSketch(content []byte) bool {
	return drawing.IsSketch(content) && drawing.IsUnedited(content)
}

// createLogDirectory returns logs, or a numbered directory such as logs-2 if that holds files of another program.
func createLogDirectory(outputDirectory string) (string, error) {
	for number := 1; ; number++ {
		directory := outputfile.FormatNumberedPath(filepath.Join(outputDirectory, logsName), number)
		marker := filepath.Join(directory, logsMarkerName)
		if _, err := os.Stat(marker); err == nil {
			return directory, nil
		}
		if err := os.Mkdir(directory, 0o755); err == nil {
			return directory, os.WriteFile(marker, nil, 0o644)
		} else if !errors.Is(err, fs.ErrExist) {
			return "", err
		}
	}
}
