package scheduler

import (
	"container/heap"
	"math"
	"strings"
)

// flow is a node of a hierarchical start-time fair queue. From the root, the levels are the access key, the class and
// kind, the directories of the path, and the request. A flow exists while it has a request.
type flow struct {
	parent *flow
	name   string
	// tag and sequence order the children of one parent, and index is the position in its heap.
	tag      float64
	sequence uint64
	index    int

	children    flowHeap
	childByName map[string]*flow
	// virtualTime is the tag of a new child.
	virtualTime  float64
	lastSequence uint64
	// request is set in a leaf.
	request *Request
}

type flowHeap []*flow

func (h flowHeap) Len() int { return len(h) }

func (h flowHeap) Less(i, j int) bool {
	return h[i].tag < h[j].tag || (h[i].tag == h[j].tag && h[i].sequence < h[j].sequence)
}

func (h flowHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *flowHeap) Push(child any) {
	child.(*flow).index = len(*h)
	*h = append(*h, child.(*flow))
}

func (h *flowHeap) Pop() any {
	last := len(*h) - 1
	child := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return child
}

func (f *flow) addChild(child *flow) {
	f.lastSequence++
	child.parent, child.sequence = f, f.lastSequence
	heap.Push(&f.children, child)
}

func (f *flow) findOrAddChild(name string) *flow {
	child := f.childByName[name]
	if child == nil {
		if f.childByName == nil {
			f.childByName = map[string]*flow{}
		}
		// The flow can outlive the request whose buffer name aliases.
		child = &flow{name: strings.Clone(name), tag: f.virtualTime}
		f.childByName[child.name] = child
		f.addChild(child)
	}
	return child
}

func (f *flow) setTag(tag float64) {
	f.tag = tag
	heap.Fix(&f.parent.children, f.index)
}

// flowKinds separates reads, LISTs and writes. Otherwise the LISTs or writes of a directory would get no more than the
// misses of one of its subdirectories.
var flowKinds = [kindCount]byte{KindList: 1, KindWrite: 2, KindTransfer: 2}

// insert adds r under the root f.
func (f *flow) insert(r *Request) {
	f = f.findOrAddChild(r.Priority.AccessKeyID)
	class := [2]byte{byte(r.Priority.Class), flowKinds[r.Kind]}
	f = f.findOrAddChild(string(class[:]))
	path, end := string(r.Path), len(r.Path.Bucket())+1
	for range directoryDepth {
		end += strings.IndexByte(path[end:], '/') + 1
		f = f.findOrAddChild(path[:end])
	}
	r.leaf = flow{request: r, tag: r.getRank()}
	f.addChild(&r.leaf)
}

// getFirst returns the next request of the root f, which is not empty.
func (f *flow) getFirst() *Request {
	for f.request == nil {
		f = f.children[0]
	}
	return f.request
}

// remove deletes the leaf f, and charges cost to its flows.
func (f *flow) remove(cost float64) {
	for ; f.parent != nil; f = f.parent {
		parent := f.parent
		if f.request == nil {
			parent.virtualTime = max(parent.virtualTime+cost/float64(len(parent.children)), parent.children[0].tag)
		}
		if len(f.children) == 0 {
			heap.Remove(&parent.children, f.index)
			delete(parent.childByName, f.name)
		} else {
			f.setTag(f.tag + cost)
		}
	}
}

func (d *Priority) getWeight() float64 {
	if d.Weight > 0 {
		return d.Weight
	}
	return 1
}

// getCost returns the virtual time that sending the request takes, so a flow's share is proportional to its weights.
func (d *Priority) getCost() float64 {
	weight := d.getWeight()
	if d.Class == ClassSpeculative {
		weight /= speculativeCost
	}
	return 1 / min(max(weight, 1.0/maxWeight), maxWeight)
}

// getRank orders the requests of one flow: refreshes by deadline, and others by age and weight.
func (r *Request) getRank() float64 {
	if r.Priority.Class == ClassRefresh {
		return toSeconds(r.Priority.Deadline)
	}
	return toSeconds(r.firstSubmittedAt) - advancePerDoubling.Seconds()*math.Log2(r.Priority.getWeight())
}
