package worker

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
)

// storeKeyCheckInterval is how long clients can use a key after the worker has stopped signing with it.
const storeKeyCheckInterval = 500 * time.Millisecond

// followStoreKey keeps the client key of a worker without a keys file equal to its key for the store, until ctx ends.
// Otherwise a key that was revoked at the store would keep its access through the worker's new one.
func (w *worker) followStoreKey(ctx context.Context) {
	keys, isRotating := w.config.Keys.(*auth.KeySet)
	for isRotating && ctx.Err() == nil {
		if own, err := w.store.GetCredentials(ctx); err == nil && own.SessionToken == "" {
			if keys.Replace(auth.Keyring{own.AccessKeyID: auth.NewUnrestrictedKey(own.AccessKeyID, own.SecretAccessKey)}) {
				w.config.Logger.Info("the key for the store has changed, and is now the only client key", "id", own.AccessKeyID)
			}
		} else if err == nil && keys.Replace(nil) {
			w.config.Logger.Error("the key for the store is now temporary, so no client key is left: set --keys-file")
		}
		_ = clock.Sleep(ctx, storeKeyCheckInterval)
	}
}
