package object

import (
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strings"
)

// defaultMarkerPatterns name the file that each common writer creates last.
var defaultMarkerPatterns = []string{
	"_SUCCESS", "_DONE", "*.done", // Hadoop, Spark, Flink sinks and hand-written pipelines
	"_metadata",                                     // Flink checkpoints and Parquet summaries
	"0000000000??????????.json", "_last_checkpoint", // Delta Lake
	"*.metadata.json", "version-hint.text", // Iceberg
	".hoodie/*commit", ".hoodie/timeline/*commit", // Hudi, whose readers list the table's partitions
	".metadata", "__*.metadata", ".snapshot_metadata", // PyTorch Distributed Checkpoint and TorchSnapshot
	"commit_success.txt",                 // Orbax
	"checkpoint",                         // TensorFlow
	"latest",                             // DeepSpeed
	"latest_checkpointed_iteration.txt",  // Megatron
	"*.index.json", "trainer_state.json", // Hugging Face
	"index.json", // MosaicML Streaming
}

// Markers recognizes commit markers: objects that publish the directory that they were written to. It is immutable, and
// a nil Markers matches nothing.
type Markers struct {
	// byTail holds, at hashTail(key), the patterns that can match key.
	byTail [256][]markerPattern
}

const tailLength = 4

// hashTail hashes the last tailLength bytes of text. It is 0 for a shorter text.
func hashTail(text string) uint8 {
	if len(text) < tailLength {
		return 0
	}
	return uint8(binary.LittleEndian.Uint32([]byte(text[len(text)-tailLength:])) * 0x9e3779b1 >> 24)
}

type markerPattern struct {
	glob string
	// prefix and suffix are the literal text before the first and after the last wildcard of glob.
	prefix, suffix string
	segmentCount   int
}

// ParseMarkers compiles patterns in the syntax of path.Match. A pattern matches the last segments of a key.
// "default" stands for the built-in patterns, and "none" for no pattern.
func ParseMarkers(patterns ...string) (*Markers, error) {
	markers := new(Markers)
	for _, glob := range patterns {
		glob = strings.TrimSpace(glob)
		switch strings.ToLower(glob) {
		case "", "none":
		case "default":
			for _, builtIn := range defaultMarkerPatterns {
				markers.addPattern(builtIn)
			}
		default:
			if _, err := path.Match(glob, ""); err != nil {
				return nil, fmt.Errorf("marker pattern %q: %w", glob, err)
			}
			if strings.Contains("/"+glob+"/", "//") {
				return nil, fmt.Errorf("marker pattern %q has an empty segment, expected a name such as READY or *.ok", glob)
			}
			markers.addPattern(glob)
		}
	}
	return markers, nil
}

func (m *Markers) addPattern(glob string) {
	suffix := glob[strings.LastIndexAny(glob, `*?]\`)+1:]
	prefix := glob[:strings.IndexAny(glob+"*", `*?[\`)]
	pattern := markerPattern{glob: glob, prefix: prefix, suffix: suffix, segmentCount: strings.Count(glob, "/") + 1}
	for hash := range m.byTail {
		if len(suffix) < tailLength || hashTail(suffix) == uint8(hash) {
			m.byTail[hash] = append(m.byTail[hash], pattern)
		}
	}
}

// GetPatterns returns the distinct patterns in sorted order, as valid UTF-8.
func (m *Markers) GetPatterns() (globs []string) {
	if m == nil {
		return nil
	}
	for _, patterns := range &m.byTail {
		for _, pattern := range patterns {
			globs = append(globs, strings.ToValidUTF8(pattern.glob, "\uFFFD"))
		}
	}
	slices.Sort(globs)
	return slices.Compact(globs)
}

// MatchKey reports whether key is a commit marker. directory is the part of key before the matched segments: the
// shortest one if several patterns match. A bucket's root is never that directory. MatchKey does not allocate.
func (m *Markers) MatchKey(key string) (directory string, isMarker bool) {
	if m == nil {
		return "", false
	}
	patterns := m.byTail[hashTail(key)]
	for i := range patterns {
		if !strings.HasSuffix(key, patterns[i].suffix) {
			continue
		}
		if start := patterns[i].findStart(key); start > 0 && (!isMarker || start < len(directory)) {
			directory, isMarker = key[:start], true
		}
	}
	return directory, isMarker
}

// MatchPath is MatchKey for a path. directory aliases p.
func (m *Markers) MatchPath(p Path) (directory Path, isMarker bool) {
	key := p.Key()
	keyDirectory, isMarker := m.MatchKey(key)
	if !isMarker {
		return "", false
	}
	return p[:len(p)-len(key)+len(keyDirectory)], true
}

// findStart returns the index in key of the segments that match p, or 0.
func (p *markerPattern) findStart(key string) int {
	slash := len(key)
	for range p.segmentCount {
		slash = strings.LastIndexByte(key[:slash], '/')
		if slash < 0 {
			return 0
		}
	}
	if !strings.HasPrefix(key[slash+1:], p.prefix) {
		return 0
	}
	if isMatch, _ := path.Match(p.glob, key[slash+1:]); !isMatch {
		return 0
	}
	return slash + 1
}
