package transfer

import (
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
)

// Pair is the copy or the move of one object.
type Pair struct {
	Source, Destination object.Path
}

// toLocalPath names a local file in a Pair. It starts with "/" or "./", as no object's path does.
func toLocalPath(name string) object.Path {
	if filepath.IsAbs(name) {
		return object.Path(name)
	}
	return object.Path("./" + strings.TrimPrefix(name, "./"))
}

// CheckPairs returns object.ErrInvalidArgument if a pair would overwrite a source, or the result of another source.
func CheckPairs(pairs []Pair) error {
	sourceByDestination := make(map[object.Path]object.Path, len(pairs))
	for _, pair := range pairs {
		other, isRepeated := sourceByDestination[pair.Destination]
		if isRepeated && other != pair.Source && !isDirectoryMarker(pair.Source) {
			return object.ErrInvalidArgument.Withf("the sources %q and %q have the same destination %q",
				other, pair.Source, pair.Destination)
		}
		sourceByDestination[pair.Destination] = pair.Source
	}
	for _, pair := range pairs {
		if other, isOverwritten := sourceByDestination[pair.Source]; isOverwritten {
			return object.ErrInvalidArgument.Withf("the destination %q of %q is also a source", pair.Source, other)
		}
	}
	return nil
}

func isDirectoryMarker(path object.Path) bool { return strings.HasSuffix(string(path), "/") }

// commitMarkers has the default patterns. A client does not know the workers' --commit-markers.
var commitMarkers, _ = object.ParseMarkers("default")

// finalMarkerNames are the commit markers that also publish the other markers of their directory.
var finalMarkerNames = []string{"_SUCCESS", "_DONE", "_last_checkpoint", "version-hint.text"}

// GetStage returns 0 unless path is a commit marker. A tree is written in ascending and deleted in descending order of
// stages, so a marker exists only while the files and the deeper markers that it publishes do.
func GetStage(path object.Path) int {
	directory, isMarker := commitMarkers.MatchKey(string(path))
	if !isMarker {
		return 0
	}
	stage := 2 * (math.MaxInt16 - strings.Count(directory, "/"))
	if slices.Contains(finalMarkerNames, getBaseName(path)) {
		stage++
	}
	return stage
}

// groupByStage returns the items of each stage, in ascending order of stages.
func groupByStage[Item any](items []Item, getPath func(Item) object.Path) (groups [][]Item) {
	itemsByStage := map[int][]Item{}
	for _, item := range items {
		stage := GetStage(getPath(item))
		itemsByStage[stage] = append(itemsByStage[stage], item)
	}
	for _, stage := range slices.Sorted(maps.Keys(itemsByStage)) {
		groups = append(groups, itemsByStage[stage])
	}
	return groups
}
