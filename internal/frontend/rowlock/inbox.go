package rowlock

import (
	"bytes"
	"sync"

	"github.com/domicile-db/domicile/internal/base/message"
)

// maxInboxBytes bounds an Inbox. inboxEntryBytes approximates the size of a message without its content.
const maxInboxBytes, inboxEntryBytes = 32 << 20, 128

// Inbox keeps the work on locks off the goroutines that read the logs' messages. It is goroutine-safe.
type Inbox struct {
	// Handle gets the messages in order, one at a time.
	Handle func(message.Message)

	mutex      sync.Mutex
	messages   []message.Message
	byteCount  int
	isDraining bool
}

// Put never blocks. It drops m if the inbox is full, which the protocol treats like a loss in the network.
func (i *Inbox) Put(m message.Message) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.byteCount >= maxInboxBytes {
		return
	}
	m.Public = bytes.Clone(m.Public)
	i.messages, i.byteCount = append(i.messages, m), i.byteCount+inboxEntryBytes+len(m.Public)
	if !i.isDraining {
		i.isDraining = true
		go i.drainMessages()
	}
}

func (i *Inbox) drainMessages() {
	for isDraining := true; isDraining; {
		i.mutex.Lock()
		messages := i.messages
		isDraining = len(messages) > 0
		i.messages, i.byteCount, i.isDraining = nil, 0, isDraining
		i.mutex.Unlock()
		for _, m := range messages {
			i.Handle(m)
		}
	}
}
