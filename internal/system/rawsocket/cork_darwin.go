package rawsocket

// setCork does nothing, because macOS has no TCP_CORK.
func (c *Conn) setCork(bool) {}
