package membership

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Config configures a Machine.
type Config struct {
	Self ring.Member
	Seed uint64
}

// Status describes a Machine to operators.
type Status struct {
	Epoch        uint64
	SettledEpoch uint64
}

// Machine is the membership state of one incarnation.
type Machine struct{}

// New returns a Machine that does nothing until Start.
func New(config Config, host Host, listener Listener) *Machine { return &Machine{} }

// Start joins the ring.
func (m *Machine) Start() {}

// HandleMessage processes a message from a peer.
func (m *Machine) HandleMessage(message *Message) {}

// LeaseExpiry returns the time until which both leases hold.
func (m *Machine) LeaseExpiry() clock.Time { return 0 }

// NoteEpoch reports that a peer is at epoch.
func (m *Machine) NoteEpoch(epoch uint64) {}

// ReportRefused reports that a peer refused a connection.
func (m *Machine) ReportRefused(peer ring.Incarnation) {}

// ReportSlow reports that a peer missed a deadline.
func (m *Machine) ReportSlow(peer ring.Incarnation) {}

// Drain leaves the ring.
func (m *Machine) Drain() {}

// GetStatus returns the current state.
func (m *Machine) GetStatus() Status { return Status{} }
