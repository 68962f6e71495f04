package main

import (
	"slices"
	"testing"
)

func TestEndpointsMayHaveSpaces(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	settings, err := (&clientFlags{endpoints: []string{"a:1", " b:2 ", ""}}).loadSettings(t.Context())
	if expected := []string{"a:1", "b:2"}; err != nil || !slices.Equal(settings.endpoints, expected) {
		t.Errorf("the endpoints are %q (%v), expected %q", settings.endpoints, err, expected)
	}
}
