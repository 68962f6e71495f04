package bench

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
)

func findPattern(name string) *Scenario {
	return patternScenarios[slices.IndexFunc(patternScenarios, func(s *Scenario) bool { return s.Name == name })]
}

// The bare store is the system without a cache, so it is the oracle for that cost.
func TestPatternsOnTheBareStoreCostWhatIsReportedForNoCache(t *testing.T) {
	t.Parallel()
	for _, scenario := range patternScenarios {
		if scenario.NeedsCluster {
			continue
		}
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			_, environment := startStore(t)
			options := getSmallOptions(scenario)
			options.WriteRate, options.Duration, options.Rate = 0, 200*time.Millisecond, 500
			reports, err := runAndCollect(t, scenario, environment, options)
			if err != nil || len(reports) == 0 {
				t.Fatalf("error is %v, with %d reports", err, len(reports))
			}
			for _, report := range reports {
				costs := report.Costs
				if costs.Floor.Requests == 0 || costs.Floor.Requests > costs.Measured.Requests || report.Summary.Errors > 0 ||
					costs.NoCache.Requests != costs.Measured.Requests || float32(costs.NoCache.Dollars/costs.Measured.Dollars) != 1 {
					t.Errorf("expected no error, the measured cost for no cache, and a floor between 0 and that:\n%s", report.FormatTable())
				}
			}
		})
	}
}

func TestWalkListsEveryDirectoryOnce(t *testing.T) {
	t.Parallel()
	_, environment := startStore(t)
	environment.StalenessBound = time.Hour
	options := getSmallOptions(findPattern("walk"))
	options.Files, options.FanOut = 1250, 5
	reports, err := runAndCollect(t, findPattern("walk"), environment, options)
	if err != nil {
		t.Fatal(err)
	}
	const directoryCount = 1 + 5 + 25 + 125
	listings := reports[0].GetCounts(meter.List)
	if listings.Count != directoryCount || listings.Entries != options.Files+directoryCount-1 || reports[0].Costs.FloorLists != 2 {
		t.Errorf("expected %d listings with every entry, and a floor of 2 LISTs:\n%s", directoryCount, reports[0].FormatTable())
	}
}

func TestPatternsDetectAnOmittedEntry(t *testing.T) {
	t.Parallel()
	secondFile := regexp.MustCompile(`<Contents><Key>[^<]*1</Key>.*?</Contents>`)
	for name, omitted := range map[string]*regexp.Regexp{
		"walk": regexp.MustCompile(`<CommonPrefixes><Prefix>[^<]*9/</Prefix></CommonPrefixes>`),
		"peak": secondFile, "peak-hot-path": secondFile, "peak-hot-listing": secondFile,
		"directories": secondFile, "cold-listings": secondFile, "probes": secondFile, "first-keys": secondFile,
		"replace": secondFile, "sliding-window": secondFile, "globs": secondFile, "log-tail": secondFile,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, environment := startStore(t)
			startProxy(t, &environment, func(_ *http.Response, body []byte) []byte { return omitted.ReplaceAll(body, nil) })
			options := getSmallOptions(findPattern(name))
			options.WriteRate, options.Duration, options.Rate = 0, 200*time.Millisecond, 500
			if _, err := runAndCollect(t, findPattern(name), environment, options); !errors.Is(err, target.ErrWrongAnswer) {
				t.Errorf("error is %v, expected a wrong answer", err)
			}
		})
	}
}

func TestUnknownOrRepeatedPhaseIsRefused(t *testing.T) {
	_, environment := startStore(t)
	for _, phases := range [][]string{{"forward-0"}, {"forward-1", "forward-1"}} {
		options := getSmallOptions(findPattern("scan"))
		options.Phases = phases
		if _, err := runAndCollect(t, findPattern("scan"), environment, options); err == nil || !strings.Contains(err.Error(), "reverse-20") {
			t.Errorf("error for %v is %v, expected it to list the phases", phases, err)
		}
	}
}
