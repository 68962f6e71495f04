package meter

import "github.com/loxbridge/ringcache/internal/object"

// The prices of S3 Standard in us-east-1, in dollars per request. A DELETE is free.
const (
	readPrice = 0.0004 / 1000
	listPrice = 0.005 / 1000
	putPrice  = 0.005 / 1000
)

// Cost is a number of store requests and their price.
type Cost struct {
	Requests float64 `json:"requests"`
	// NetRequests sets aside the mutations and one GET for each first read.
	NetRequests float64 `json:"net_requests"`
	Dollars     float64 `json:"dollars"`
}

func newNetCost(requestCount, price float64) Cost {
	return Cost{Requests: requestCount, NetRequests: requestCount, Dollars: requestCount * price}
}

func (c Cost) add(other Cost) Cost {
	return Cost{c.Requests + other.Requests, c.NetRequests + other.NetRequests, c.Dollars + other.Dollars}
}

// Costs compares what the store received in an interval with what the same operations need at least, and without a cache.
type Costs struct {
	Measured Cost `json:"measured"`
	// The requests and the price of Floor are separate minima: the fewest requests need not be the cheapest.
	Floor   Cost `json:"floor"`
	NoCache Cost `json:"no_cache"`
	// Lists is the measured number of LISTs, and FloorLists their number among the fewest requests.
	Lists      int64   `json:"lists"`
	FloorLists float64 `json:"floor_lists"`
}

// computeUncachedCost returns the cost of sending the operation straight to the store.
func (o *Outcome) computeUncachedCost() Cost {
	switch o.Operation {
	case Sync:
		return Cost{}
	case List:
		return newNetCost(float64((o.EntryCount-1)/object.StorePageSize+1), listPrice)
	case ReadFirst:
		return Cost{Requests: 1, Dollars: readPrice}
	case WriteThrough, WriteDirect:
		if isDelete := o.ByteCount == 0; isDelete {
			return Cost{Requests: 1}
		}
		return Cost{Requests: 1, Dollars: putPrice}
	}
	return newNetCost(1, readPrice)
}

func getRequestPrice(name string) float64 {
	switch name {
	case "DeleteObject", "DeleteObjects", "AbortMultipartUpload":
		return 0
	case "GetObject", "HeadObject", "HeadBucket":
		return readPrice
	}
	return putPrice
}

func (r *Report) computeCosts() Costs {
	costs := Costs{Lists: r.StoreRequests["ListObjectsV2"]}
	for name, count := range r.StoreRequests {
		costs.Measured = costs.Measured.add(newNetCost(float64(count), getRequestPrice(name)))
	}
	firstReadCount := min(r.GetCounts(ReadFirst).Count, r.StoreRequests["GetObject"])
	costs.Measured.NetRequests -= float64(r.StoreRequests["PutObject"] + r.StoreRequests["DeleteObject"] + firstReadCount)
	costs.Floor, costs.FloorLists = r.PageSample.computeFloor()
	for _, operation := range []Operation{ReadFirst, WriteThrough, WriteDirect} {
		costs.Floor = costs.Floor.add(r.GetCounts(operation).Uncached)
	}
	for _, counts := range r.Operations {
		costs.NoCache = costs.NoCache.add(counts.Uncached)
	}
	return costs
}
