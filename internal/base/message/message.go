// Package message defines the envelope that nodes exchange. Delivery is best-effort: a message may
// be lost, delayed, reordered or duplicated, and every protocol tolerates that.
package message

import "github.com/domicile-db/domicile/internal/base/txn"

// Message is one datagram. Its slices are immutable once sent, and the receiver may retain them.
type Message struct {
	From, To txn.NodeID
	Kind     Kind
	Public   []byte
	// Personal is the only part that may hold personal values. The transport refuses to carry it
	// between regions.
	Personal []byte
}

// Sender queues a message without blocking. It sets From; To may be the sending node.
type Sender func(Message)
