package span

import (
	"iter"
	"math/rand/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

// Tree is an interval tree: a treap by start, in which each node knows the greatest end below it. Its shape depends only
// on the sequence of calls. Iterations may run concurrently with each other, but not with Insert or Remove.
type Tree[Value any] struct {
	root           *Node[Value]
	priorities     rand.PCG
	insertionCount uint64
}

// Node is one value in a Tree.
type Node[Value any] struct {
	span               Span
	value              Value
	priority, sequence uint64
	maxEnd             object.Path
	children           [2]*Node[Value]
}

// getSide returns the index of the child of n that other belongs under.
func (n *Node[Value]) getSide(other *Node[Value]) int {
	if other.span.Start < n.span.Start || (other.span.Start == n.span.Start && other.sequence < n.sequence) {
		return 0
	}
	return 1
}

func (n *Node[Value]) setChild(side int, child *Node[Value]) *Node[Value] {
	n.children[side], n.maxEnd = child, n.span.End
	for _, child := range n.children {
		if child != nil {
			n.maxEnd = max(n.maxEnd, child.maxEnd)
		}
	}
	return n
}

// Insert adds value, and returns the node that removes it.
func (t *Tree[Value]) Insert(span Span, value Value) *Node[Value] {
	t.insertionCount++
	added := &Node[Value]{
		span: span, value: value, maxEnd: span.End, priority: t.priorities.Uint64(), sequence: t.insertionCount,
	}
	t.root = t.root.insert(added)
	return added
}

func (n *Node[Value]) insert(added *Node[Value]) *Node[Value] {
	if n == nil {
		return added
	}
	side := n.getSide(added)
	child := n.children[side].insert(added)
	if child.priority <= n.priority {
		// Unlike setChild, this does not load the other child, which is a CPU cache miss at each level.
		n.children[side], n.maxEnd = child, max(n.maxEnd, added.span.End)
		return n
	}
	return child.setChild(1-side, n.setChild(side, child.children[1-side]))
}

// Remove deletes a node that is in the tree.
func (t *Tree[Value]) Remove(removed *Node[Value]) { t.root = t.root.remove(removed) }

func (n *Node[Value]) remove(removed *Node[Value]) *Node[Value] {
	if n == removed {
		joined := joinNodes(n.children[0], n.children[1])
		n.children = [2]*Node[Value]{}
		return joined
	}
	side := n.getSide(removed)
	return n.setChild(side, n.children[side].remove(removed))
}

func joinNodes[Value any](left, right *Node[Value]) *Node[Value] {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		return left.setChild(1, joinNodes(left.children[1], right))
	}
	return right.setChild(0, joinNodes(left, right.children[0]))
}

// search is the bounds and the direction of one iteration.
type search struct {
	start, end object.Path
	// Spans that start before minStart are skipped.
	minStart    object.Path
	includesEnd bool
	firstSide   int
}

func (n *Node[Value]) visit(s *search, yield func(Value) bool) bool {
	if n == nil || n.maxEnd <= s.start {
		return true
	}
	if n.span.Start < s.minStart {
		return n.children[1].visit(s, yield)
	}
	if n.span.Start > s.end || (n.span.Start == s.end && !s.includesEnd) {
		return n.children[0].visit(s, yield)
	}
	return n.children[s.firstSide].visit(s, yield) && (n.span.End <= s.start || yield(n.value)) &&
		n.children[1-s.firstSide].visit(s, yield)
}

// Overlapping iterates over the values whose span overlaps bounds, by ascending start.
func (t *Tree[Value]) Overlapping(bounds Span) iter.Seq[Value] {
	return func(yield func(Value) bool) { t.root.visit(&search{start: bounds.Start, end: bounds.End}, yield) }
}

// OverlappingSet iterates once over each value whose span overlaps names.
func (t *Tree[Value]) OverlappingSet(names Set) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		var previousEnd object.Path
		for _, part := range names {
			if !t.root.visit(&search{start: part.Start, end: part.End, minStart: previousEnd}, yield) {
				return
			}
			previousEnd = part.End
		}
	}
}

// OverlappingBackward is Overlapping by descending start.
func (t *Tree[Value]) OverlappingBackward(bounds Span) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		t.root.visit(&search{start: bounds.Start, end: bounds.End, firstSide: 1}, yield)
	}
}

// Containing iterates over the values whose span contains path.
func (t *Tree[Value]) Containing(path object.Path) iter.Seq[Value] {
	return func(yield func(Value) bool) { t.root.visit(&search{start: path, end: path, includesEnd: true}, yield) }
}
