package object

import (
	"regexp"
	"testing"
)

func TestOnlyLowercaseDigestsHaveAForm(t *testing.T) {
	const valid = "0123456789abcdef00ff10a99a01fedc-1234"
	pattern := regexp.MustCompile(`^[0-9a-f]{32}(-[1-9][0-9]{0,3})?$`)
	for index := range len(valid) {
		for character := range 256 {
			text := valid[:index] + string([]byte{byte(character)}) + valid[index+1:]
			if etag := ParseETag(text); etag.String() != text || (etag.Form != 0) != pattern.MatchString(text) {
				t.Fatalf("%q is parsed as %q with form %d", text, etag, etag.Form)
			}
		}
	}
	for suffix, expected := range map[string]uint16{"": 1, "-": 0, "-32767": 32768, "-32768": 0, "-65537": 0, "-18446744073709551617": 0} {
		if etag := ParseETag(valid[:32] + suffix); etag.Form != expected {
			t.Errorf("the suffix %q gives form %d, expected %d", suffix, etag.Form, expected)
		}
	}
}
