package volume

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"
)

const (
	// directoryMarkerName is an empty object that keeps its directory in existence, and holds its time. No listing has it.
	directoryMarkerName = ".directory"
	// minRangeBytes is the least that a read in the middle of an object requests.
	minRangeBytes              = 64 << 10
	maxConcurrentDeletionCount = 32
	// creationIDName names the metadata by which a CreateFile recognizes its own object.
	creationIDName = "creation-id"
)

// ErrNoBucket means that the server has no bucket of that name. It does not imply fs.ErrNotExist.
var ErrNoBucket = errors.New("the bucket does not exist (NoSuchBucket)")

var errForeignResponse = errors.New("the response reports success, but is not that of an S3 server")

// bucketDirectory implements Directory with the objects below one prefix. The server must have strong consistency and
// conditional writes. Each request is durable by itself.
type bucketDirectory struct {
	BucketLocation
	location string
	client   *s3.Client
}

// existingLocations holds the locations that Open has found. A bucket, unlike a volume, cannot be unmounted.
var existingLocations sync.Map

func newBucketDirectory(location string) (bucketDirectory, error) {
	parsed, err := ParseBucketLocation(location)
	return bucketDirectory{parsed, location, parsed.getClient()}, err
}

func openBucketDirectory(location string) (Directory, error) {
	d, err := newBucketDirectory(location)
	if _, exists := existingLocations.Load(location); !exists && err == nil {
		err = d.checkExists(".")
	}
	if err != nil {
		return nil, err
	}
	existingLocations.Store(location, nil)
	return d, nil
}

func createBucketDirectory(location string) error {
	d, err := newBucketDirectory(location)
	if err == nil {
		err = d.CreateDirectory(".")
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (d bucketDirectory) buildKey(name string) *string {
	return new(strings.TrimPrefix(path.Join("/", d.Prefix, path.Clean("/"+name)), "/"))
}

// buildPrefix returns the prefix of the keys in directory.
func (d bucketDirectory) buildPrefix(directory string) *string {
	return new(strings.TrimPrefix(*d.buildKey(directory)+"/", "/"))
}

// convertError adds the key of name to err. No code of the server becomes an error of package fs here, since the client also
// derives codes from the bare status of a proxy's response.
func (d bucketDirectory) convertError(name string, err error) error {
	if err == nil {
		return nil
	} else if hasErrorCode(err, "NoSuchBucket") {
		err = ErrNoBucket
	} else if response, isResponse := errors.AsType[smithy.APIError](err); isResponse {
		// Callers log an error when its text changes, so this omits the ID of the request.
		err = response
	}
	return fmt.Errorf("s3://%s/%s: %w", d.Bucket, *d.buildKey(name), err)
}

func hasErrorCode(err error, code string) bool {
	response, isResponse := errors.AsType[smithy.APIError](err)
	return isResponse && response.ErrorCode() == code
}

func (d bucketDirectory) Close() error { return nil }

func (d bucketDirectory) GetLocation() string { return d.location }

// visitPages calls visit with each page of a listing of directory, until it returns false.
func (d bucketDirectory) visitPages(directory string, input s3.ListObjectsV2Input, visit func(*s3.ListObjectsV2Output) bool) error {
	input.Bucket, input.Prefix = &d.Bucket, d.buildPrefix(directory)
	for pages := s3.NewListObjectsV2Paginator(d.client, &input); pages.HasMorePages(); {
		page, err := pages.NextPage(context.Background())
		if err == nil && (page.Name == nil || aws.ToBool(page.IsTruncated) && !pages.HasMorePages()) {
			err = errForeignResponse
		}
		if err != nil || !visit(page) {
			return d.convertError(directory, err)
		}
	}
	return nil
}

// checkExists reads further pages while they are empty, as one that passes deleted keys may be.
func (d bucketDirectory) checkExists(directory string) error {
	exists := false
	err := d.visitPages(directory, s3.ListObjectsV2Input{MaxKeys: aws.Int32(1)}, func(page *s3.ListObjectsV2Output) bool {
		exists = len(page.Contents) > 0
		return !exists
	})
	if err == nil && !exists {
		return d.convertError(directory, fs.ErrNotExist)
	}
	return err
}

func (d bucketDirectory) OpenDirectory(name string) (Directory, error) {
	if err := d.checkExists(name); err != nil {
		return nil, err
	}
	d.Prefix, d.location = *d.buildKey(name), JoinLocation(d.location, name)
	return d, nil
}

// checkUnversioned refuses a bucket that would keep the secrets of erased subjects. Object locks imply versioning.
func (d bucketDirectory) checkUnversioned(name string) error {
	versioning, err := d.client.GetBucketVersioning(context.Background(), &s3.GetBucketVersioningInput{Bucket: &d.Bucket})
	if err != nil {
		return d.convertError(name, err)
	} else if versioning.Status != "" {
		return fmt.Errorf("bucket %q has the versioning status %s, so it may keep erased data; use a bucket that has never had versioning", d.Bucket, versioning.Status)
	}
	return nil
}

func (d bucketDirectory) CreateDirectory(name string) error {
	if err := d.checkUnversioned(name); err != nil {
		return err
	}
	markerName := path.Join(name, directoryMarkerName)
	if err := d.CreateFile(markerName, nil); err != nil {
		return err
	}
	if err := d.CreateFile(markerName, nil); err == nil {
		return errors.Join(fmt.Errorf("the server of bucket %q ignores If-None-Match, so concurrent writers would lose data", d.Bucket), d.RemoveFile(markerName))
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (d bucketDirectory) RemoveDirectory(name string) error {
	if files, _, err := d.listObjects(name, nil); err != nil {
		return err
	} else if slices.ContainsFunc(files, func(file string) bool { return file != directoryMarkerName }) {
		return d.convertError(name, syscall.ENOTEMPTY)
	}
	return d.RemoveFile(path.Join(name, directoryMarkerName))
}

// listObjects returns names relative to directory. Without a delimiter, files includes those of all subdirectories.
func (d bucketDirectory) listObjects(directory string, delimiter *string) (files, subdirectories []string, _ error) {
	prefix := d.buildPrefix(directory)
	if err := d.visitPages(directory, s3.ListObjectsV2Input{Delimiter: delimiter}, func(page *s3.ListObjectsV2Output) bool {
		for _, object := range page.Contents {
			files = append(files, strings.TrimPrefix(aws.ToString(object.Key), *prefix))
		}
		for _, common := range page.CommonPrefixes {
			subdirectories = append(subdirectories, path.Base(aws.ToString(common.Prefix)))
		}
		return true
	}); err != nil {
		return nil, nil, err
	}
	return files, subdirectories, nil
}

func (d bucketDirectory) ListNames(directory string) ([]string, error) {
	files, subdirectories, err := d.listObjects(directory, new("/"))
	names := slices.DeleteFunc(append(files, subdirectories...), func(name string) bool { return name == directoryMarkerName })
	slices.Sort(names)
	return names, err
}

func (d bucketDirectory) ListSubdirectories() (names []string, err error) {
	_, subdirectories, err := d.listObjects(".", new("/"))
	for _, name := range subdirectories {
		// Some servers list a prefix for a while after its last object is deleted.
		if err := d.checkExists(name); err == nil {
			names = append(names, name)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	slices.Sort(names)
	return names, err
}

func (d bucketDirectory) SyncDirectory(string) error { return nil }

// objectFile implements File. It caches its last response.
type objectFile struct {
	directory    bucketDirectory
	name         string
	cachedOffset int64
	cached       []byte
}

func (d bucketDirectory) OpenFile(name string) (File, int64, error) {
	info, err := d.ReadInfo(name)
	return &objectFile{directory: d, name: name}, info.Size, err
}

// ReadAt requests the whole object if offset is 0.
func (f *objectFile) ReadAt(data []byte, offset int64) (_ int, err error) {
	if offset < f.cachedOffset || offset+int64(len(data)) > f.cachedOffset+int64(len(f.cached)) {
		var byteRange *string
		if f.cachedOffset = offset; offset > 0 {
			byteRange = new(fmt.Sprintf("bytes=%d-%d", offset, offset+max(minRangeBytes, int64(len(data)))-1))
		}
		if f.cached, err = f.directory.readObject(f.name, byteRange); err != nil {
			return 0, err
		}
	}
	return bytes.NewReader(f.cached).ReadAt(data, offset-f.cachedOffset)
}

func (f *objectFile) Close() error { return nil }

func (d bucketDirectory) ReadFile(name string) ([]byte, error) { return d.readObject(name, nil) }

// getObject is the only request that proves the absence of an object, by the code in the body of its response.
func (d bucketDirectory) getObject(name string, byteRange *string) (*s3.GetObjectOutput, error) {
	object, err := d.client.GetObject(context.Background(), &s3.GetObjectInput{Bucket: &d.Bucket, Key: d.buildKey(name), Range: byteRange})
	if hasErrorCode(err, "NoSuchKey") {
		err = fs.ErrNotExist
	} else if err == nil && object.ETag == nil {
		err = errors.Join(errForeignResponse, object.Body.Close())
	}
	return object, d.convertError(name, err)
}

func (d bucketDirectory) readObject(name string, byteRange *string) ([]byte, error) {
	object, err := d.getObject(name, byteRange)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(object.Body)
	return data, d.convertError(name, errors.Join(err, object.Body.Close()))
}

// readMetadata returns that of the directory's marker if name is ".".
func (d bucketDirectory) readMetadata(name string) (*s3.HeadObjectOutput, error) {
	if name == "." {
		name = directoryMarkerName
	}
	metadata, err := d.client.HeadObject(context.Background(), &s3.HeadObjectInput{Bucket: &d.Bucket, Key: d.buildKey(name)}, func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
	if err == nil && metadata.ETag != nil {
		return metadata, nil
	}
	// A response to HEAD has no body, so its status may be that of a proxy.
	object, err := d.getObject(name, nil)
	if err != nil {
		return nil, err
	}
	return &s3.HeadObjectOutput{ContentLength: object.ContentLength, LastModified: object.LastModified, ETag: object.ETag, Metadata: object.Metadata}, object.Body.Close()
}

func (d bucketDirectory) ReadInfo(name string) (Info, error) {
	object, err := d.readMetadata(name)
	if err != nil {
		return Info{}, err
	}
	return Info{aws.ToInt64(object.ContentLength), aws.ToTime(object.LastModified)}, nil
}

// UpdateTime is conditional, so that it does not recreate a directory that was removed.
func (d bucketDirectory) UpdateTime() error {
	object, err := d.readMetadata(".")
	if err != nil {
		return err
	}
	return d.writeObject(directoryMarkerName, nil, s3.PutObjectInput{IfMatch: object.ETag})
}

func (d bucketDirectory) WriteMarker(name string) error {
	return d.writeObject(name, nil, s3.PutObjectInput{})
}

func (d bucketDirectory) ReplaceFile(_, name string, data []byte) error {
	return d.writeObject(name, data, s3.PutObjectInput{})
}

// CreateFile reads the object after a collision, since a request that is sent twice collides with itself.
func (d bucketDirectory) CreateFile(name string, data []byte) (err error) {
	id := rand.Text()
	for range retry.DefaultMaxAttempts {
		err = d.writeObject(name, data, s3.PutObjectInput{IfNoneMatch: new("*"), Metadata: map[string]string{creationIDName: id}})
		if !hasErrorCode(err, "PreconditionFailed") {
			return err
		}
		switch object, err := d.readMetadata(name); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil || object.Metadata[creationIDName] == id:
			return err
		default:
			return d.convertError(name, fs.ErrExist)
		}
	}
	return err
}

func (d bucketDirectory) PublishFile(markerName, name string, data []byte) error {
	if _, err := d.ReadInfo(markerName); err != nil {
		return err
	}
	return d.CreateFile(name, data)
}

func (d bucketDirectory) writeObject(name string, data []byte, input s3.PutObjectInput) error {
	input.Bucket, input.Key, input.Body = &d.Bucket, d.buildKey(name), bytes.NewReader(data)
	object, err := d.client.PutObject(context.Background(), &input)
	if err == nil && object.ETag == nil {
		err = errForeignResponse
	}
	return d.convertError(name, err)
}

func (d bucketDirectory) RemoveFile(name string) error {
	_, err := d.client.DeleteObject(context.Background(), &s3.DeleteObjectInput{Bucket: &d.Bucket, Key: d.buildKey(name)})
	if hasErrorCode(err, "NoSuchKey") {
		return nil
	}
	return d.convertError(name, err)
}

func (d bucketDirectory) RemoveAll(name string) error {
	files, _, err := d.listObjects(name, nil)
	var group errgroup.Group
	group.SetLimit(maxConcurrentDeletionCount)
	for _, file := range files {
		group.Go(func() error { return d.RemoveFile(path.Join(name, file)) })
	}
	return errors.Join(err, group.Wait(), d.RemoveFile(name))
}
