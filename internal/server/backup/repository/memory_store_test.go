package repository

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
)

// memoryVolume holds the objects of one copy.
type memoryVolume struct {
	mutex sync.Mutex
	// directories is nil while the location does not exist.
	directories    map[string]map[string][]byte
	temporaryCount int
}

func (v *memoryVolume) useDirectory(directory string, use func(objects map[string][]byte) error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.directories == nil {
		return ErrAbsent
	} else if v.directories[directory] == nil {
		v.directories[directory] = map[string][]byte{}
	}
	return use(v.directories[directory])
}

// listNames returns the sorted names of all objects.
func (v *memoryVolume) listNames() (names []string) {
	for directory, objects := range v.directories {
		for element := range objects {
			names = append(names, path.Join(directory, element))
		}
	}
	slices.Sort(names)
	return names
}

func (v *memoryVolume) containsSecret(secret Secret) bool {
	for _, objects := range v.directories {
		for _, data := range objects {
			if bytes.Contains(data, secret[:]) {
				return true
			}
		}
	}
	return false
}

// memoryStore is one process's Store on a volume. It takes the steps that Directory takes.
type memoryStore struct {
	volume *memoryVolume
	// beforeStep may be nil. Its error fails the step, and leaves the effects of the earlier ones.
	beforeStep func(step string) error
}

func (s memoryStore) runStep(step, directory string, use func(objects map[string][]byte) error) error {
	if s.beforeStep != nil {
		if err := s.beforeStep(step); err != nil {
			return err
		}
	}
	return s.volume.useDirectory(directory, use)
}

func (s memoryStore) Initialize() error {
	s.volume.mutex.Lock()
	defer s.volume.mutex.Unlock()
	if s.volume.directories == nil {
		s.volume.directories = map[string]map[string][]byte{}
	}
	return nil
}

func (s memoryStore) Get(name string) (data []byte, err error) {
	err = s.runStep("get", path.Dir(name), func(objects map[string][]byte) error {
		if data = objects[path.Base(name)]; data == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

func (s memoryStore) List(directory string) (elements []string, err error) {
	err = s.runStep("list", directory, func(objects map[string][]byte) error {
		elements = slices.Sorted(maps.Keys(objects))
		return nil
	})
	return elements, err
}

func (s memoryStore) Create(name string, data []byte) error {
	directory, element := path.Dir(name), path.Base(name)
	var temporaryElement string
	if err := s.runStep("write", directory, func(objects map[string][]byte) error {
		s.volume.temporaryCount++
		temporaryElement = fmt.Sprint(element, temporarySeparator, s.volume.temporaryCount)
		objects[temporaryElement] = append([]byte{}, data...)
		return nil
	}); err != nil {
		return err
	}
	linkErr := s.runStep("link", directory, func(objects map[string][]byte) error {
		if objects[temporaryElement] == nil {
			return fs.ErrNotExist
		} else if objects[element] != nil {
			return fs.ErrExist
		}
		objects[element] = objects[temporaryElement]
		return nil
	})
	if err := s.Delete(directory, []string{temporaryElement}); err != nil {
		return err
	}
	return linkErr
}

func (s memoryStore) Delete(directory string, elements []string) error {
	for _, element := range elements {
		if err := s.runStep("delete", directory, func(objects map[string][]byte) error {
			delete(objects, element)
			return nil
		}); err != nil {
			return err
		}
	}
	return s.volume.useDirectory(directory, func(map[string][]byte) error { return nil })
}
