package main

import (
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/router"
)

func printPrefixStatus(*cobra.Command, *router.Router, object.Path) error {
	return object.ErrNotImplemented
}
