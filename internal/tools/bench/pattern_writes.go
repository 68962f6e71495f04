package bench

import (
	"fmt"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
)

// The phases of the patterns that write from one side at a time.
const phaseWriteThrough, phaseDirect = "write-through", "direct"

// replacePattern scans a table again and again, with a listing of each partition and a read of each file, while a
// writer replaces one partition after another.
var replacePattern = pattern{adjust: usePartitions, newWorkload: func(p *phase) workload {
	p.addMutables(p.files, 1)
	p.files.trackReads()
	p.streams = []writeStream{{files: p.files.mutables, isWriteThrough: p.name == phaseWriteThrough, isOrdered: true}}
	const stepCount = 1 + filesPerPartition
	return func(c *caller, sequence int64) meter.Outcome {
		d := p.files.getSubdirectory(sequence / stepCount % p.files.dataset.CountDirectories())
		if step := sequence % stepCount; step > 0 {
			return c.readFile(p.files.getFile(d.first + step - 1))
		}
		return c.listDirectory(d, nil)
	}
}}

// addExtra adds an absent path to the end of d, for a writer to create.
func (p *phase) addExtra(d *directory) *mutableFile {
	path := d.prefix + object.Path(fmt.Sprintf("new-%09d", len(d.extras)))
	extra := newMutableFile(path, object.Fingerprint{Size: p.FileSize}, false, !p.IsTTLCache)
	extra.keyNumber = p.files.getFile(d.end - 1).keyNumber
	d.extras = append(d.extras, extra)
	return extra
}

// estimateWriteCount returns more than the number of writes in the phase, up to a million.
func (p *phase) estimateWriteCount() int64 {
	return int64(min(2*p.WriteRate*(p.Ramp+p.Duration).Seconds(), 1e6)) + 10
}

// newObjectPattern creates one object after another, and sends every read to the latest that was acknowledged.
var newObjectPattern = pattern{newWorkload: func(p *phase) workload {
	var latest atomic.Pointer[mutableFile]
	stream := writeStream{isWriteThrough: p.name == phaseWriteThrough, isOrdered: true, onAcknowledged: latest.Store}
	d := p.files.getDirectory()
	for range p.estimateWriteCount() {
		stream.files = append(stream.files, p.addExtra(d))
	}
	p.streams = []writeStream{stream}
	p.addFigures = func(report *meter.Report) {
		readCount := report.StoreRequests["GetObject"] + report.StoreRequests["HeadObject"]
		writeCount := report.GetCounts(meter.WriteThrough).Count + report.GetCounts(meter.WriteDirect).Count
		servedCount := report.GetCounts(meter.ReadFirst).Count
		report.SetFigure("shown_percent", meter.Divide(100*servedCount, writeCount))
		report.SetFigure("store_reads_per_shown_object", meter.Divide(readCount, servedCount))
	}
	return func(c *caller, _ int64) meter.Outcome {
		if m := latest.Load(); m != nil {
			return c.readFile(m.getFile())
		}
		return c.readFile(p.files.getFile(0))
	}
}}

// logTailPattern follows many commit logs, as streaming readers of Delta tables do. A reader asks for the next commit
// until it exists, and lists its log once in ten polls. The commits are written straight to the store.
var logTailPattern = pattern{adjust: usePartitions, newWorkload: func(p *phase) workload {
	logCount := p.files.dataset.CountDirectories()
	logs, cursors, stream := make([]*directory, logCount), make([]atomic.Int64, logCount), writeStream{isOrdered: true}
	for index := range logCount {
		logs[index] = p.files.getSubdirectory(index)
	}
	for index := range logCount + p.estimateWriteCount() {
		stream.files = append(stream.files, p.addExtra(logs[index%logCount]))
	}
	p.streams = []writeStream{stream}
	choose := p.chooseUniform(logCount)
	return func(c *caller, sequence int64) meter.Outcome {
		index := choose(sequence)
		log, cursor := logs[index], cursors[index].Load()
		if sequence%10 == 0 {
			return c.listDirectory(log, nil)
		}
		outcome := c.readFile(log.extras[cursor%int64(len(log.extras))].getFile())
		if outcome.ByteCount > 0 {
			cursors[index].CompareAndSwap(cursor, cursor+1)
		}
		return outcome
	}
}}
