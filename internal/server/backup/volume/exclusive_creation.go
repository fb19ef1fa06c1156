package volume

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
)

const (
	// probeDirectoryPrefix precedes a random text. No backup's name starts with a dot.
	probeDirectoryPrefix = ".probe-"
	probeNameCount       = 32
	// probeWriterCount is low, because SeaweedFS delays each further loser by seconds.
	probeWriterCount = 2
)

// probedLocations holds the locations that have passed CheckExclusiveCreation in this process.
var probedLocations sync.Map

// CheckExclusiveCreation fails if location is in a bucket whose server lets two concurrent writers create one name, or does not
// list a write at once.
func CheckExclusiveCreation(location string) error {
	if _, hasPassed := probedLocations.Load(location); hasPassed || !IsBucket(location) {
		return nil
	}
	d, err := newBucketDirectory(location)
	if err != nil {
		return err
	}
	directory := probeDirectoryPrefix + rand.Text()
	if err := errors.Join(d.probeCreations(directory), d.RemoveAll(directory)); err != nil {
		return err
	}
	probedLocations.Store(location, nil)
	return nil
}

func (d bucketDirectory) probeCreations(directory string) error {
	var results [probeNameCount][probeWriterCount]error
	var group sync.WaitGroup
	for index := range results {
		for writer := range probeWriterCount {
			group.Go(func() { results[index][writer] = d.CreateFile(path.Join(directory, fmt.Sprint(index)), nil) })
		}
	}
	group.Wait()
	for _, result := range results {
		// A loser may also get ConditionalRequestConflict.
		if failures := slices.DeleteFunc(result[:], func(err error) bool { return err == nil }); len(failures) == probeWriterCount {
			return cmp.Or(failures...)
		} else if len(failures) < probeWriterCount-1 {
			return fmt.Errorf("the server of bucket %q does not apply If-None-Match atomically, so concurrent writers would lose data", d.Bucket)
		}
	}
	names, err := d.ListNames(directory)
	if err == nil && len(names) != probeNameCount {
		return fmt.Errorf("the server of bucket %q lists %d of %d new objects, so readers would miss writes", d.Bucket, len(names), probeNameCount)
	}
	return err
}
