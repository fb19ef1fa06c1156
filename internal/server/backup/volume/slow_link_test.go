package volume

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// slowConnection delays each read and write of the client.
type slowConnection struct {
	net.Conn
	delay time.Duration
}

const slowChunkBytes = 32 << 10

func (c slowConnection) Read(data []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Read(data[:min(len(data), slowChunkBytes)])
}

func (c slowConnection) Write(data []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(data)
}

// pipeListener accepts the connections that it is sent, until it is closed.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { return nil }
func (l pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

// The clock is simulated, and the connections are in memory.
func TestRequestTimesOutOnlyWithoutProgress(t *testing.T) {
	for delay, isCompleted := range map[time.Duration]bool{idleTimeout / 10: true, 2 * idleTimeout: false} {
		synctest.Test(t, func(t *testing.T) {
			content, listener := make([]byte, 32*slowChunkBytes), make(pipeListener)
			go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) { //nolint:errcheck // it ends with the listener
				w.Header().Set("ETag", "tag")
				if _, err := io.Copy(io.Discard, request.Body); err == nil && request.Method == http.MethodGet {
					_, _ = w.Write(content)
				}
			}))
			defer time.Sleep(10 * delay)
			defer close(listener)
			options := Server{Region: "slow", Endpoint: "http://127.0.0.1:1"}.getClient().Options()
			options.Credentials, options.Retryer = aws.AnonymousCredentials{}, aws.NopRetryer{}
			options.HTTPClient = bufferingClient{options.HTTPClient.(bufferingClient).HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(func(transport *http.Transport) {
				transport.DisableKeepAlives, transport.Proxy = true, nil
				transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
					client, server := net.Pipe()
					listener <- server
					return slowConnection{client, delay}, nil
				}
			})}
			d := bucketDirectory{BucketLocation: BucketLocation{Bucket: "backups"}, client: s3.New(options)}
			writeErr := d.ReplaceFile("", "increment", content)
			read, readErr := d.ReadFile("increment")
			if isCompleted {
				require.NoError(t, writeErr)
				require.NoError(t, readErr)
				require.True(t, bytes.Equal(content, read))
			} else {
				require.Error(t, writeErr)
				require.Error(t, readErr)
			}
		})
	}
}
