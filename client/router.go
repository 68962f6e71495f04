package client

import (
	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/native/router"
)

func init() {
	clientrouter.Get = func(client any) *router.Router { return client.(*Client).router }
}
