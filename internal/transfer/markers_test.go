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

func TestOnlyLogsAreDeletedOneAtATime(t *testing.T) {
	clusterMarkers, err := object.ParseMarkers("default", "*.commit", "log/*.done")
	if err != nil {
		t.Fatal(err)
	}
	// Each case has the expected groups, separated by "|".
	for _, expected := range []string{
		"a/v1.done a/v2.done b/1.done | a/v10.done b/2.done",
		"a/v1.metadata.json | a/v2.metadata.json | a/v10.metadata.json",
		"a/1.commit | a/2.commit | a/3.commit",
		"a/log/1.done | a/log/2.done | a/log/3.done",
		"a/.hoodie/1.commit a/x.done a/y.done | a/.hoodie/2.commit a/z.done | a/.hoodie/3.commit",
	} {
		names := strings.Fields(strings.ReplaceAll(expected, "|", ""))
		slices.Reverse(names)
		order := MarkerOrder{clusterMarkers: clusterMarkers}
		var groups []string
		for _, group := range groupForDeleting(order, names, func(name string) object.Path { return object.Path("bucket/" + name) }) {
			groups = append(groups, strings.Join(slices.Sorted(slices.Values(group)), " "))
		}
		if actual := strings.Join(groups, " | "); actual != expected {
			t.Errorf("the groups are %q, expected %q", actual, expected)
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
