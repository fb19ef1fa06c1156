// Package s3test starts an S3 server for a test: the SeaweedFS that .ci/install-packages has installed.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The credentials that the server accepts.
const (
	AccessKeyID     = "test-id"
	SecretAccessKey = "test-secret"
)

// PortCount is the number of consecutive ports that a server uses.
const PortCount = 8

// Server is a server on loopback that runs until the end of its test.
type Server struct {
	Client   *s3.Client
	t        *testing.T
	endpoint string
}

// Start starts a server on the ports from basePort.
func Start(t *testing.T, basePort int) *Server {
	sourceDirectory, err := exec.Command("go", "list", "-f", "{{.Dir}}", reflect.TypeFor[Server]().PkgPath()).Output()
	require.NoError(t, err)
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, AccessKeyID, SecretAccessKey), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*i+1))
	}
	command := exec.Command(filepath.Join(strings.TrimSpace(string(sourceDirectory)), "testdata", "seaweedfs", "bin", "weed"), arguments...)
	command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	results := make(chan error, 2)
	go func() {
		// Pdeathsig is sent when the starting thread exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		results <- command.Start()
		results <- command.Wait()
	}()
	require.NoError(t, <-results, "run .ci/install-packages")
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Kill())
		if err := <-results; t.Failed() {
			t.Logf("the S3 server exited with %v:\n%s", err, &output)
		}
		// No flag moves these sockets.
		for port := basePort; port < basePort+PortCount; port++ {
			paths, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", port)) // the pattern is valid
			for _, path := range paths {
				_ = os.Remove(path) // it may be that of another user
			}
		}
	})
	s := &Server{t: t, endpoint: fmt.Sprint("http://127.0.0.1:", basePort)}
	s.Client = s3.New(s3.Options{Region: "test", BaseEndpoint: &s.endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{}, Credentials: aws.CredentialsProviderFunc(
		func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: AccessKeyID, SecretAccessKey: SecretAccessKey}, nil
		})})
	return s
}

// CreateBucket waits for the server, and returns the location of a new bucket.
func (s *Server) CreateBucket(name string) string {
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		_, err := s.Client.ListBuckets(s.t.Context(), nil)
		assert.NoError(t, err)
	}, 2*time.Minute, 100*time.Millisecond)
	_, err := s.Client.CreateBucket(s.t.Context(), &s3.CreateBucketInput{Bucket: &name})
	require.NoError(s.t, err)
	return fmt.Sprintf("s3://%s?region=test&endpoint=%s", name, s.endpoint)
}

// EnableVersioning makes the bucket of that name keep the earlier versions of its objects.
func (s *Server) EnableVersioning(name string) {
	_, err := s.Client.PutBucketVersioning(s.t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &name, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(s.t, err)
}
