package pairfiles

import (
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// matchOriginalFiles is matchFiles, except that a sketch that sketchmix drew displaces no file from its pair. It opens only
// the files that share their base name with another file that has a problem.
func matchOriginalFiles(directory string, files fileGroup) ([]filePair, []Problem) {
	pairs, problems := matchFiles(files)
	if len(problems) == 0 {
		return pairs, nil
	}
	hasProblem, isGenerated := map[string]bool{}, map[string]bool{}
	for _, problem := range problems {
		hasProblem[problem.Path] = true
	}
	for _, group := range groupFiles(files, func(file imageFile) string { return path.Base(getKey(file)) }) {
		for _, candidates := range group {
			if len(candidates) < 2 || !slices.ContainsFunc(candidates, func(file imageFile) bool { return hasProblem[file.path] }) {
				continue
			}
			for _, file := range candidates {
				isGenerated[file.path] = isGeneratedFile(directory, file)
			}
		}
	}
	var generatedProblems []Problem
	for side := range files {
		files[side] = slices.DeleteFunc(slices.Clone(files[side]), func(file imageFile) bool {
			if isGenerated[file.path] {
				generatedProblems = append(generatedProblems, newProblem(file.path, importing.ErrGeneratedSketch))
			}
			return isGenerated[file.path]
		})
	}
	if len(generatedProblems) > 0 {
		pairs, problems = matchFiles(files)
	}
	return pairs, append(problems, generatedProblems...)
}

// isGeneratedFile returns false for a file that cannot be read.
func isGeneratedFile(directory string, file imageFile) bool {
	if path.Ext(file.path) != ".png" {
		return false
	}
	content, err := os.Open(filepath.Join(directory, file.path))
	if err != nil {
		return false
	}
	defer func() { _ = content.Close() }()
	return decoding.HasGeneratedHeader(io.NewSectionReader(content, 0, file.status.sizeBytes))
}
