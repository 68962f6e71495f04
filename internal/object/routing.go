package object

// ListRouting says which workers may answer a page. Only a router sets it.
type ListRouting uint8

const (
	// ViaOwner has the owner of the request's hash build the page, from the views of any worker.
	ViaOwner ListRouting = iota
	// ViaOwnerAsSample is ViaOwnerOrRedirect for one in ListSamplingPeriod requests, from which the owner learns the demand for all.
	ViaOwnerAsSample
	// ViaOwnerOrRedirect also lets the owner return a Redirect, if another worker's view has all of the page.
	ViaOwnerOrRedirect
	// ViaViewServer asks any worker for a page that one of its views has. Otherwise the worker returns a Redirect at once.
	ViaViewServer
)

// ListSamplingPeriod is the number of pages that one with ViaOwnerAsSample stands for.
const ListSamplingPeriod = 16

// Redirect names the view server that is likeliest to answer a request. It is only a hint, since that worker checks its
// view itself. It is an error so that no caller can take it for an empty page or an absent path.
type Redirect struct {
	// Server is the incarnation of the view server. It is 0 if only the owner can answer.
	Server uint64
	// The view has the paths from Start to before End. Both are empty for a lookup.
	Start, End Path
}

func (*Redirect) Error() string { return "another worker must answer the request" }
