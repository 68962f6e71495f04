package training

import (
	"fmt"
	"hash/crc32"
	"io"

	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/bench/training/rank"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// verifier checks the checksums that ranks return. It runs after a phase, so it takes no CPU time from it.
type verifier struct {
	data     *dataset.Dataset
	expected map[rank.Extent]uint32
	buffer   []byte
}

func newVerifier(data *dataset.Dataset) *verifier {
	return &verifier{data: data, expected: map[rank.Extent]uint32{}, buffer: make([]byte, 64<<10)}
}

func (v *verifier) getChecksum(extent rank.Extent) uint32 {
	if _, isKnown := v.expected[extent]; !isKnown {
		index, _ := v.data.Search(extent.Key)
		seed, _ := dataset.SeedFromETag(v.data.Fingerprint(index).ETag)
		digest := crc32.NewIEEE()
		_, _ = io.CopyBuffer(digest, io.NewSectionReader(dataset.Content(seed), extent.Offset, extent.Length), v.buffer) // Neither side can fail.
		v.expected[extent] = digest.Sum32()
	}
	return v.expected[extent]
}

// verifyPhase compares each read with the dataset, or with what an earlier phase has written.
func (v *verifier) verifyPhase(p *phase, result *outcome) error {
	for taskIndex, t := range p.tasks {
		checksums := result.checksums[taskIndex]
		if len(checksums) != len(t.Extents) {
			return fmt.Errorf("rank %d returned %d checksums, expected %d", t.rankIndex, len(checksums), len(t.Extents))
		}
		for index, extent := range t.Extents {
			if t.Access == rank.AccessWrite {
				v.expected[extent] = checksums[index]
			} else if expected := v.getChecksum(extent); checksums[index] != expected {
				return fmt.Errorf("%w: rank %d read %d bytes at offset %d of %s with CRC-32 %08x, expected %08x",
					target.ErrWrongAnswer, t.rankIndex, extent.Length, extent.Offset, extent.Key, checksums[index], expected)
			}
		}
	}
	return nil
}
