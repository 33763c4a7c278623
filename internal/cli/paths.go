package cli

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// pathPlaceholderPattern matches the usage line of a command whose arguments include paths.
var pathPlaceholderPattern = regexp.MustCompile(`\b(DIR|FILE|PATH|PHOTO|HISTORY)\b|\.json\b`)

// expandPath replaces a leading ~ or ~USER/ with that home directory. A shell does not do so after "=", in quotes, in
// a variable or in a configuration file. A file name such as ~draft.png is left alone.
func expandPath(path string) (string, error) {
	first, rest, hasSeparator := strings.Cut(filepath.ToSlash(path), "/")
	name, hasTilde := strings.CutPrefix(first, "~")
	if !hasTilde || (name != "" && !hasSeparator) {
		return path, nil
	}
	home, err := os.UserHomeDir()
	if name != "" {
		var named *user.User
		if named, err = user.Lookup(name); err == nil {
			home = named.HomeDir
		}
	}
	if err != nil {
		return "", fmt.Errorf("cannot expand %s in the path %q (write ./%s for a directory of that name): %w", first, path, first, err)
	}
	return filepath.Join(home, rest), nil
}

// expandPathFlags expands each flag whose usage names its value `file` or `directory`.
func expandPathFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(flag); kind != "file" && kind != "directory" {
			return
		}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			paths := list.GetSlice()
			err = errors.Join(err, expandPaths(paths), list.Replace(paths))
		} else {
			paths := []string{flag.Value.String()}
			if err = errors.Join(err, expandPaths(paths)); err == nil {
				err = flag.Value.Set(paths[0])
			}
		}
	})
	return err
}

// expandPathArguments expands arguments in place, if the command takes paths.
func expandPathArguments(command *cobra.Command, arguments []string) error {
	if !pathPlaceholderPattern.MatchString(command.Use) {
		return nil
	}
	return expandPaths(arguments)
}

func expandPaths(paths []string) (err error) {
	for i := 0; i < len(paths) && err == nil; i++ {
		paths[i], err = expandPath(paths[i])
	}
	return err
}
