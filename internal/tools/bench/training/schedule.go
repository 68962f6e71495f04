package training

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/tools/bench/training/rank"
)

// outcome is what the execution of a phase has recorded.
type outcome struct {
	elapsed time.Duration
	// stepWaits has, for each step, the time for which the accelerators waited for the last of its tasks.
	stepWaits []time.Duration
	// checksums and finishTimes are indexed like the phase's tasks. The times count from the start.
	checksums   [][]uint32
	finishTimes []time.Duration
}

// step is the state of one step. Readers wait for isAllowed, and the accelerators for isReady.
type step struct {
	isAllowed, isReady chan struct{}
	pendingTaskCount   atomic.Int64
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// execute runs the phase on connections, which are indexed by rank and reader. The accelerators synchronize after each
// step, so they are simulated together: a step's computation starts when every rank has its batch.
func (p *phase) execute(ctx context.Context, connections [][]net.Conn) (*outcome, error) {
	steps, queues := make([]step, p.countSteps()), map[net.Conn][]int{}
	for index := range steps {
		steps[index].isAllowed, steps[index].isReady = make(chan struct{}), make(chan struct{})
		if index < p.prefetchSteps {
			close(steps[index].isAllowed)
		}
	}
	for index, t := range p.tasks {
		steps[t.stepIndex].pendingTaskCount.Add(1)
		connection := connections[t.rankIndex][t.readerIndex]
		queues[connection] = append(queues[connection], index)
	}
	result := &outcome{checksums: make([][]uint32, len(p.tasks)), finishTimes: make([]time.Duration, len(p.tasks))}
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for connection, queue := range queues {
		group.Go(func() error {
			defer context.AfterFunc(ctx, func() { connection.Close() })()
			encoder, decoder := json.NewEncoder(connection), json.NewDecoder(connection)
			for _, index := range queue {
				t, response := p.tasks[index], rank.Response{}
				if err := waitForClose(ctx, steps[t.stepIndex].isAllowed); err != nil {
					return err
				}
				if err := errors.Join(encoder.Encode(t.Request), decoder.Decode(&response)); err != nil {
					return fmt.Errorf("rank %d: %w", t.rankIndex, err)
				} else if response.Error != "" {
					return fmt.Errorf("rank %d: %s", t.rankIndex, response.Error)
				}
				result.checksums[index], result.finishTimes[index] = response.Checksums, time.Since(start)
				if steps[t.stepIndex].pendingTaskCount.Add(-1) == 0 {
					close(steps[t.stepIndex].isReady)
				}
			}
			return nil
		})
	}
	group.Go(func() error { return p.simulateAccelerators(ctx, steps, start, result) })
	return result, group.Wait()
}

// simulateAccelerators keeps the ideal time at which each step ends, so that late timers are not taken for stalls.
func (p *phase) simulateAccelerators(ctx context.Context, steps []step, start time.Time, result *outcome) error {
	taskIndex := 0
	for index := range steps {
		if err := waitForClose(ctx, steps[index].isReady); err != nil {
			return err
		}
		if next := index + p.prefetchSteps; next < len(steps) {
			close(steps[next].isAllowed)
		}
		var wait time.Duration
		for ; taskIndex < len(p.tasks) && p.tasks[taskIndex].stepIndex == index; taskIndex++ {
			wait = max(wait, result.finishTimes[taskIndex]-result.elapsed)
		}
		result.stepWaits, result.elapsed = append(result.stepWaits, wait), result.elapsed+wait+p.computeTime
		time.Sleep(result.elapsed - time.Since(start))
	}
	return nil
}
