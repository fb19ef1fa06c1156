package devcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
)

// ReservePorts searches these ports, in blocks.
const (
	firstReservablePort = 10000
	lastReservablePort  = 19999
	portBlockSize       = 50
)

// ReservePorts finds portCount consecutive free loopback ports outside the ephemeral range, where no
// outgoing connection can take a port while its node is stopped. No other call, in any process,
// returns these ports until release is called or this process exits.
func ReservePorts(portCount int) (basePort int, release func(), err error) {
	firstEphemeral, lastEphemeral := readEphemeralPortRange()
	for basePort = firstReservablePort; basePort+portCount-1 <= lastReservablePort; basePort += portBlockSize {
		if basePort+portCount > firstEphemeral && basePort <= lastEphemeral {
			continue
		}
		release, err = lockPortBlocks(basePort, portCount)
		if err == nil {
			err = checkPortRange(basePort, portCount)
		}
		if err == nil {
			return basePort, release, nil
		}
		release()
	}
	return 0, nil, errors.Join(fmt.Errorf("found no %d consecutive free ports from %d to %d outside the ephemeral range %d to %d",
		portCount, firstReservablePort, lastReservablePort, firstEphemeral, lastEphemeral), err)
}

// lockPortBlocks binds one abstract Unix socket for each block. Like a port, such a socket is exclusive
// in its network namespace, and the kernel frees it when its process exits. release is never nil.
func lockPortBlocks(basePort, portCount int) (release func(), err error) {
	var locks []net.Listener
	release = func() {
		for _, lock := range locks {
			_ = lock.Close()
		}
	}
	for port := basePort; port < basePort+portCount; port += portBlockSize {
		lock, err := net.Listen("unix", fmt.Sprintf("@domicile-port-block-%d", port))
		if err != nil {
			return release, err
		}
		locks = append(locks, lock)
	}
	return release, nil
}

func readEphemeralPortRange() (first, last int) {
	data, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(data), &first, &last); err != nil {
		return 32768, 60999 // Linux's default
	}
	return first, last
}

func checkPortRange(basePort, portCount int) error {
	addresses := make([]string, portCount)
	for i := range addresses {
		addresses[i] = formatLoopbackAddress(basePort + i)
	}
	return checkAddresses(addresses...)
}

// checkAddresses fails if a process could not listen on one of addresses.
func checkAddresses(addresses ...string) error {
	// A child that is forked during the check would keep the listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if errors.Is(err, syscall.EADDRINUSE) {
			return fmt.Errorf("address %s is in use: stop the process or cluster that listens on it", address)
		}
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
