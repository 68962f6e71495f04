package transfer

import (
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestMarkersAreGroupedInTheOrderOfTheirNumbers(t *testing.T) {
	for _, names := range []string{
		"09 0a 10 a9 aa b0 summary", "09 0A 10 summary-v2", "09 0a-final", "09 0z 10", "1a 1b 2 10 final",
		"v1 v2 v10 v11", "epoch=9-step=100 epoch=10-step=10 epoch=10-step=100",
	} {
		var expected []object.Path
		for name := range strings.FieldsSeq(names) {
			expected = append(expected, object.Path("bucket/log/"+name+".done"))
		}
		reversed := slices.Clone(expected)
		slices.Reverse(reversed)
		groups := groupForWriting(MarkerOrder{}, reversed, func(path object.Path) object.Path { return path })
		if len(groups) != len(expected) || !slices.Equal(slices.Concat(groups...), expected) {
			t.Errorf("the groups are %q, expected one for each of %q", groups, expected)
		}
	}
}

func TestMarkersOfDifferentDirectoriesShareGroups(t *testing.T) {
	paths := []object.Path{"bucket/a/1.done", "bucket/a/2.done", "bucket/b/1.done", "bucket/b/2.done"}
	groups := groupForWriting(MarkerOrder{}, paths, func(path object.Path) object.Path { return path })
	expected := [][]object.Path{{paths[0], paths[2]}, {paths[1], paths[3]}}
	if !slices.EqualFunc(groups, expected, slices.Equal) {
		t.Errorf("the groups are %q, expected %q", groups, expected)
	}
}
