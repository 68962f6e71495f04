package store

import (
	"bytes"
	"crypto/md5"
	"errors"
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// The probe sends several HEADs during a PUT, because the first can overtake it.
	overlappingHeadCount, overlappingHeadInterval = 3, 30 * time.Millisecond
	// blockedHeadTimeout is how long the PUT stays open for one HEAD. It is below defaultReadTimeout.
	blockedHeadTimeout = time.Second
)

// callbackReader is an empty reader that calls its function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// checkReadDuringPut pauses a conditional PUT of a new key halfway, and sends HEADs meanwhile. A HEAD that finds the key
// has waited for the rest of the body. One that is only slow does not find it.
func (p *prober) checkReadDuringPut(isBlocked *bool) error {
	path, content := p.addPath("object"), make([]byte, 2*encodedChunkSize)
	var lateResult chan error
	pause := callbackReader(func() {
		for range overlappingHeadCount {
			time.Sleep(overlappingHeadInterval)
			result := make(chan error, 1)
			go func() {
				_, err := p.backend.Head(p.ctx, path)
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
	_, err := p.backend.Put(p.ctx, path, object.Body{
		Reader: io.MultiReader(bytes.NewReader(content[:encodedChunkSize]), pause, bytes.NewReader(content[encodedChunkSize:])),
		Size:   int64(len(content)), MD5: digest[:],
	}, object.PutOptions{Conditions: object.WriteConditions{IfNoneMatch: "*"}})
	*isBlocked = lateResult != nil && !errors.Is(<-lateResult, object.ErrNotFound)
	return err
}
