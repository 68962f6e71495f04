package blockcache

import (
	"container/list"
	"fmt"
	"sync"
	"time"
)

// operationTimer knows how long the operations in progress have run.
type operationTimer struct {
	mutex sync.Mutex
	// starts has the time.Time at which each operation in progress started, oldest first.
	starts list.List
}

func (d *operationTimer) startOperation() *list.Element {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.starts.PushBack(time.Now())
}

func (d *operationTimer) endOperation(operation *list.Element) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.starts.Remove(operation)
}

// getAges returns for how long the oldest and the newest operation have run, or zeros.
func (d *operationTimer) getAges() (oldest, newest time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.starts.Len() == 0 {
		return 0, 0
	}
	return time.Since(d.starts.Front().Value.(time.Time)), time.Since(d.starts.Back().Value.(time.Time))
}

// diskSlots bounds the disk operations of one kind.
type diskSlots struct {
	operationTimer
	tokens chan struct{}
}

// acquire fails if the disk is so slow that the store is the better source. It does not wait for a disk that hangs.
func (d *diskSlots) acquire() (*list.Element, error) {
	select {
	case d.tokens <- struct{}{}:
	default:
		if _, newest := d.getAges(); newest >= diskQueueTimeout {
			return nil, fmt.Errorf("%d operations have not ended within %v", cap(d.tokens), newest)
		}
		select {
		case d.tokens <- struct{}{}:
		case <-time.After(diskQueueTimeout):
			return nil, fmt.Errorf("%d operations have kept another waiting for %v", cap(d.tokens), diskQueueTimeout)
		}
	}
	return d.startOperation(), nil
}

func (d *disk) acquireReader() (*list.Element, error) {
	if age, _ := d.readers.getAges(); age >= diskReadTimeout {
		return nil, errReadTimeout
	}
	return d.readers.acquire()
}

func (d *diskSlots) release(slot *list.Element) {
	d.endOperation(slot)
	<-d.tokens
}
