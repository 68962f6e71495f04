package config

import (
	"slices"
	"testing"
)

func TestStringListParsesValues(t *testing.T) {
	for _, test := range []struct{ values, expected []string }{
		{nil, []string{"default"}},
		{[]string{""}, nil},
		{[]string{"a,b", "c"}, []string{"a", "b", "c"}},
		{[]string{"\r\na,\r\n\tb c \r\n\r\nd,e\r"}, []string{"a", "b c", "d", "e"}},
		{[]string{"\"[a,b]\",\n  \"c,d\"\n"}, []string{"[a,b]", "c,d"}},
	} {
		var elements []string
		list := NewStringList(&elements, "default")
		for _, value := range test.values {
			if err := list.Set(value); err != nil {
				t.Error(err)
			}
		}
		if !slices.Equal(elements, test.expected) {
			t.Errorf("%q gave %q, expected %q", test.values, elements, test.expected)
		}
	}
}

func TestStringListRejectsMalformedValues(t *testing.T) {
	for _, value := range []string{"\r\n", "a\n\"b"} {
		var elements []string
		if err := NewStringList(&elements, "default").Set(value); err == nil || !slices.Equal(elements, []string{"default"}) {
			t.Errorf("%q gave %q (%v), expected an error and the default", value, elements, err)
		}
	}
}
