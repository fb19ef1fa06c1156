package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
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
)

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

// convertError maps the server's error codes to those of package fs. An absent bucket is not an absent file.
func (d bucketDirectory) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	if response, isResponse := errors.AsType[smithy.APIError](err); isResponse {
		switch response.ErrorCode() {
		case "NoSuchKey", "NotFound":
			err = fs.ErrNotExist
		case "PreconditionFailed":
			err = fs.ErrExist
		default:
			// Callers log an error when its text changes, so this omits the ID of the request.
			err = response
		}
	}
	return fmt.Errorf("s3://%s/%s: %w", d.Bucket, *d.buildKey(name), err)
}

func (d bucketDirectory) Close() error { return nil }

func (d bucketDirectory) GetLocation() string { return d.location }

func (d bucketDirectory) checkExists(directory string) error {
	page, err := d.client.ListObjectsV2(context.Background(), &s3.ListObjectsV2Input{Bucket: &d.Bucket, Prefix: d.buildPrefix(directory), MaxKeys: aws.Int32(1)})
	if err == nil && len(page.Contents) == 0 {
		err = fs.ErrNotExist
	}
	return d.convertError(directory, err)
}

func (d bucketDirectory) OpenDirectory(name string) (Directory, error) {
	if err := d.checkExists(name); err != nil {
		return nil, err
	}
	d.Prefix, d.location = *d.buildKey(name), JoinLocation(d.location, name)
	return d, nil
}

// CreateDirectory refuses a bucket that would keep the secrets of erased subjects. Object locks imply versioning.
func (d bucketDirectory) CreateDirectory(name string) error {
	versioning, err := d.client.GetBucketVersioning(context.Background(), &s3.GetBucketVersioningInput{Bucket: &d.Bucket})
	if err != nil {
		return d.convertError(name, err)
	} else if versioning.Status != "" {
		return fmt.Errorf("bucket %q has the versioning status %s, so it may keep erased data; use a bucket that has never had versioning", d.Bucket, versioning.Status)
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
	return d.RemoveFile(path.Join(name, directoryMarkerName))
}

// listObjects returns names relative to directory. Without a delimiter, files includes those of all subdirectories.
func (d bucketDirectory) listObjects(directory string, delimiter *string) (files, subdirectories []string, err error) {
	prefix := d.buildPrefix(directory)
	for pages := s3.NewListObjectsV2Paginator(d.client, &s3.ListObjectsV2Input{Bucket: &d.Bucket, Prefix: prefix, Delimiter: delimiter}); pages.HasMorePages(); {
		page, err := pages.NextPage(context.Background())
		if err != nil {
			return nil, nil, d.convertError(directory, err)
		}
		for _, object := range page.Contents {
			files = append(files, strings.TrimPrefix(*object.Key, *prefix))
		}
		for _, common := range page.CommonPrefixes {
			subdirectories = append(subdirectories, path.Base(*common.Prefix))
		}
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

func (d bucketDirectory) readObject(name string, byteRange *string) ([]byte, error) {
	object, err := d.client.GetObject(context.Background(), &s3.GetObjectInput{Bucket: &d.Bucket, Key: d.buildKey(name), Range: byteRange})
	if err != nil {
		return nil, d.convertError(name, err)
	}
	data, err := io.ReadAll(object.Body)
	return data, d.convertError(name, errors.Join(err, object.Body.Close()))
}

// readMetadata returns that of the directory's marker if name is ".".
func (d bucketDirectory) readMetadata(name string) (key *string, _ *s3.HeadObjectOutput, _ error) {
	if key = d.buildKey(name); name == "." {
		key = d.buildKey(directoryMarkerName)
	}
	object, err := d.client.HeadObject(context.Background(), &s3.HeadObjectInput{Bucket: &d.Bucket, Key: key})
	return key, object, d.convertError(name, err)
}

func (d bucketDirectory) ReadInfo(name string) (Info, error) {
	_, object, err := d.readMetadata(name)
	if err != nil {
		return Info{}, err
	}
	return Info{aws.ToInt64(object.ContentLength), aws.ToTime(object.LastModified)}, nil
}

// UpdateTime is conditional, so that it does not recreate a directory that was removed.
func (d bucketDirectory) UpdateTime() error {
	key, object, err := d.readMetadata(".")
	if err != nil {
		return err
	}
	_, err = d.client.PutObject(context.Background(), &s3.PutObjectInput{Bucket: &d.Bucket, Key: key, IfMatch: object.ETag})
	return d.convertError(".", err)
}

func (d bucketDirectory) WriteMarker(name string) error { return d.writeObject(name, nil, nil) }

func (d bucketDirectory) ReplaceFile(_, name string, data []byte) error {
	return d.writeObject(name, data, nil)
}

func (d bucketDirectory) CreateFile(name string, data []byte) error {
	return d.writeObject(name, data, new("*"))
}

func (d bucketDirectory) PublishFile(markerName, name string, data []byte) error {
	if _, err := d.ReadInfo(markerName); err != nil {
		return err
	}
	return d.CreateFile(name, data)
}

func (d bucketDirectory) writeObject(name string, data []byte, ifNoneMatch *string) error {
	_, err := d.client.PutObject(context.Background(), &s3.PutObjectInput{Bucket: &d.Bucket, Key: d.buildKey(name), Body: bytes.NewReader(data), IfNoneMatch: ifNoneMatch})
	return d.convertError(name, err)
}

func (d bucketDirectory) RemoveFile(name string) error {
	_, err := d.client.DeleteObject(context.Background(), &s3.DeleteObjectInput{Bucket: &d.Bucket, Key: d.buildKey(name)})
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
