package config

import (
	"encoding/csv"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// stringList replaces pflag's StringSlice, which drops every line of a value but the first.
type stringList struct {
	elements *[]string
	isSet    bool
}

var _ pflag.SliceValue = (*stringList)(nil)

// NewStringList sets *elements to defaults, and returns the value of a repeatable flag that replaces them. Commas and line
// breaks separate the elements, which can be quoted as in CSV. White space around an element, and an empty one, are dropped.
func NewStringList(elements *[]string, defaults ...string) pflag.Value {
	*elements = defaults
	return &stringList{elements: elements}
}

func (l *stringList) Set(text string) error {
	reader := csv.NewReader(strings.NewReader(text))
	reader.FieldsPerRecord, reader.TrimLeadingSpace = -1, true
	lines, err := reader.ReadAll()
	if err != nil {
		return err
	}
	if len(lines) == 0 && text != "" {
		return errors.New("the value has only line breaks, expected a list")
	}
	if !l.isSet {
		*l.elements, l.isSet = nil, true
	}
	for _, field := range slices.Concat(lines...) {
		if element := strings.TrimSpace(field); element != "" {
			*l.elements = append(*l.elements, element)
		}
	}
	return nil
}

func (l *stringList) Type() string { return "strings" }

func (l *stringList) String() string { return strings.Join(*l.elements, ",") }

func (l *stringList) GetSlice() []string { return *l.elements }

func (l *stringList) Append(element string) error { return l.Replace(append(*l.elements, element)) }

func (l *stringList) Replace(elements []string) error {
	*l.elements = elements
	return nil
}
