package parquet

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// testdata/tail.bin ends a file of 5 columns and 12 row groups that pyarrow 25 wrote. The expected chunks are from its reader.
const fileSize = 3421101

func readFooter(t *testing.T) []byte {
	tail, err := os.ReadFile("testdata/tail.bin")
	if err != nil {
		t.Fatal(err)
	}
	footer := tail[:len(tail)-TrailerSize]
	if length := GetFooterLength([TrailerSize]byte(tail[len(footer):])); length != int64(len(footer)) {
		t.Fatalf("GetFooterLength returned %d, expected %d", length, len(footer))
	}
	return footer
}

func TestParseFooterFindsTheChunks(t *testing.T) {
	layout, err := ParseFooter(readFooter(t), fileSize, 60)
	if err != nil || layout.ColumnCount != 5 || len(layout.Chunks) != 60 {
		t.Fatalf("ParseFooter returned %d columns, %d chunks and %v, expected 5 and 60", layout.ColumnCount, len(layout.Chunks), err)
	}
	actual, expected := []Chunk{layout.Chunks[0], layout.Chunks[1], layout.Chunks[59]}, []Chunk{{4, 64085}, {64085, 78204}, {3304798, 3415004}}
	if !slices.Equal(actual, expected) {
		t.Errorf("chunks 0, 1 and 59 are %v, expected %v", actual, expected)
	}
}

func TestParseFooterRejectsBadInput(t *testing.T) {
	footer := readFooter(t)
	for description, input := range map[string][]byte{
		"truncated":    footer[:len(footer)/2],
		"deep":         bytes.Repeat([]byte{0x1c}, 1<<20),
		"endless list": {0x49, 0xfc, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f},
	} {
		if _, err := ParseFooter(input, fileSize, 60); err == nil {
			t.Errorf("the %s footer was accepted", description)
		}
	}
	if _, err := ParseFooter(footer, fileSize, 59); err == nil {
		t.Error("60 chunks were accepted, with a limit of 59")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		damaged := slices.Clone(footer)
		damaged[random.IntN(len(damaged))] = byte(random.Uint32())
		layout, _ := ParseFooter(damaged, fileSize, 100)
		isInvalid := func(c Chunk) bool { return c.Start <= 0 || c.End < c.Start || c.End > fileSize }
		if slices.ContainsFunc(layout.Chunks, isInvalid) || (len(layout.Chunks) > 0 && len(layout.Chunks)%layout.ColumnCount != 0) {
			t.Fatalf("a damaged footer gave %+v", layout)
		}
	}
}
