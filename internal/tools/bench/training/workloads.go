package training

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/bench/training/rank"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// The names of the phases. Each starts new clients, so only the workers' cache is ever warm.
const (
	phaseCold   = "cold"
	phaseWarm   = "warm"
	phaseSave   = "save"
	phaseReload = "reload"
)

// shape is how the ranks of a workload consume their requests.
type shape struct {
	rankCount, readerCount int
	computeTime            time.Duration
	// prefetchSteps is how many steps the readers may run ahead of the accelerators.
	prefetchSteps int
}

// task is one request to one reader of one rank. A step starts when all its tasks are done.
type task struct {
	rank.Request
	rankIndex, readerIndex, stepIndex int
}

// phase is one measured pass over the data. Its tasks are in the order of their steps.
type phase struct {
	shape
	name  string
	tasks []task
}

// plan is a workload at one scale and seed. data is nil if the phases write what they read.
type plan struct {
	data   *dataset.Dataset
	phases []phase
}

type workload struct {
	name     string
	makePlan func(parameters) (plan, error)
}

// parameters are the inputs of a plan.
type parameters struct {
	name  string
	scale float64
	seed  int64
}

// The training workloads have MLPerf Storage's file sizes, readers and rates per accelerator, with fewer steps.
// journal/training-benchmark.md says how each is scaled. A change makes earlier results incomparable.
var workloads = []workload{
	{"unet3d", sampleFiles{
		shape:   shape{rankCount: 2, readerCount: 4, computeTime: 323 * time.Millisecond / 7, prefetchSteps: 8},
		minSize: 28_300_000, maxSize: 264_900_000, batchSize: 1, stepCount: 8,
	}.makePlan},
	{"retinanet", sampleFiles{
		shape:   shape{rankCount: 8, readerCount: 8, computeTime: 47550 * time.Microsecond, prefetchSteps: 16},
		minSize: 322_957, maxSize: 322_957, batchSize: 24, stepCount: 32,
	}.makePlan},
	{"cosmoflow", sampleFiles{
		shape:   shape{rankCount: 4, readerCount: 4, computeTime: 3500 * time.Microsecond, prefetchSteps: 8},
		minSize: 2_710_000, maxSize: 2_950_000, batchSize: 1, stepCount: 128,
	}.makePlan},
	{"resnet50", makeRecordPlan},
	{"checkpoint", makeCheckpointPlan},
	{"model", makeSequentialModelPlan},
	{"model-tensors", makeTensorModelPlan},
}

// ListWorkloads returns the names of the workloads.
func ListWorkloads() (names []string) {
	for _, w := range workloads {
		names = append(names, w.name)
	}
	return names
}

func (p parameters) applyScale(count int) int { return max(1, int(math.Round(float64(count)*p.scale))) }

// planReads returns a cold and a warm phase. makeTasks gets the whole files, in a new order for each phase.
func (p parameters) planReads(s shape, spec dataset.Spec, makeTasks func(files []rank.Extent) []task) (plan, error) {
	spec.Prefix, spec.Seed, spec.FanOut = p.name+"/", p.seed, 1000
	data, err := dataset.New(spec)
	if err != nil {
		return plan{}, err
	}
	result, random := plan{data: data}, rand.New(rand.NewPCG(uint64(p.seed), 0))
	for _, name := range []string{phaseCold, phaseWarm} {
		var files []rank.Extent
		for _, index := range random.Perm(int(data.Count)) {
			size := data.Fingerprint(int64(index)).Size
			files = append(files, rank.Extent{Key: data.Key(int64(index)), FileSize: size, Length: size})
		}
		result.phases = append(result.phases, phase{s, name, makeTasks(files)})
	}
	return result, nil
}

// sampleFiles has one sample in each file. As in PyTorch's DataLoader, the readers of a rank take whole batches in turn.
type sampleFiles struct {
	shape
	minSize, maxSize     int64
	batchSize, stepCount int
}

func (w sampleFiles) makePlan(p parameters) (plan, error) {
	spec := dataset.Spec{Count: int64(p.applyScale(w.stepCount) * w.rankCount * w.batchSize), MinSize: w.minSize, MaxSize: w.maxSize}
	return p.planReads(w.shape, spec, func(files []rank.Extent) (tasks []task) {
		for batch := range slices.Chunk(files, w.batchSize) {
			stepIndex := len(tasks) / w.rankCount
			request := rank.Request{Access: rank.AccessWhole, Extents: batch}
			tasks = append(tasks, task{request, len(tasks) % w.rankCount, stepIndex % w.readerCount, stepIndex})
		}
		return tasks
	})
}

// makeRecordPlan is ResNet-50. As in tf.data, each batch of 400 records interleaves one open file for each reader.
func makeRecordPlan(p parameters) (plan, error) {
	const fileSize, stepsPerFile, stepBytes = 1251 * 114_660, 25, 50 * 114_660
	s := shape{rankCount: 2, readerCount: 8, computeTime: 224 * time.Millisecond / 8, prefetchSteps: 2}
	stepCount, streamCount := p.applyScale(stepsPerFile), s.rankCount*s.readerCount
	spec := dataset.Spec{Count: int64((stepCount + stepsPerFile - 1) / stepsPerFile * streamCount), MinSize: fileSize}
	return p.planReads(s, spec, func(files []rank.Extent) (tasks []task) {
		for stepIndex := range stepCount {
			for streamIndex := range streamCount {
				extent := files[stepIndex/stepsPerFile*streamCount+streamIndex]
				extent.Offset, extent.Length = int64(stepIndex%stepsPerFile*stepBytes), stepBytes
				if stepIndex%stepsPerFile == stepsPerFile-1 {
					extent.Length = fileSize - extent.Offset
				}
				request := rank.Request{Access: rank.AccessSequential, CallSize: 256 << 10, Extents: []rank.Extent{extent}}
				tasks = append(tasks, task{request, streamIndex % s.rankCount, streamIndex / s.rankCount, stepIndex})
			}
		}
		return tasks
	})
}

// hostShape is one host's ranks, each of which waits for one request.
var hostShape = shape{rankCount: 8, readerCount: 1, prefetchSteps: 1}

const bulkCallSize = 8 << 20

// makeHostTasks gives each rank of hostShape one request.
func makeHostTasks(access rank.Access, callSize int64, getExtents func(rankIndex int) []rank.Extent) (tasks []task) {
	for rankIndex := range hostShape.rankCount {
		request := rank.Request{Access: access, CallSize: callSize, Extents: getExtents(rankIndex)}
		tasks = append(tasks, task{Request: request, rankIndex: rankIndex})
	}
	return tasks
}

// makeCheckpointPlan is 1/64 of MLPerf Storage's checkpoint of 105 GB from eight processes.
func makeCheckpointPlan(p parameters) (plan, error) {
	size := int64(p.applyScale(105e9 / 64 / 8))
	getExtents := func(rankIndex int) []rank.Extent {
		return []rank.Extent{{Key: fmt.Sprintf("%s/step-100/rank-%d.pt", p.name, rankIndex), FileSize: size, Length: size}}
	}
	return plan{phases: []phase{
		{hostShape, phaseSave, makeHostTasks(rank.AccessWrite, bulkCallSize, getExtents)},
		{hostShape, phaseReload, makeHostTasks(rank.AccessSequential, bulkCallSize, getExtents)},
	}}, nil
}

// A model is a safetensors file with half of the layers of Llama 3.2 1B in bfloat16.
const modelHeaderSize, modelLayerCount = 16_808, 8

var (
	// layerTensorSizes are in file order, which is by name: input_layernorm, the MLP's down, gate and up,
	// post_attention_layernorm, and the attention's k, o, q and v.
	layerTensorSizes = []int64{4 << 10, 32 << 20, 32 << 20, 32 << 20, 4 << 10, 2 << 20, 8 << 20, 8 << 20, 2 << 20}
	// layerLoadOrder is the order of the modules: q, k, v, o, gate, up, down and the two norms.
	layerLoadOrder = []int{7, 5, 8, 6, 2, 3, 1, 0, 4}
)

// listTensors returns the header and the tensors in the order of loading, and the file's size.
func listTensors(layerCount int) (extents []rank.Extent, size int64) {
	extents, size = []rank.Extent{{Length: modelHeaderSize}}, modelHeaderSize
	for range layerCount {
		var layer []rank.Extent
		for _, length := range layerTensorSizes {
			layer, size = append(layer, rank.Extent{Offset: size, Length: length}), size+length
		}
		for _, index := range layerLoadOrder {
			extents = append(extents, layer[index])
		}
	}
	return extents, size
}

func makeSequentialModelPlan(p parameters) (plan, error) {
	_, size := listTensors(p.applyScale(modelLayerCount))
	return p.planReads(hostShape, dataset.Spec{Count: 1, MinSize: size}, func(files []rank.Extent) []task {
		return makeHostTasks(rank.AccessSequential, bulkCallSize, func(int) []rank.Extent { return files })
	})
}

func makeTensorModelPlan(p parameters) (plan, error) {
	tensors, size := listTensors(p.applyScale(modelLayerCount))
	return p.planReads(hostShape, dataset.Spec{Count: 1, MinSize: size}, func(files []rank.Extent) []task {
		for index := range tensors {
			tensors[index].Key, tensors[index].FileSize = files[0].Key, size
		}
		return makeHostTasks(rank.AccessRandom, 0, func(int) []rank.Extent { return tensors })
	})
}

func (p *phase) countSteps() int { return p.tasks[len(p.tasks)-1].stepIndex + 1 }

func (p *phase) countBytes() (byteCount int64) {
	for _, t := range p.tasks {
		for _, extent := range t.Extents {
			byteCount += extent.Length
		}
	}
	return byteCount
}

// getBufferSize returns the most bytes that a reader holds at once.
func (p *phase) getBufferSize() (size int64) {
	for _, t := range p.tasks {
		for _, extent := range t.Extents {
			size = max(size, extent.Length)
		}
		if t.Access == rank.AccessSequential {
			return t.CallSize
		}
	}
	return size
}
