package pgwire

import "github.com/domicile-db/domicile/internal/frontend/gateway"

func (s *fakeSession) BeginRead(*gateway.DirectRead) bool { return false }

func (s *fakeSession) PollRead(output []byte) ([]byte, int, gateway.ReadStatus) {
	return output, 0, gateway.ReadDeclined
}
