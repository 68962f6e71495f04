package object

import "testing"

func TestOnlyANamedVersionIsContradictedByAbsence(t *testing.T) {
	for ifMatch, expected := range map[string]bool{"": false, "*": false, `"etag"`: true} {
		if (ReadConditions{IfMatch: ifMatch}).IsContradictedBy(ErrNotFound) != expected {
			t.Errorf("IsContradictedBy(ErrNotFound) with If-Match %q is %t, expected %t", ifMatch, !expected, expected)
		}
	}
}
