package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func TestStatusNeedsTheSessionOfASingleUseLink(t *testing.T) {
	handler, linkPath := newHandler(func(context.Context, *apiv1.StudioPage) *admin.ClusterStatus {
		return &admin.ClusterStatus{Warnings: []string{"example"}}
	})
	sendRequest := func(method, path, token string) *httptest.ResponseRecorder {
		request, recorder := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(recorder, request)
		return recorder
	}
	page := sendRequest("GET", "/", "")
	require.Contains(t, page.Body.String(), "dashboard.js")
	require.Contains(t, page.Header().Get("Content-Security-Policy"), "default-src 'none'")

	linkToken := strings.TrimPrefix(linkPath, "/#")
	require.Equal(t, http.StatusUnauthorized, sendRequest("GET", "/status", linkToken).Code)
	require.Equal(t, http.StatusUnauthorized, sendRequest("POST", "/session", "wrong").Code)
	session := sendRequest("POST", "/session", linkToken)
	require.Equal(t, http.StatusOK, session.Code)
	require.Equal(t, http.StatusUnauthorized, sendRequest("POST", "/session", linkToken).Code)
	require.Equal(t, http.StatusUnauthorized, sendRequest("GET", "/status", "").Code)
	require.Contains(t, sendRequest("GET", "/status", session.Body.String()).Body.String(), `"warnings":["example"]`)
}
