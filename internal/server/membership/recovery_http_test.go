package membership

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/recovery"
)

func TestLossNoticeOfTheLargestClusterFitsInARequest(t *testing.T) {
	action := recovery.Action{LossNotice: &recovery.LossNotice{KeyIDs: slices.Repeat([]filecipher.KeyID{filecipher.GenerateKey().GetID()}, config.MaxNodeCount)}}
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, RecoveryPath, bytes.NewReader(encodeJSON(action))), httptest.NewRecorder()
	request.Header.Set("Content-Type", jsonContentType)
	newPostHandler(func(context.Context, recovery.Action) error { return nil }, func(http.ResponseWriter, *http.Request) {})(response, request)
	require.Equal(t, http.StatusOK, response.Code)
}
