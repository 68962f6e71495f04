// Package config reads options from flags, the environment and a TOML file, and loads access keys and TLS files.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// FileFlag is the name of the flag that holds the path of the configuration file.
const FileFlag = "config"

// getVariableName returns the environment variable that sets the flag: RINGCACHE_DATA_DIR for data-dir.
func getVariableName(flagName string) string {
	return "RINGCACHE_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

const commandLineOnlyAnnotation = "command-line-only"

// RestrictToCommandLine makes Apply leave flag alone. It is for a flag whose name means something else to another command.
func RestrictToCommandLine(flag *pflag.Flag) {
	flag.Annotations = map[string][]string{commandLineOnlyAnnotation: nil}
}

// isConfigurable reports whether the environment and the file can set flag, which may be nil.
func isConfigurable(flag *pflag.Flag) bool {
	if flag == nil {
		return false
	}
	_, isRestricted := flag.Annotations[commandLineOnlyAnnotation]
	return !isRestricted
}

// Apply sets each flag of command that the command line left unset: from its environment variable, else from the
// command's table in the configuration file, else from the file's top level.
func Apply(command *cobra.Command) error {
	flags := command.Flags()
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := getVariableName(flag.Name)
		if value := os.Getenv(name); value != "" && isConfigurable(flag) && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("environment variable %s: %w", name, err))
			}
		}
	})
	path := flags.Lookup(FileFlag).Value.String()
	if len(errs) > 0 || path == "" {
		return errors.Join(errs...)
	}
	text, err := ReadTextFile(path)
	if err != nil {
		return err
	}
	var document map[string]any
	if err := decodeText(path, text, 0, &document); err != nil {
		return err
	}
	if err := applyDocument(command, document); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// applyDocument checks every key of document, including the tables of other commands, and sets the flags of command.
func applyDocument(command *cobra.Command, document map[string]any) error {
	commands := command.Root().Commands()
	values := map[string]any{}
	tables := map[string]map[string]any{}
	for key, value := range document {
		if table, isTable := value.(map[string]any); isTable {
			tables[key] = table
		} else {
			values[key] = value
		}
	}
	values, err := normalizeKeys(values, commands)
	if err != nil {
		return err
	}
	// A command can have several tables, whose names differ in letter case.
	isSet := map[[2]string]bool{}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		index := slices.IndexFunc(commands, func(c *cobra.Command) bool { return strings.EqualFold(c.Name(), name) })
		if index < 0 {
			return fmt.Errorf("unknown table [%s]: expected the name of a subcommand", name)
		}
		table, err := normalizeKeys(tables[name], commands[index:index+1])
		if err != nil {
			return fmt.Errorf("table [%s]: %w", name, err)
		}
		for _, flagName := range slices.Sorted(maps.Keys(table)) {
			setting := [2]string{commands[index].Name(), flagName}
			if isSet[setting] {
				return fmt.Errorf("table [%s] sets %s a second time", name, flagName)
			}
			isSet[setting] = true
		}
		if slices.Contains(listWithSubcommands(commands[index]), command) {
			maps.Copy(values, table)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if flag := command.Flags().Lookup(name); isConfigurable(flag) && !flag.Changed {
			if err := setFlag(command.Flags(), flag, values[name]); err != nil {
				return fmt.Errorf("key %q: %w", name, err)
			}
		}
	}
	return nil
}

func listWithSubcommands(commands ...*cobra.Command) (all []*cobra.Command) {
	for _, command := range commands {
		all = append(append(all, command), listWithSubcommands(command.Commands()...)...)
	}
	return all
}

// normalizeKeys renames the keys to flag names, and rejects a key that is a flag of none of commands and their subcommands.
func normalizeKeys(values map[string]any, commands []*cobra.Command) (map[string]any, error) {
	normalized := make(map[string]any, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		name := strings.ToLower(strings.ReplaceAll(key, "_", "-"))
		if name == FileFlag || !slices.ContainsFunc(listWithSubcommands(commands...), func(c *cobra.Command) bool { return isConfigurable(c.Flag(name)) }) {
			return nil, fmt.Errorf("unknown key %q: expected the name of a flag", key)
		}
		if _, isDuplicate := normalized[name]; isDuplicate {
			return nil, fmt.Errorf("key %q sets %s a second time", key, name)
		}
		normalized[name] = values[key]
	}
	return normalized, nil
}

func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, value any) error {
	elements, isArray := value.([]any)
	if !isArray {
		elements = []any{value}
	} else if _, isRepeatable := flag.Value.(pflag.SliceValue); !isRepeatable {
		return fmt.Errorf("got the array %v, expected one value", value)
	}
	for _, element := range elements {
		switch element.(type) {
		case string, int64, float64, bool:
			if err := flags.Set(flag.Name, fmt.Sprint(element)); err != nil {
				return err
			}
		default:
			return fmt.Errorf("got %v, expected a string, a number or a boolean", element)
		}
	}
	return nil
}

// ReadTextFile returns the file's text as UTF-8 without a byte order mark. It accepts UTF-16 that has one.
func ReadTextFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// decodeText decodes TOML into each target, and rejects unknown fields. text follows precedingLineCount lines of the file at path.
// Its errors never quote a line, which may hold a secret.
func decodeText(path string, text []byte, precedingLineCount int, targets ...any) (err error) {
	for index := 0; err == nil && index < len(targets); index++ {
		err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(targets[index])
	}
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := strict.Errors[0].Position()
		return fmt.Errorf("%s: line %d: unknown key %q", path, precedingLineCount+line, strings.Join(strict.Errors[0].Key(), "."))
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		return fmt.Errorf("%s: line %d, column %d: %s", path, precedingLineCount+line, column, syntax.Error())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
