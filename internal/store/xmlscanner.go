package store

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
	"unsafe"
)

// maxElementDepth bounds the recursion into unknown elements.
const maxElementDepth = 16

// xmlScanner reads the subset of XML that S3 stores send: elements that hold either elements or text, with entity and
// character references. Anything else is an error. After the first error, every method returns a zero value.
type xmlScanner struct {
	rest    string
	scratch []byte
	err     error
}

// asString returns a string that aliases data.
func asString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (s *xmlScanner) failf(format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf(format, arguments...)
	}
	s.rest = ""
}

func (s *xmlScanner) failSyntax(expected string) {
	s.failf("XML has %q, expected %s", s.rest[:min(len(s.rest), 40)], expected)
}

func (s *xmlScanner) consume(text string) bool {
	if !strings.HasPrefix(s.rest, text) {
		return false
	}
	s.rest = s.rest[len(text):]
	return true
}

func (s *xmlScanner) skipSpace() {
	for s.rest != "" && s.rest[0] <= ' ' && strings.IndexByte(" \t\r\n", s.rest[0]) >= 0 {
		s.rest = s.rest[1:]
	}
}

// skipDeclaration skips the optional <?xml ...?>.
func (s *xmlScanner) skipDeclaration() {
	s.skipSpace()
	if s.consume("<?xml ") {
		_, s.rest, _ = strings.Cut(s.rest, "?>")
	}
}

// element is a start tag.
type element struct {
	name    string
	isEmpty bool // <name/>
}

// readChild returns the start tag of parent's next child, or consumes parent's end tag and returns false.
func (s *xmlScanner) readChild(parent element) (child element, ok bool) {
	if parent.isEmpty {
		return child, false
	}
	s.skipSpace()
	if len(s.rest) < 3 || s.rest[0] != '<' {
		s.failSyntax("a tag")
		return child, false
	}
	if s.rest[1] == '/' {
		s.readEndTag(parent.name)
		return child, false
	}
	end := 1
	for end < len(s.rest) && (s.rest[end]|0x20-'a' < 26 || (end > 1 && s.rest[end]-'0' < 10)) {
		end++
	}
	child.name, s.rest = s.rest[1:end], s.rest[end:]
	if child.name != "" && s.consume(">") {
		return child, true
	}
	attributes, rest, isClosed := cutAttributes(s.rest)
	attributes, child.isEmpty = strings.CutSuffix(attributes, "/")
	if child.name == "" || !isClosed || (attributes != "" && attributes[0] > ' ') {
		s.failSyntax("the end of a start tag")
		return child, false
	}
	s.rest = rest
	return child, true
}

// cutAttributes cuts text around the first ">" outside quotes. No "<" may precede it.
func cutAttributes(text string) (attributes, rest string, isClosed bool) {
	var quote byte
	for index := 0; index < len(text) && text[index] != '<'; index++ {
		switch c := text[index]; {
		case quote == 0 && c == '>':
			return text[:index], text[index+1:], true
		case quote == 0 && (c == '"' || c == '\''):
			quote = c
		case quote == c:
			quote = 0
		}
	}
	return "", "", false
}

func (s *xmlScanner) readEndTag(name string) {
	end := len(name) + 2
	if len(s.rest) <= end || s.rest[1] != '/' || s.rest[end] != '>' || s.rest[2:end] != name {
		s.failSyntax("</" + name + ">")
		return
	}
	s.rest = s.rest[end+1:]
}

// readRawText returns the text of an element without resolving references, and consumes its end tag.
func (s *xmlScanner) readRawText(current element) string {
	if current.isEmpty {
		return ""
	}
	end := max(strings.IndexByte(s.rest, '<'), 0)
	text := s.rest[:end]
	s.rest = s.rest[end:]
	s.readEndTag(current.name)
	if s.err != nil {
		return ""
	}
	return text
}

// readText is readRawText with references resolved. The result is valid until the next call.
func (s *xmlScanner) readText(current element) string {
	return s.resolveReferences(s.readRawText(current))
}

var entities = map[string]rune{"quot": '"', "amp": '&', "lt": '<', "gt": '>', "apos": '\''}

func (s *xmlScanner) resolveReferences(text string) string {
	if strings.IndexByte(text, '&') < 0 {
		return text
	}
	s.scratch = s.scratch[:0]
	for {
		literal, rest, hasReference := strings.Cut(text, "&")
		s.scratch = append(s.scratch, literal...)
		if !hasReference {
			return asString(s.scratch)
		}
		name, rest, isTerminated := strings.Cut(rest, ";")
		character, isKnown := entities[name]
		if number, isNumeric := strings.CutPrefix(name, "#"); isNumeric {
			base := 10
			if digits, isHexadecimal := strings.CutPrefix(number, "x"); isHexadecimal {
				number, base = digits, 16
			}
			value, err := strconv.ParseUint(number, base, 21)
			character, isKnown = rune(value), err == nil && utf8.ValidRune(rune(value))
		}
		if !isTerminated || !isKnown {
			s.failf("XML has the invalid reference %q", name[:min(len(name), 20)])
			return ""
		}
		s.scratch, text = utf8.AppendRune(s.scratch, character), rest
	}
}

// skipElement consumes an element whose start tag has been read.
func (s *xmlScanner) skipElement(current element, depth int) {
	if next := strings.IndexByte(s.rest, '<'); next < 0 || strings.HasPrefix(s.rest[next:], "</") {
		s.readRawText(current)
		return
	}
	if depth == maxElementDepth {
		s.failf("XML has more than %d levels", maxElementDepth)
	}
	for child, ok := s.readChild(current); ok; child, ok = s.readChild(current) {
		s.skipElement(child, depth+1)
	}
}
