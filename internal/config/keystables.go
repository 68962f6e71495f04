package config

import (
	"bytes"
	"fmt"
	"regexp"
)

// keysDocument has the tables of a keys file.
type keysDocument struct {
	Keys  []keyRecord  `toml:"key"`
	Roles []roleRecord `toml:"role"`
}

// tableStartPatterns match a header, even a misspelled one, and then a header that is commented out. The fields after the
// latter would otherwise invalidate the table before it.
var tableStartPatterns = []*regexp.Regexp{regexp.MustCompile(`(?m)^[ \t]*\[+[^.\]\n]*(\]|$)`), regexp.MustCompile(`(?m)^[ \t]*#[ \t#]*\[\[`)}

// addTables adds the tables of text that are valid on their own, and returns the errors of the others. If text is not valid as
// a whole, it is split at the first of patterns. It follows precedingLineCount lines of the file at path.
func (d *keysDocument) addTables(path string, text []byte, precedingLineCount int, patterns []*regexp.Regexp) (errs []error) {
	var decoded keysDocument
	var literal map[string]any
	err := decodeText(path, text, precedingLineCount, &decoded, &literal)
	if err == nil {
		if err = checkLetterCase(literal); err == nil {
			d.Keys, d.Roles = append(d.Keys, decoded.Keys...), append(d.Roles, decoded.Roles...)
			return nil
		}
		err = fmt.Errorf("%s: after line %d: %w", path, precedingLineCount, err)
	}
	if len(patterns) > 0 {
		start := 0
		for _, match := range append(patterns[0].FindAllIndex(text, -1), []int{len(text)}) {
			part := text[start:match[0]]
			errs = append(errs, d.addTables(path, part, precedingLineCount, patterns[1:])...)
			start, precedingLineCount = match[0], precedingLineCount+bytes.Count(part, []byte("\n"))
		}
	}
	if len(errs) == 0 {
		return []error{err}
	}
	return errs
}

// findLastTable returns text from its last header on, or all of it if it has none.
func findLastTable(text []byte) string {
	if matches := tableStartPatterns[0].FindAllIndex(text, -1); len(matches) > 0 {
		text = text[matches[len(matches)-1][0]:]
	}
	return string(text)
}
