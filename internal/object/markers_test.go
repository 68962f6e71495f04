package object

import (
	"strings"
	"testing"
	"time"
)

func TestMarkersMatchPath(t *testing.T) {
	markers, err := ParseMarkers("Default", " READY ", "", "_committed_*", "log/*.done")
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[Path]Path{
		"b/t/day=1/_SUCCESS":                            "b/t/day=1/",
		"b/ckpt/step2.done":                             "b/ckpt/",
		"b/t/_delta_log/00000000000000000012.json":      "b/t/_delta_log/",
		"b/t/metadata/00003-9f2c.metadata.json":         "b/t/metadata/",
		"b/t/.hoodie/20240101.deltacommit":              "b/t/",
		"b/t/.hoodie/timeline/20240101_20240102.commit": "b/t/",
		"b/model/model.safetensors.index.json":          "b/model/",
		"b/d/READY":                                     "b/d/",
		"b/d/_committed_71":                             "b/d/",
		"b/d/log/1.done":                                "b/d/",
		"b/log/1.done":                                  "b/log/",
		"b/_SUCCESS":                                    "",
		"b/.hoodie/20240101.commit":                     "",
		"b/t/.hoodie/20240101.commit.requested":         "",
		"b/d/NOT_SUCCESS":                               "",
		"b/d/ready":                                     "",
		"b/d/latest/":                                   "",
		"b/d/000000012.json":                            "",
		"b/":                                            "",
	} {
		if directory, isMarker := markers.MatchPath(path); directory != expected || isMarker != (expected != "") {
			t.Errorf("MatchPath(%q) = %q, %v, expected %q", path, directory, isMarker, expected)
		}
		if count := testing.AllocsPerRun(10, func() { markers.MatchPath(path) }); count != 0 {
			t.Errorf("MatchPath(%q) makes %v allocations, expected 0", path, count)
		}
	}
}

// The names are those in each writer's source code.
func TestDefaultMarkersMatchEachWriter(t *testing.T) {
	markers, err := ParseMarkers("default")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"_SUCCESS", "_metadata", "version-hint.text", // Hadoop, Flink and Iceberg
		".hoodie/1.commit", ".hoodie/1.deltacommit", ".hoodie/1.replacecommit", ".hoodie/timeline/1_2.commit", // Hudi
		".metadata", "__0.metadata", "__511.metadata", ".snapshot_metadata", // PyTorch and TorchSnapshot
		"commit_success.txt", "checkpoint", "latest", "latest_checkpointed_iteration.txt", // Orbax, TensorFlow, DeepSpeed and Megatron
		"pytorch_model.bin.index.json", "model.safetensors.index.json", "trainer_state.json", // Hugging Face
		"index.json", // MosaicML Streaming
	} {
		if directory, _ := markers.MatchKey("job/" + name); directory != "job/" {
			t.Errorf("job/%s publishes %q, expected job/", name, directory)
		}
	}
}

func TestParseMarkersRejectsMalformedPatterns(t *testing.T) {
	for _, pattern := range []string{"[a", "/READY", "d/", "s3://b/READY"} {
		if _, err := ParseMarkers(pattern); err == nil || !strings.Contains(err.Error(), pattern) {
			t.Errorf("ParseMarkers(%q) returned %v, expected an error that names the pattern", pattern, err)
		}
	}
}

func TestIsModifiedWithin(t *testing.T) {
	version := Fingerprint{ETag: ParseETag("a"), LastModified: 1000}
	for date, expected := range map[int64]bool{0: true, 990: true, 1035: true, 1036: false} {
		if got := version.IsModifiedWithin(30*time.Second, date); got != expected {
			t.Errorf("IsModifiedWithin(30s, %d) = %v, expected %v", date, got, expected)
		}
	}
	if (Fingerprint{}).IsModifiedWithin(time.Second, 0) {
		t.Error("the absent version is reported as modified")
	}
}

func BenchmarkMarkersMatchKey(b *testing.B) {
	markers, _ := ParseMarkers("default")
	for _, extension := range []string{"jpg", "parquet", "bin", "json"} {
		key := "datasets/train/shard-00017/sample-000123456." + extension
		b.Run(extension, func(b *testing.B) {
			for b.Loop() {
				markers.MatchKey(key)
			}
		})
	}
}
