package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
)

// The environment variables that select the least severe level to log, and the format of the lines.
const (
	logLevelVariable  = "DOMICILE_LOG_LEVEL"
	logFormatVariable = "DOMICILE_LOG_FORMAT"
)

// newLogger returns the node's logger. No level logs a statement or a personal value.
func newLogger(nodeName string) (*slog.Logger, error) {
	var level slog.Level
	if text := cmp.Or(os.Getenv(logLevelVariable), "info"); level.UnmarshalText([]byte(text)) != nil {
		return nil, fmt.Errorf("%s is %q, expected debug, info, warn or error", logLevelVariable, text)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := cmp.Or(os.Getenv(logFormatVariable), "text"); format {
	case "text":
		return slog.New(slog.NewTextHandler(os.Stderr, options)).With("node", nodeName), nil
	case "json":
		return slog.New(slog.NewJSONHandler(os.Stderr, options)).With("node", nodeName), nil
	default:
		return nil, fmt.Errorf("%s is %q, expected text or json", logFormatVariable, format)
	}
}
