package filecipher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// retryInterval is the time after which ServeKey repeats a failed bind or accept.
	retryInterval = 250 * time.Millisecond
	// fetchTimeout bounds the wait for a process that is paused.
	fetchTimeout = 5 * time.Second
)

// buildSocketAddress returns an abstract address, which has no file and vanishes with its process.
func buildSocketAddress(id KeyID) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@domicile/key/" + id.String()}
}

// ServeKey answers FetchKey for root and for the user of this process, in its network namespace. It blocks until
// ctx ends, and then returns nil. While another process serves the same key, it waits to take over.
func ServeKey(ctx context.Context, key Key) error {
	for ctx.Err() == nil {
		listener, err := net.ListenUnix("unix", buildSocketAddress(key.GetID()))
		if err == nil {
			answerConnections(ctx, listener, key)
		} else if !errors.Is(err, unix.EADDRINUSE) && !errors.Is(err, unix.EMFILE) && !errors.Is(err, unix.ENFILE) {
			return fmt.Errorf("serve %v: %w", key, err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryInterval):
		}
	}
	return nil
}

// answerConnections closes listener when ctx ends or an accept fails.
func answerConnections(ctx context.Context, listener *net.UnixListener, key Key) {
	closeListener := func() { _ = listener.Close() }
	defer closeListener()
	defer context.AfterFunc(ctx, closeListener)()
	for {
		connection, err := listener.AcceptUnix()
		if err != nil {
			return
		}
		if userID, err := readPeerUserID(connection); err == nil && isUserAllowed(userID) && ctx.Err() == nil {
			_, _ = connection.Write(key[:]) // The socket buffer takes it at once.
		}
		_ = connection.Close()
	}
}

func isUserAllowed(userID uint32) bool { return userID == 0 || int(userID) == os.Geteuid() }

func readPeerUserID(connection *net.UnixConn) (uint32, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	var credentials *unix.Ucred
	controlError := raw.Control(func(descriptor uintptr) {
		credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = errors.Join(controlError, err); err != nil {
		return 0, err
	}
	return credentials.Uid, nil
}

// FetchKey returns the key with id from a process of this machine that runs ServeKey.
func FetchKey(id KeyID) (key Key, err error) {
	connection, err := net.DialUnix("unix", nil, buildSocketAddress(id))
	if err == nil {
		defer func() { _ = connection.Close() }()
		err = connection.SetDeadline(time.Now().Add(fetchTimeout))
	}
	if err == nil {
		_, err = io.ReadFull(connection, key[:])
	}
	if err == nil && key.GetID() != id {
		err = fmt.Errorf("the socket returned %v", key)
	}
	if err != nil {
		return Key{}, fmt.Errorf("fetch key %v from a running node: %w", id, err)
	}
	return key, nil
}
