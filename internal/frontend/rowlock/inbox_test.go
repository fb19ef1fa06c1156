package rowlock

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
)

func TestBlockedInboxDropsMessagesAndDelaysNoSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var handled []byte
		release, content := make(chan struct{}), make([]byte, maxInboxBytes/2)
		inbox := Inbox{Handle: func(m message.Message) {
			<-release
			handled = append(handled, m.Public[0])
		}}
		for index := range byte(5) {
			content[0] = index
			inbox.Put(message.Message{Public: content})
			synctest.Wait()
		}
		close(release)
		synctest.Wait()
		require.Equal(t, []byte{0, 1, 2}, handled)
	})
}
