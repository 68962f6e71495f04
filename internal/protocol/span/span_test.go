package span

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

// The model of a set is a bit mask. Bit i stands for the paths from getBound(i) to getBound(i+1).
const cellCount = 24

func getBound(index int) object.Path { return "b/" + object.Path(rune('A'+index)) }

func toSet(mask uint32) (set Set) {
	for index := range cellCount {
		switch {
		case mask>>index&1 == 0:
		case index > 0 && mask>>(index-1)&1 == 1:
			set[len(set)-1].End = getBound(index + 1)
		default:
			set = append(set, New(getBound(index), getBound(index+1)))
		}
	}
	return set
}

func TestSetEqualsBitMask(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawMask := func() uint32 {
		mask := random.Uint32()
		for range random.IntN(5) {
			mask &= random.Uint32()
		}
		return (mask ^ -random.Uint32N(2)) & (1<<cellCount - 1)
	}
	for range 5000 {
		a, b, index := drawMask(), drawMask(), random.IntN(cellCount)
		first, second, union := toSet(a), toSet(b), toSet(a)
		union.AddAll(second)
		maxBytes := random.IntN(first.CountBytes() + 10)
		coarse, truncated, fits := first.Coarsen(maxBytes), first.Truncate(maxBytes), first.CountBytes() <= maxBytes
		for name, isCorrect := range map[string]bool{
			"AddAll":                   slices.Equal(union, toSet(a|b)),
			"Intersect":                slices.Equal(first.Intersect(second...), toSet(a&b)),
			"Subtract":                 slices.Equal(first.Subtract(second), toSet(a&^b)),
			"Covers":                   first.Covers(second...) == (b&^a == 0),
			"Overlaps":                 first.Overlaps(second...) == (a&b != 0),
			"Contains":                 first.Contains(getBound(index)) == (a>>index&1 == 1),
			"Coarsen":                  coarse.Covers(first...) && coarse.GetBounds() == first.GetBounds() && (len(coarse) == 1 || coarse.CountBytes() <= maxBytes),
			"Truncate":                 first.Covers(truncated...) && truncated.CountBytes() <= maxBytes,
			"a size limit that is met": !fits || (slices.Equal(coarse, first) && slices.Equal(truncated, first)),
			"an operand afterwards":    slices.Equal(first, toSet(a)) && slices.Equal(second, toSet(b)),
		} {
			if !isCorrect {
				t.Fatalf("%s differs from the model for %v and %v, with index %d and maxBytes %d", name, toSet(a), toSet(b), index, maxBytes)
			}
		}
	}
}

func TestSpansHaveExactlyTheirPaths(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func(maxLength int) (key string) {
		for range random.IntN(maxLength + 1) {
			key += []string{"\x00", "/", "0", "\xff"}[random.IntN(4)]
		}
		return key
	}
	for range 100_000 {
		prefix, key, other := drawKey(2), drawKey(4), drawKey(2)
		section := object.Section{Query: object.Query{Prefix: object.NewPath("b", prefix), Delimiter: drawKey(2)}, Start: drawKey(3), End: drawKey(3)}
		path, hasPrefix := section.GetPath(key), strings.HasPrefix(key, prefix)
		if OfPrefix(section.Prefix).Contains(path) != hasPrefix || OfPrefix(section.Prefix).Contains(object.NewPath("b0", key)) {
			t.Fatalf("OfPrefix(%q) is wrong for the key %q", section.Prefix, key)
		}
		if !OfPath(path).IsPath() || OfPath(path).Contains(section.GetPath(other)) != (key == other) {
			t.Fatalf("OfPath(%q) is wrong for the key %q", path, other)
		}
		isInside := false
		if hasPrefix {
			name, _ := section.GetName(key)
			isInside = name > section.Start && !object.IsEarlierEnd(section.End, name)
		}
		if key != "" && OfSection(section).Contains(path) != isInside {
			t.Fatalf("OfSection(%q).Contains(%q) is %t", section, path, !isInside)
		}
	}
}

func TestTreeEqualsSortedList(t *testing.T) {
	type item struct {
		Span
		node *Node[*item]
	}
	random := rand.New(rand.NewPCG(1, 0))
	drawSpan := func() Span {
		start := random.IntN(cellCount)
		return New(getBound(start), getBound(start+1+random.IntN(1+random.IntN(cellCount))))
	}
	var tree Tree[*item]
	var items []*item
	for range 5000 {
		if index := random.IntN(100); index < len(items) {
			tree.Remove(items[index].node)
			items = slices.Delete(items, index, index+1)
		} else {
			added := &item{Span: drawSpan()}
			added.node, items = tree.Insert(added.Span, added), append(items, added)
			slices.SortStableFunc(items, func(a, b *item) int { return strings.Compare(string(a.Start), string(b.Start)) })
		}
		bounds := drawSpan()
		overlapping := slices.DeleteFunc(slices.Clone(items), func(i *item) bool { return i.Intersect(bounds).IsEmpty() })
		containing := slices.DeleteFunc(slices.Clone(items), func(i *item) bool { return !i.Contains(bounds.Start) })
		reversed := slices.Collect(tree.OverlappingBackward(bounds))
		slices.Reverse(reversed)
		if !slices.Equal(slices.Collect(tree.Overlapping(bounds)), overlapping) || !slices.Equal(reversed, overlapping) {
			t.Fatalf("the values that overlap %v differ from the model's %d", bounds, len(overlapping))
		}
		if !slices.Equal(slices.Collect(tree.Containing(bounds.Start)), containing) {
			t.Fatalf("the values that contain %q differ from the model's %d", bounds.Start, len(containing))
		}
		names := toSet(random.Uint32() >> random.IntN(32))
		overlappingSet := slices.DeleteFunc(slices.Clone(items), func(i *item) bool { return !names.Overlaps(i.Span) })
		if !slices.Equal(slices.Collect(tree.OverlappingSet(names)), overlappingSet) {
			t.Fatalf("the values that overlap %v differ from the model's %d", names, len(overlappingSet))
		}
		for range tree.Overlapping(bounds) {
			break // the runtime panics if the iterator continues
		}
	}
}
