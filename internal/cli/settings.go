package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// getHome returns the value of --home.
func getHome(command *cobra.Command) string { return command.Flag("home").Value.String() }

func getDefaultHome() string {
	directory, err := os.UserConfigDir()
	if err != nil {
		return ".sketchmix"
	}
	return filepath.Join(directory, "sketchmix")
}

// commandLineAnnotation marks a flag that was set before applySettings.
const commandLineAnnotation = "command_line"

// isOnCommandLine is false for a flag whose value is from the environment or the configuration file.
func isOnCommandLine(command *cobra.Command, name string) bool {
	_, isMarked := command.Flag(name).Annotations[commandLineAnnotation]
	return isMarked
}

// applySettings gives each flag that is not on the command line the value of its environment variable (--log-level
// is SKETCHMIX_LOG_LEVEL), or else its value in the configuration file. It runs before every command, so no
// command may define a PersistentPreRunE of its own.
func applySettings(command *cobra.Command) error {
	flags := command.Flags()
	flags.Visit(func(flag *pflag.Flag) { _ = flags.SetAnnotation(flag.Name, commandLineAnnotation, nil) }) // The flag exists.
	isDecided := listDecidedFlags(flags)
	var err error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "SKETCHMIX_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !isDecided[flag.Name] && flag.Name != "help" && flag.Name != "version" {
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
			}
		}
	})
	if err == nil {
		err = expandPathFlags(flags) // --home and --config locate the configuration file.
	}
	if err == nil {
		err = errors.Join(applyConfigFile(command), expandPathFlags(flags))
	}
	if format := command.Flag("log-format").Value.String(); err == nil && format != "text" && format != "json" {
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return err
}

// listDecidedFlags returns the flags that a source of lower precedence must not set: those that are set, and those that they exclude.
func listDecidedFlags(flags *pflag.FlagSet) map[string]bool {
	isDecided := map[string]bool{}
	flags.Visit(func(flag *pflag.Flag) {
		isDecided[flag.Name] = true
		for name := range strings.FieldsSeq(strings.Join(flag.Annotations["cobra_annotation_mutually_exclusive"], " ")) {
			isDecided[name] = true
		}
	})
	return isDecided
}

// applyConfigFile reads a mapping whose keys are global flags, such as "log-level", or commands, such as "studio run".
// The value of a command is a mapping of its flags, and takes precedence over the global keys.
func applyConfigFile(command *cobra.Command) error {
	path := command.Flag("config").Value.String()
	isDefault := path == ""
	if isDefault {
		path = filepath.Join(getHome(command), "config.yaml")
	}
	encoded, err := os.ReadFile(path)
	if isDefault && errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("configuration file: %w", err)
	}
	settings, err := decodeConfig(encoded)
	if err == nil {
		err = applyConfig(command, settings)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// decodeConfig refuses a second document, which yaml.Unmarshal would ignore.
func decodeConfig(encoded []byte) (settings map[string]yaml.Node, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(encoded))
	var further map[string]yaml.Node
	for err = decoder.Decode(&settings); err == nil && len(further) == 0; {
		err = decoder.Decode(&further)
	}
	switch {
	case len(further) > 0:
		return nil, errors.New(`the file has several documents: remove the line "---" between them`)
	case errors.Is(err, io.EOF):
		return settings, nil
	}
	return nil, err
}

func applyConfig(command *cobra.Command, settings map[string]yaml.Node) error {
	root, values := command.Root(), map[string]yaml.Node{}
	var commandValues map[string]yaml.Node
	for key, node := range settings {
		if root.PersistentFlags().Lookup(key) != nil {
			values[key] = node
			continue
		}
		target, rest, err := root.Find(strings.Fields(key))
		if err != nil || len(rest) > 0 || target == root || target.HasSubCommands() && !hasOwnFlags(target) {
			return fmt.Errorf("line %d: key %q is neither a global flag nor a whole command such as \"studio run\"", node.Line, key)
		}
		if target == command {
			if err := node.Decode(&commandValues); err != nil {
				return fmt.Errorf("key %q must hold a mapping of flags: %w", key, err)
			}
		}
	}
	maps.Copy(values, commandValues)
	isDecided := listDecidedFlags(command.Flags())
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if isDecided[name] {
			continue
		}
		if err := setFlagFromNode(command, name, values[name]); err != nil {
			return fmt.Errorf("line %d: %w", values[name].Line, err)
		}
	}
	return nil
}

// hasOwnFlags distinguishes `studio worker` from a command that only holds subcommands.
func hasOwnFlags(command *cobra.Command) (isFound bool) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) { isFound = isFound || flag.Name != "help" })
	return isFound
}

func setFlagFromNode(command *cobra.Command, name string, node yaml.Node) error {
	flag := command.Flags().Lookup(name)
	if flag == nil {
		return fmt.Errorf("`%s` has no flag --%s", command.CommandPath(), name)
	}
	var value string
	if node.Kind == yaml.SequenceNode {
		var items []string
		if err := node.Decode(&items); err != nil {
			return err
		}
		if placeholder, _ := pflag.UnquoteUsage(flag); placeholder == "command" && len(items) > 1 {
			return fmt.Errorf("--%s is a list of %d items, expected one shell command as a string", name, len(items))
		} else if flag.Value.Type() == "stringArray" && len(items) > 1 { // It does not split a value at commas.
			for _, item := range items {
				if err := command.Flags().Set(name, item); err != nil {
					return err
				}
			}
			return nil
		}
		value = strings.Join(items, ",")
	} else if err := node.Decode(&value); err != nil {
		return err
	}
	return command.Flags().Set(name, value)
}
