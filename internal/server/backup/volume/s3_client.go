package volume

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// idleTimeout ends a request that transfers nothing. A large body on a slow link may take much longer.
	idleTimeout = 30 * time.Second
	// maxIdleConnectionCount exceeds the number of shards that a repository changes at once.
	maxIdleConnectionCount = 128
)

// BucketLocation is a parsed S3 URL.
type BucketLocation struct {
	Server
	// Prefix has no leading or trailing slash.
	Bucket, Prefix string
}

// Server selects an S3 service. Endpoint is "" for Amazon's.
type Server struct{ Region, Endpoint string }

// ParseBucketLocation parses a location that satisfies IsBucket.
func ParseBucketLocation(location string) (BucketLocation, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil {
		// The location may hold a secret.
		return BucketLocation{}, errors.New("expected s3://BUCKET/PREFIX?region=REGION[&endpoint=URL], without credentials")
	}
	query := parsed.Query()
	l := BucketLocation{Server{query.Get("region"), query.Get("endpoint")}, parsed.Host, strings.Trim(path.Clean("/"+parsed.Path), "/")}
	query.Del("region")
	query.Del("endpoint")
	if l.Bucket == "" || l.Region == "" || len(query) > 0 || l.Endpoint != "" && !strings.HasPrefix(l.Endpoint, "http://") && !strings.HasPrefix(l.Endpoint, "https://") {
		return BucketLocation{}, errors.New("expected s3://BUCKET/PREFIX?region=REGION[&endpoint=URL]")
	}
	return l, nil
}

// clients holds the *s3.Client of each Server.
var clients sync.Map

func (s Server) getClient() *s3.Client {
	if client, exists := clients.Load(s); exists {
		return client.(*s3.Client)
	}
	options := s3.Options{
		Region: s.Region, Credentials: aws.CredentialsProviderFunc(readCredentials),
		HTTPClient: bufferingClient{awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
		})},
		// A conditional write gets the first code while the outcome of another is open. The second is a 404 without an S3 error.
		Retryer: retry.AddWithErrorCodes(retry.NewStandard(func(o *retry.StandardOptions) { o.RateLimiter = ratelimit.None }), "ConditionalRequestConflict", "NotFound"),
	}
	if s.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &s.Endpoint, true
	}
	client, _ := clients.LoadOrStore(s, s3.New(options))
	return client.(*s3.Client)
}

// bufferingClient receives the whole body within an attempt, so that the SDK repeats a request whose response breaks off.
type bufferingClient struct{ s3.HTTPClient }

func (c bufferingClient) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(errIdle) })
	defer timer.Stop()
	if request = request.WithContext(ctx); request.ContentLength > 0 {
		request.Body = watchedBody{request.Body, timer}
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(watchedBody{response.Body, timer})
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	} else if response.StatusCode < http.StatusMultipleChoices && isForeignSuccess(request, response.StatusCode, body) {
		return nil, errForeignResponse
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// isForeignSuccess covers the requests for which the SDK accepts any body, and whose false success would keep an erased secret.
func isForeignSuccess(request *http.Request, status int, body []byte) bool {
	if request.Method == http.MethodDelete {
		return status != http.StatusNoContent
	}
	var root struct{ XMLName xml.Name }
	return request.URL.Query().Has("versioning") && (xml.Unmarshal(body, &root) != nil || root.XMLName.Local != "VersioningConfiguration")
}

var errIdle = fmt.Errorf("the request has transferred nothing for %v", idleTimeout)

// watchedBody restarts the timer of idleTimeout with each read.
type watchedBody struct {
	io.ReadCloser
	timer *time.Timer
}

func (b watchedBody) Read(data []byte) (int, error) {
	defer b.timer.Reset(idleTimeout)
	return b.ReadCloser.Read(data)
}

func readCredentials(context.Context) (aws.Credentials, error) {
	const idVariable, secretVariable = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"
	credentials := aws.Credentials{AccessKeyID: os.Getenv(idVariable), SecretAccessKey: os.Getenv(secretVariable), SessionToken: os.Getenv("AWS_SESSION_TOKEN")}
	if !credentials.HasKeys() {
		return credentials, fmt.Errorf("the node's environment lacks %s or %s", idVariable, secretVariable)
	}
	return credentials, nil
}
