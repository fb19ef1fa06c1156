//go:build !linux

package netbatch

import (
	"net"

	"github.com/domicile-db/domicile/internal/base/stagetime"
)

// Poller does nothing on this system.
type Poller struct{ Meter stagetime.Meter }

// NewPoller returns a Poller.
func NewPoller(Config) (*Poller, error) { return &Poller{}, nil }

// Adopt returns connection.
func (*Poller) Adopt(connection net.Conn) net.Conn { return connection }

// Close does nothing.
func (*Poller) Close() error { return nil }

// BypassScheduler returns connection.
func BypassScheduler(connection net.Conn) net.Conn { return connection }
