package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// MarkerSettleTime is how long after a listing a rewrite of a listed marker can get the same Last-Modified: one
	// second, and the disagreement of the store's servers.
	MarkerSettleTime = 1100 * time.Millisecond
	// maxRecentMarkerAge covers MarkerSettleTime and the disagreement of the store's Date with its Last-Modified.
	maxRecentMarkerAge = 10 * time.Second
)

var defaultMarkers, _ = object.ParseMarkers("default")

// finalMarkerNames are the commit markers that also publish the other markers of their directory.
var finalMarkerNames = []string{"_SUCCESS", "_DONE", "_last_checkpoint", "version-hint.text"}

// MarkerOrder orders paths by the cluster's commit markers and the default ones. The zero value knows only the latter.
type MarkerOrder struct {
	clusterMarkers *object.Markers
	// directoryMarkers are those of clusterMarkers whose pattern is not that of one file's marker.
	directoryMarkers *object.Markers
}

// NewMarkerOrder returns the order for the cluster of c.
func NewMarkerOrder(c *client.Client) MarkerOrder {
	markers, _ := object.ParseMarkers(c.CommitMarkers()...) // The workers have checked the patterns.
	directoryMarkers, _ := object.ParseMarkers(slices.DeleteFunc(c.CommitMarkers(), isPerFilePattern)...)
	return MarkerOrder{markers, directoryMarkers}
}

// isPerFilePattern reports whether glob adds an ending to a variable name, as *.ok does. READY, READY-* and log/*.ok do not.
func isPerFilePattern(glob string) bool {
	return !strings.Contains(glob, "/") && strings.ContainsAny(glob, "*?[") && !strings.ContainsAny(glob[len(glob)-1:], "*?]")
}

// matchMarker returns the directory that path publishes, and its stage, which is 0 unless it is a commit marker.
func (o MarkerOrder) matchMarker(path object.Path) (directory object.Path, stage int) {
	key, isMarker := o.clusterMarkers.MatchKey(string(path))
	defaultKey, isDefault := defaultMarkers.MatchKey(string(path))
	if !isMarker && !isDefault {
		return "", 0
	}
	_, isDirectoryWide := o.directoryMarkers.MatchKey(string(path))
	isFinal := slices.Contains(finalMarkerNames, getBaseName(path))
	// Each stage publishes the lower ones of its directory. The cluster takes stages 0 and 1 for ordinary files.
	switch {
	case !isMarker && !isFinal:
		key = defaultKey
	case !isMarker:
		key, stage = defaultKey, 1
	case isDefault && !isFinal:
		stage = 2
	case isDefault:
		stage = 4
	case !isDirectoryWide:
		stage = 3
	default:
		stage = 5
	}
	return object.Path(key), stage + 6*(math.MaxInt16-strings.Count(key, "/"))
}

// GetStage returns 0 unless path is a commit marker. A tree is written in ascending and deleted in descending order of
// stages, so a marker exists only while the files and the deeper markers that it publishes do.
func (o MarkerOrder) GetStage(path object.Path) int {
	_, stage := o.matchMarker(path)
	return stage
}

// groupByStage returns the items of each stage, in ascending order of stages.
func groupByStage[Item any](order MarkerOrder, items []Item, getPath func(Item) object.Path) (groups [][]Item) {
	itemsByStage := map[int][]Item{}
	for _, item := range items {
		stage := order.GetStage(getPath(item))
		itemsByStage[stage] = append(itemsByStage[stage], item)
	}
	for _, stage := range slices.Sorted(maps.Keys(itemsByStage)) {
		groups = append(groups, itemsByStage[stage])
	}
	return groups
}

var digitsPattern, hexNumberPattern = regexp.MustCompile(`[0-9]+`), regexp.MustCompile(`[a-fA-F]*[0-9][0-9a-fA-F]*`)

// padNumbers pads each number in name to the 20 digits of a uint64, so that v2 sorts before v10.
func padNumbers(name string) string {
	return digitsPattern.ReplaceAllStringFunc(name, func(digits string) string { return fmt.Sprintf("%020s", digits) })
}

// getSortKeys returns the sort key of each of the markers of one directory. A number of fixed width need not be decimal,
// so it is padded only if another path has one of another width after the same prefix, and the paths' lengths differ.
func getSortKeys(paths []object.Path) map[object.Path]string {
	hasUnequalLengths := slices.ContainsFunc(paths, func(path object.Path) bool { return len(path) != len(paths[0]) })
	widths, isVariableWidth := map[object.Path]int{}, map[object.Path]bool{}
	for _, path := range paths {
		for _, span := range hexNumberPattern.FindAllStringIndex(string(path), -1) {
			prefix, width := path[:span[0]], span[1]-span[0]
			if other, isFound := widths[prefix]; isFound && other != width {
				isVariableWidth[prefix] = hasUnequalLengths
			}
			widths[prefix] = width
		}
	}
	sortKeys := map[object.Path]string{}
	for _, path := range paths {
		key := string(path)
		for _, span := range slices.Backward(hexNumberPattern.FindAllStringIndex(key, -1)) {
			if isVariableWidth[path[:span[0]]] {
				key = key[:span[0]] + padNumbers(key[span[0]:span[1]]) + key[span[1]:]
			}
		}
		sortKeys[path] = key
	}
	return sortKeys
}

// sortMarkers sorts the markers of one directory and stage by getSortKeys.
func sortMarkers[Item any](markers []Item, getPath func(Item) object.Path) {
	paths := make([]object.Path, len(markers))
	for index, marker := range markers {
		paths[index] = getPath(marker)
	}
	sortKeys := getSortKeys(paths)
	slices.SortFunc(markers, func(a, b Item) int {
		return cmp.Or(cmp.Compare(sortKeys[getPath(a)], sortKeys[getPath(b)]), cmp.Compare(getPath(a), getPath(b)))
	})
}

// groupForWriting returns the groups of destinations in the order of their writes.
func groupForWriting[Item any](order MarkerOrder, items []Item, getPath func(Item) object.Path) (groups [][]Item) {
	for _, stage := range groupByStage(order, items, getPath) {
		groups = append(groups, splitStage(order, stage, getPath, func(object.Path) bool { return false })...)
	}
	return groups
}

// groupForDeleting returns the groups of paths in the order of their deletions. It reverses the stages, but not the commits
// of a log: a reader rejects a log without its oldest commits, but takes one without its newest for an older table.
func groupForDeleting[Item any](order MarkerOrder, items []Item, getPath func(Item) object.Path) (groups [][]Item) {
	for _, stage := range slices.Backward(groupByStage(order, items, getPath)) {
		groups = append(groups, splitStage(order, stage, getPath, order.isDoneMarker)...)
	}
	return groups
}

// isDoneMarker reports whether path is a *.done marker, which no reader replays as a commit. A pattern with a directory, such
// as log/*.done, makes it part of a log.
func (o MarkerOrder) isDoneMarker(path object.Path) bool {
	directory, _ := o.matchMarker(path)
	return strings.HasSuffix(string(path), ".done") && !strings.Contains(string(path[len(directory):]), "/")
}

// splitStage returns groups that have no two markers of one directory. Such markers, like the commits of a table's log,
// publish each other in the order of sortMarkers. The exception is those that satisfy canShareGroup: only the last of them,
// which a reader can take for the current state, follows the others.
func splitStage[Item any](order MarkerOrder, stage []Item, getPath func(Item) object.Path, canShareGroup func(object.Path) bool) (groups [][]Item) {
	if order.GetStage(getPath(stage[0])) == 0 {
		return [][]Item{stage}
	}
	markersByDirectory := map[object.Path][]Item{}
	for _, marker := range stage {
		directory, _ := order.matchMarker(getPath(marker))
		markersByDirectory[directory] = append(markersByDirectory[directory], marker)
	}
	addToGroup := func(index int, markers ...Item) {
		if index == len(groups) {
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], markers...)
	}
	for _, directory := range slices.Sorted(maps.Keys(markersByDirectory)) {
		sortMarkers(markersByDirectory[directory], getPath)
		var unordered []Item
		for index, marker := range markersByDirectory[directory] {
			if canShareGroup(getPath(marker)) {
				unordered = append(unordered, marker)
			} else {
				addToGroup(index-len(unordered), marker)
			}
		}
		if last := len(unordered) - 1; last >= 0 {
			addToGroup(0, unordered[:last]...)
			addToGroup(min(last, 1), unordered[last])
		}
	}
	return groups
}

// HasRecentMarker reports whether one of the listed markers is recent by this host's clock.
func HasRecentMarker(listed map[object.Path]object.Fingerprint) bool {
	for _, version := range listed {
		if time.Since(time.Unix(version.LastModified, 0)) < maxRecentMarkerAge {
			return true
		}
	}
	return false
}

// MayKeepFingerprint reports whether a rewrite with equal bytes, after the sync that began at syncedAt, can keep the fingerprint
// of one of the listed markers. Only a synced listing that starts MarkerSettleTime later has the files of every such rewrite.
func MayKeepFingerprint(ctx context.Context, c *client.Client, listed map[object.Path]object.Fingerprint, syncedAt clock.Time) bool {
	if len(listed) == 0 {
		return false
	}
	if HasRecentMarker(listed) { // This saves a store request. A wrong clock only causes a needless wait.
		return true
	}
	newest := slices.MaxFunc(slices.Collect(maps.Keys(listed)), func(a, b object.Path) int {
		return cmp.Compare(listed[a].LastModified, listed[b].LastModified)
	})
	storeTime, err := c.ReadStoreClock(ctx, newest)
	minAgeAtSync := storeTime.Sub(time.Unix(listed[newest].LastModified, 0)) - clock.Now().Sub(syncedAt)
	return err != nil || minAgeAtSync < maxRecentMarkerAge
}

var errMarkerRewritten = object.ErrVersionChanged.Withf(
	"the commit marker was rewritten after its directory was listed, and has not been copied: repeat the copy")

// checkListedMarker fails unless the commit marker at path has the version that was listed. A later one can publish files
// that the listing lacks. It compares Last-Modified too, because the markers of two runs often have equal bytes.
func checkListedMarker(
	ctx context.Context, c *client.Client, path object.Path, listed object.Fingerprint, isCached bool,
) (object.Attributes, error) {
	if !isCached {
		if err := c.Sync(ctx, path); err != nil {
			return "", err
		}
	}
	current, err := c.Head(ctx, path)
	if err == nil && current.Fingerprint != listed {
		return "", errMarkerRewritten
	}
	return current.Attributes.WithoutStoreHeaders(), err
}

// copyListedMarker copies the version listed of a commit marker, or nothing. The store compares only the ETag, so the
// request names the attributes too. MinIO then resets the storage class, which it keeps for the other files.
func copyListedMarker(ctx context.Context, c *client.Client, pair Pair, listed object.Fingerprint) (client.Version, error) {
	attributes, err := checkListedMarker(ctx, c, pair.Source, listed, false)
	if err != nil {
		return client.Version{}, err
	}
	copied, err := c.CopyIf(ctx, pair.Destination, pair.Source, client.CopyOptions{
		SourceETag: listed.ETag, Attributes: attributes, KeptProperties: client.PropertyStorageClass,
	})
	if errors.Is(err, object.ErrPreconditionFailed) {
		err = errMarkerRewritten
	}
	return copied, err
}
