package rawsocket

import "golang.org/x/sys/unix"

// pollHangup is the poll event for a peer that has closed its side, even if input is still unread.
const pollHangup = unix.POLLRDHUP
