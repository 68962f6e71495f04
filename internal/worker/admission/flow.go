package admission

import (
	"container/list"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// Below the root, the levels of flows are the access key, the kind, and three directories of the path.
	flowDepth = 5
	// maxComparedFlows bounds the work of one selection. Of more siblings, a random sample is compared.
	maxComparedFlows = 64
)

// flow is a node of the tree by which calls share the slots. It exists while it has a call. Siblings get equal numbers
// of slots, not of starts: otherwise the slow calls of one throttled prefix would come to hold every slot.
type flow struct {
	name                    string
	children                map[string]*flow
	callCount, runningCount int
	// waiting has each queued *call of the subtree, oldest first.
	waiting list.List
	// maxWaitingCount is the greatest length of waiting so far.
	maxWaitingCount int
	// lastRejoined is the element of the latest call that has returned to waiting after a deferral.
	lastRejoined *list.Element
	// Only the root and the access keys have a clientTimeout. It is 0 until a call has been started too late.
	clientTimeout time.Duration
}

// call is one that arrived during an overload.
type call struct {
	// flows starts at the root. elements has the call's position in each while it waits.
	flows    [flowDepth + 1]*flow
	elements [flowDepth + 1]*list.Element

	path                 object.Path
	arrivedAt, startedAt time.Time
	targetDelay          time.Duration
	hasEnded, isDeferred bool
	// deferral is nil unless the call has been deferred.
	deferral *time.Timer
	// decision receives nil when the call is started, or ErrRefused.
	decision chan error
}

func getFlowNames(accessKeyID string, kind Kind, path object.Path) [flowDepth]string {
	names, end := [flowDepth]string{accessKeyID, string(kind)}, strings.IndexByte(string(path), '/')+1
	for level := 2; level < flowDepth; level++ {
		end += strings.IndexByte(string(path[end:]), '/') + 1
		names[level] = string(path[:end])
	}
	return names
}

func (f *flow) getOldest() *call { return f.waiting.Front().Value.(*call) }

func (f *flow) getNewest() *call { return f.waiting.Back().Value.(*call) }

// selectCall descends from the root f, which has a queued call, to the child with the fewest running calls. Among equals
// it takes the oldest queued call, or the newest. That order must apply at every level, because sparse calls each have a
// directory of their own.
func (f *flow) selectCall(isNewestFirst bool) *call {
	getNext, order := (*flow).getOldest, -1
	if isNewestFirst {
		getNext, order = (*flow).getNewest, 1
	}
	for level := range flowDepth {
		best, comparedCount := getNext(f).flows[level+1], 0
		for _, child := range f.children {
			if best.runningCount == 0 && comparedCount == 0 {
				break // It has the next call in order, and no sibling has fewer running calls.
			}
			if child.waiting.Len() > 0 && (child.runningCount < best.runningCount ||
				(child.runningCount == best.runningCount && getNext(child).arrivedAt.Compare(getNext(best).arrivedAt) == order)) {
				best = child
			}
			comparedCount++
			if comparedCount == maxComparedFlows {
				break
			}
		}
		f = best
	}
	return getNext(f)
}

func (c *call) getKey() *flow { return c.flows[1] }

func (c *call) joinFlows(root *flow, names [flowDepth]string) {
	c.flows[0] = root
	for level, name := range names {
		parent := c.flows[level]
		child := parent.children[name]
		if child == nil {
			if parent.children == nil {
				parent.children = map[string]*flow{}
			}
			// The flow can outlive the request whose buffer name aliases.
			child = &flow{name: strings.Clone(name)}
			parent.children[child.name] = child
		}
		child.callCount++
		c.flows[level+1] = child
	}
	for level, f := range c.flows {
		c.elements[level] = f.waiting.PushBack(c)
		f.maxWaitingCount = max(f.maxWaitingCount, f.waiting.Len())
	}
}

// rejoinQueues puts c ahead of all calls but those that have rejoined before it.
func (c *call) rejoinQueues() {
	for level, f := range c.flows {
		if f.lastRejoined != nil {
			f.lastRejoined = f.waiting.InsertAfter(c, f.lastRejoined) // nil if that element has left the list
		}
		if f.lastRejoined == nil {
			f.lastRejoined = f.waiting.PushFront(c)
		}
		c.elements[level] = f.lastRejoined
	}
}

func (c *call) leaveFlows() {
	c.hasEnded = true
	c.leaveQueues()
	if !c.startedAt.IsZero() {
		for _, f := range c.flows {
			f.runningCount--
		}
	}
	for level, child := range c.flows[1:] {
		child.callCount--
		if child.callCount == 0 {
			delete(c.flows[level].children, child.name)
		}
	}
}

func (c *call) leaveQueues() {
	for level, element := range c.elements {
		if element != nil {
			c.flows[level].waiting.Remove(element)
			c.elements[level] = nil
		}
	}
}

func (c *call) markStarted(now time.Time) {
	c.leaveQueues()
	c.startedAt = now
	for _, f := range c.flows {
		f.runningCount++
	}
}
