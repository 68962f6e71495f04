package store

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// The probe sends several HEADs during a PUT, because the first can overtake it.
	overlappingHeadCount, overlappingHeadInterval = 3, 30 * time.Millisecond
	// lockConfirmationCount is the number of PUTs, each of which a HEAD must have waited for.
	lockConfirmationCount = 3
	// blockedHeadTimeout is how long the PUT stays open for one HEAD. It is below defaultReadTimeout.
	blockedHeadTimeout = time.Second
	// secondConnectionTimeout is how long the PUT stays open until the HEADs have a connection. It outlasts the idle ones
	// of other workers.
	secondConnectionTimeout = idleConnectionTimeout + time.Second
)

// callbackReader is an empty reader that calls its function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// newSerialClient returns a client whose requests use one connection, if they do not overlap.
func (c *Client) newSerialClient() *Client {
	transport := c.transport.Clone()
	return newClient(c.getControlConfig(), c.sdk.Options(), transport, transport)
}

// checkReadDuringPut takes a store for one with a lock only if every try shows that. When many workers start at once, a
// single HEAD can be late without one.
func (p *prober) checkReadDuringPut(client *Client, isBlocked *bool) (err error) {
	for tryIndex := range lockConfirmationCount {
		if err = p.tryReadDuringPut(client, fmt.Sprintf("%d/object", tryIndex), isBlocked); err != nil || !*isBlocked {
			break
		}
	}
	return err
}

// tryReadDuringPut pauses a conditional PUT of a new key halfway, and sends HEADs meanwhile. A HEAD that finds the key
// has waited for the rest of the body. One that is only slow does not find it. One that waits for a connection would, so
// a HEAD of another key opens that first.
func (p *prober) tryReadDuringPut(client *Client, name string, isBlocked *bool) error {
	path, content, reader := p.addPath(name), make([]byte, 2*encodedChunkSize), client.newSerialClient()
	defer reader.Close()
	var lateResult chan error
	pause := callbackReader(func() {
		if !p.openConnection(reader) {
			return
		}
		for range overlappingHeadCount {
			time.Sleep(overlappingHeadInterval)
			result := make(chan error, 1)
			go func() {
				ctx, cancel := context.WithTimeout(p.ctx, mutationTimeout)
				defer cancel()
				_, err := reader.Head(ctx, path)
				result <- err
			}()
			select {
			case <-result: //nolint:errcheck // any answer shows that the HEAD was not blocked
			case <-time.After(blockedHeadTimeout):
				lateResult = result
				return
			}
		}
	})
	digest := md5.Sum(content)
	_, err := repeatThrottled(p.ctx, p.backend, func() (object.ETag, error) { // p.backend.Put would read the body ahead.
		lateResult = nil
		return client.Put(p.ctx, path, object.Body{
			Reader: io.MultiReader(bytes.NewReader(content[:encodedChunkSize]), pause, bytes.NewReader(content[encodedChunkSize:])),
			Size:   int64(len(content)), MD5: digest[:],
		}, object.PutOptions{Conditions: object.WriteConditions{IfNoneMatch: "*"}})
	})
	*isBlocked = lateResult != nil && !errors.Is(<-lateResult, object.ErrNotFound)
	return err
}

// openConnection reports whether the store has answered reader within secondConnectionTimeout.
func (p *prober) openConnection(reader *Client) bool {
	ctx, cancel := context.WithTimeout(p.ctx, secondConnectionTimeout)
	defer cancel()
	for attemptIndex := 0; ctx.Err() == nil; attemptIndex++ {
		if _, err := reader.Head(ctx, p.prefix+"absent"); ctx.Err() == nil && !isTransient(err) {
			return true
		}
		_ = WaitBeforeRetry(ctx, attemptIndex) // The loop sees that ctx has ended.
	}
	return false
}
