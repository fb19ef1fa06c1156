package security

import (
	"crypto/subtle"
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
)

// RequireToken answers 401 unless a request carries the HTTP token, as a bearer token or as the password
// of basic authentication. Requests for publicPaths need none.
func (c *Credentials) RequireToken(next http.Handler, publicPaths ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		token, isBearer := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
		if !isBearer {
			_, token, _ = request.BasicAuth()
		}
		if subtle.ConstantTimeCompare([]byte(token), []byte(c.httpToken)) != 1 && !slices.Contains(publicPaths, request.URL.Path) {
			w.Header().Set("WWW-Authenticate", `Basic realm="Domicile"`)
			http.Error(w, "expected the content of "+HTTPTokenFile+" as the bearer token or the password", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// NewHTTPClient returns a client that trusts only the authority in d, and sends the HTTP token.
func (d Directory) NewHTTPClient() (*http.Client, error) {
	authorities, err := d.loadAuthorities()
	if err != nil {
		return nil, err
	}
	token, err := d.ReadSecret(HTTPTokenFile)
	if err != nil {
		return nil, err
	}
	// A kept connection would outlive a restart of its node.
	base := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}
	return &http.Client{Transport: tokenTransport{base, token}}, nil
}

type tokenTransport struct {
	base  http.RoundTripper
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return t.base.RoundTrip(request)
}
