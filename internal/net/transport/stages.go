package transport

import "github.com/domicile-db/domicile/internal/base/stagetime"

// ListStages returns the totals of the links that have been the busiest in each direction. One reading for each peer would grow with the cluster.
func (t *Transport) ListStages() []stagetime.Reading {
	sending, receiving := stagetime.Reading{Stage: "peer_send"}, stagetime.Reading{Stage: "peer_receive"}
	for node := range t.peers {
		if p := t.peers[node].Load(); p != nil {
			sending.BusyTime = max(sending.BusyTime, p.sendMeter.GetReading("", "").BusyTime)
			receiving.BusyTime = max(receiving.BusyTime, p.receiveMeter.GetReading("", "").BusyTime)
		}
	}
	return []stagetime.Reading{sending, receiving}
}
