package emulator

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
)

// maxFaultID keeps a random ID exact in a JSON parser that uses floating point.
const maxFaultID = 1 << 53

// newControlHandler passes each control request to every shard, and combines their answers.
func (f *Frontend) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(controlPath, newBroadcastHandler(f, func(results []json.RawMessage) json.RawMessage { return results[0] }))
	mux.Handle("GET "+controlPath+"stats", newBroadcastHandler(f, sumStats))
	mux.Handle("GET "+controlPath+"faults", newBroadcastHandler(f, func(lists [][]FaultStatus) []FaultStatus {
		return sumFaults(slices.Concat(lists...))
	}))
	for _, method := range []string{"GET ", "DELETE "} {
		mux.Handle(method+controlPath+"faults/{id}", newBroadcastHandler(f, func(faults []FaultStatus) FaultStatus {
			return sumFaults(faults)[0]
		}))
	}
	mux.HandleFunc("POST "+controlPath+"faults", func(response http.ResponseWriter, request *http.Request) {
		request.URL.RawQuery = fmt.Sprint("id=", 1+rand.Int64N(maxFaultID))
		newBroadcastHandler(f, func(ids []int64) int64 { return ids[0] }).ServeHTTP(response, request)
	})
	return mux
}

func newBroadcastHandler[Result any](f *Frontend, combine func([]Result) Result) controlFunc {
	return func(request *http.Request) (any, error) {
		var input any
		if request.Method == http.MethodPut || request.Method == http.MethodPost {
			input = new(json.RawMessage)
			if err := decodeBody(request, input); err != nil {
				return nil, err
			}
		}
		accessKeyID, secret, _ := request.BasicAuth() // The shards check the caller's credentials.
		path, results := strings.TrimPrefix(request.URL.RequestURI(), controlPath), make([]Result, len(f.config.ShardAddresses))
		err := f.runOnShards(func(shardIndex int) error {
			client := NewClient("http://"+f.config.ShardAddresses[shardIndex], accessKeyID, secret)
			return client.call(request.Context(), request.Method, path, input, &results[shardIndex])
		})
		return combine(results), err
	}
}

func sumStats(shards []Stats) Stats {
	sum := Stats{Requests: map[string]int64{}, TrashRequests: map[string]int64{}}
	for _, stats := range shards {
		for operation, count := range stats.Requests {
			sum.Requests[operation] += count
		}
		for operation, count := range stats.TrashRequests {
			sum.TrashRequests[operation] += count
		}
		sum.Throttled += stats.Throttled
		sum.ControlRequests += stats.ControlRequests
		sum.BytesServed += stats.BytesServed
	}
	return sum
}

// sumFaults returns each fault once, with the sum of its trigger counts.
func sumFaults(faults []FaultStatus) []FaultStatus {
	sums := []FaultStatus{}
	for _, fault := range faults {
		if index := slices.IndexFunc(sums, func(sum FaultStatus) bool { return sum.ID == fault.ID }); index >= 0 {
			sums[index].TriggerCount += fault.TriggerCount
		} else {
			sums = append(sums, fault)
		}
	}
	return sums
}
