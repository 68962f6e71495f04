package nodehost

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

const joinTokenPrefix = "join-token-"

// getJoinTokenName returns the name under the control prefix. There is one token per address, so restarts add no objects.
func getJoinTokenName(address string) object.Path {
	return object.Path(fmt.Sprintf("%s%x", joinTokenPrefix, sha256.Sum256([]byte(address))))
}

func (d *DocumentStore) putJoinToken(ctx context.Context, address string, incarnation ring.Incarnation) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.ControlRequest)
	defer cancel()
	data := strconv.AppendUint(nil, uint64(incarnation), 10)
	_, err := d.backend.Put(ctx, d.control+getJoinTokenName(address),
		object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}, object.PutOptions{})
	d.logFailure("cannot write the join token", err)
	return err
}

func (d *DocumentStore) getJoinToken(ctx context.Context, address string) (ring.Incarnation, error) {
	data, _, err := d.ReadObject(ctx, getJoinTokenName(address), object.ETag{})
	if errors.Is(err, object.ErrNotFound) {
		return 0, nil
	}
	d.logFailure("cannot read a join token", err)
	incarnation, _ := strconv.ParseUint(string(data), 10, 64) // A damaged token is no joiner's, and is written again.
	return ring.Incarnation(incarnation), err
}
