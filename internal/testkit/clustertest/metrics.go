package clustertest

import (
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// GetMetric returns the value of a worker's gauge or counter, summed over the series whose first label has one of labelValues, or over all.
func GetMetric(t testing.TB, worker *localcluster.Worker, name string, labelValues ...string) (sum float64) {
	t.Helper()
	response, err := http.Get(worker.AdminEndpoint + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || families[name] == nil {
		t.Fatalf("%s has no metric %s: %v", worker.Name, name, err)
	}
	for _, metric := range families[name].Metric {
		if len(labelValues) == 0 || slices.Contains(labelValues, metric.Label[0].GetValue()) {
			sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
	}
	return sum
}
