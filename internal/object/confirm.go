package object

import "context"

// A Confirmer reaches the client of a mutation. Every mutation of a path through the cache needs one; a store ignores it.
type Confirmer interface {
	// ConfirmClient makes a round trip to the client. A nil result proves that the client was still waiting for the
	// response at some time during the call. The request body must have been read to its end.
	ConfirmClient() error
}

// LocalCaller is the Confirmer of a mutation whose client is in this process: it waits until the context ends.
var LocalCaller Confirmer = localCaller{}

type localCaller struct{}

func (localCaller) ConfirmClient() error { return nil }

// ErrNoConfirmer is the result of a mutation through the cache whose options have a nil Confirmer.
var ErrNoConfirmer = ErrInvalidArgument.Withf("the options of the mutation have no Confirmer")

// ConfirmClient returns nil only if the client that started a mutation, through any number of endpoints and workers,
// was still waiting at some time during the call. Otherwise it returns ErrUnavailable, or ErrNoConfirmer.
//
// ctx.Err alone proves nothing on a server: a disconnect can be queued behind the request, or lost in a partition.
func ConfirmClient(ctx context.Context, confirmer Confirmer) error {
	if confirmer == nil {
		return ErrNoConfirmer
	}
	err := ctx.Err()
	if err == nil {
		err = confirmer.ConfirmClient()
	}
	if err != nil {
		return ErrUnavailable.Withf("the client stopped waiting: %v", err)
	}
	return nil
}
