package main

import (
	"os"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

func TestVersionIsThatOfThePythonPackageAndTheChart(t *testing.T) {
	content, err := os.ReadFile("../../python/pyproject.toml")
	requireNoError(t, err)
	var settings struct{ Project struct{ Version string } }
	requireNoError(t, toml.Unmarshal(content, &settings))
	var output strings.Builder
	command := newRootCommand()
	command.SetArgs([]string{"version"})
	command.SetOut(&output)
	requireNoError(t, command.ExecuteContext(t.Context()))
	requireContains(t, output.String(), "ringcache "+settings.Project.Version+" (")
	chart, err := os.ReadFile("../../deploy/helm/Chart.yaml")
	requireNoError(t, err)
	requireContains(t, string(chart), "appVersion: "+releaseVersion+"\n")
}
