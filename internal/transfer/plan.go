package transfer

import (
	"path/filepath"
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
