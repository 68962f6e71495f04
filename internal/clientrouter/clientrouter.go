// Package clientrouter gives the module's own commands the router of a client, for calls that the public API does not have.
package clientrouter

import "github.com/loxbridge/ringcache/internal/native/router"

// Get returns the router of a *client.Client. Package client sets it, and so cannot be imported here.
var Get func(client any) *router.Router
