package memory

import "sync"

// Object is an immutable value that several sessions may hold.
type Object struct {
	// Key is comparable, and equal for all holders.
	Key       any
	ByteCount int
}

// SharedAccount charges each Object once, however many hold it. It is safe for concurrent use.
type SharedAccount struct {
	mutex        sync.Mutex
	account      Account
	holderCounts map[Object]int
}

// NewSharedAccount returns an empty account of pool. If pool is nil, it has no limit.
func NewSharedAccount(pool *Pool) *SharedAccount {
	return &SharedAccount{account: Account{Pool: pool}, holderCounts: map[Object]int{}}
}

// AcquireObjects adds a holder to each of objects. If the Pool lacks the memory, it changes nothing and returns 53200.
func (a *SharedAccount) AcquireObjects(objects []Object) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := a.account.Grow(a.addHolders(objects, 1))
	if err != nil {
		a.addHolders(objects, -1)
	}
	return err
}

// ReleaseObjects undoes a successful AcquireObjects.
func (a *SharedAccount) ReleaseObjects(objects []Object) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	_ = a.account.Grow(a.addHolders(objects, -1)) // a decrease cannot fail
}

// addHolders adds increment to the holder counts of objects, and returns the change of the held bytes.
func (a *SharedAccount) addHolders(objects []Object, increment int) (byteCount int) {
	for _, object := range objects {
		if a.holderCounts[object] == 0 {
			byteCount += object.ByteCount
		}
		a.holderCounts[object] += increment
		if a.holderCounts[object] == 0 {
			byteCount -= object.ByteCount
			delete(a.holderCounts, object)
		}
	}
	return byteCount
}
