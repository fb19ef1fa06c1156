package transport

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// PreambleSize is the encoded size of a Preamble in bytes.
	PreambleSize = 40

	preambleMagic = "DMCL"
	// clusterIDCallFlag is the only defined bit of the flags field.
	clusterIDCallFlag = 1
)

// Preamble is the first thing that the dialer writes on a peer connection. Every release must keep its layout.
type Preamble struct {
	// WireVersion is the version of the framing and the message payloads. For 0, Append writes clusterversion.GetActive.
	WireVersion clusterversion.Version
	// Source and Destination are processes.
	Source, Destination txn.NodeID
	// ClusterID is that of Source. Destination closes the connection if it has another, unless
	// IsClusterIDCall is set: that Call is how processes learn each other's IDs.
	ClusterID       ClusterID
	IsClusterIDCall bool
	// The other fields are 0 on a connection between the processes themselves, except that a membership exchange
	// gives any virtual node of its region as SourceVirtualNode. Source is unique only within that region.
	SourceVirtualNode, DestinationVirtualNode txn.NodeID
	SourceIncarnation, DestinationIncarnation uint32
}

func (p Preamble) getSourceEndpoint() Endpoint {
	return Endpoint{Host: p.Source, Incarnation: p.SourceIncarnation}
}

// Append appends the PreambleSize bytes of p to buffer.
func (p Preamble) Append(buffer []byte) []byte {
	buffer = append(buffer, preambleMagic...)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(cmp.Or(p.WireVersion, clusterversion.GetActive())))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(p.Source))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(p.Destination))
	var flags uint16
	if p.IsClusterIDCall {
		flags = clusterIDCallFlag
	}
	buffer = binary.BigEndian.AppendUint16(buffer, flags)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(p.SourceVirtualNode))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(p.DestinationVirtualNode))
	buffer = binary.BigEndian.AppendUint32(buffer, p.SourceIncarnation)
	buffer = binary.BigEndian.AppendUint32(buffer, p.DestinationIncarnation)
	return append(buffer, p.ClusterID[:]...)
}

// ReadPreamble reads exactly PreambleSize bytes from reader and validates all but WireVersion, so that a proxy can forward any.
func ReadPreamble(reader io.Reader) (Preamble, error) {
	var data [PreambleSize]byte
	if _, err := io.ReadFull(reader, data[:]); err != nil {
		return Preamble{}, fmt.Errorf("read preamble: %w", err)
	}
	if string(data[:4]) != preambleMagic {
		return Preamble{}, fmt.Errorf("preamble does not start with %q", preambleMagic)
	}
	version := binary.BigEndian.Uint16(data[4:])
	if version == 0 || version > math.MaxUint8 {
		return Preamble{}, fmt.Errorf("preamble has wire version %d, expected 1 to %d", version, math.MaxUint8)
	}
	flags := binary.BigEndian.Uint16(data[10:])
	if flags&^clusterIDCallFlag != 0 {
		return Preamble{}, fmt.Errorf("preamble has flags %#x, expected 0 or %#x", flags, clusterIDCallFlag)
	}
	return Preamble{
		WireVersion: clusterversion.Version(version),
		Source:      txn.NodeID(binary.BigEndian.Uint16(data[6:])),
		Destination: txn.NodeID(binary.BigEndian.Uint16(data[8:])),

		ClusterID:       ClusterID(data[24:]),
		IsClusterIDCall: flags == clusterIDCallFlag,

		SourceVirtualNode:      txn.NodeID(binary.BigEndian.Uint16(data[12:])),
		DestinationVirtualNode: txn.NodeID(binary.BigEndian.Uint16(data[14:])),
		SourceIncarnation:      binary.BigEndian.Uint32(data[16:]),
		DestinationIncarnation: binary.BigEndian.Uint32(data[20:]),
	}, nil
}
