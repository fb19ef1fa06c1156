// Package logserver runs all the logs of one node.
package logserver
