package transfer

import (
	"context"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/client"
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

var errMarkerRewritten = object.ErrVersionChanged.Withf(
	"the commit marker was rewritten after its directory was listed, and has not been copied: repeat the copy")

// checkListedMarker fails unless the commit marker at path has the version that was listed. A later one can publish files
// that the listing lacks. It compares Last-Modified too, because the markers of two runs often have equal bytes.
func checkListedMarker(ctx context.Context, c *client.Client, path object.Path, listed object.Fingerprint, isCached bool) error {
	if !isCached {
		if err := c.Sync(ctx, path); err != nil {
			return err
		}
	}
	current, err := c.Stat(ctx, path)
	if err == nil && current != listed {
		return errMarkerRewritten
	}
	return err
}

// copyListedMarker copies the version listed of a commit marker, or nothing.
func copyListedMarker(ctx context.Context, c *client.Client, pair Pair, listed object.Fingerprint) (client.Version, error) {
	if err := checkListedMarker(ctx, c, pair.Source, listed, false); err != nil {
		return client.Version{}, err
	}
	copied, err := c.CopyIf(ctx, pair.Destination, pair.Source, client.CopyOptions{SourceETag: listed.ETag})
	if errors.Is(err, object.ErrPreconditionFailed) {
		err = errMarkerRewritten
	}
	return copied, err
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
