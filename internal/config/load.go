package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// Load reads and validates the configuration file at path. An unknown key is an error, so that a
// misspelled setting cannot be ignored.
func Load(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	cluster, err := decodeCluster(data)
	if err == nil {
		err = cluster.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	return cluster, nil
}

func decodeCluster(data []byte) (*Cluster, error) {
	// Another version may have other keys, so its version is the more useful error.
	var header struct{ Version *int }
	if json.Unmarshal(data, &header) == nil && header.Version != nil {
		if err := validateVersion(*header.Version); err != nil {
			return nil, err
		}
	}

	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var cluster Cluster
	if err := decoder.Decode(&cluster); err != nil {
		return nil, describeDecodeError(data, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("unexpected data after the JSON object")
	}
	return &cluster, nil
}

// describeDecodeError restates an encoding/json error in terms of the file's lines and keys.
func describeDecodeError(data []byte, err error) error {
	getLineNumber := func(offset int64) int { return 1 + bytes.Count(data[:offset], []byte("\n")) }
	var syntaxError *json.SyntaxError
	var typeError *json.UnmarshalTypeError
	switch {
	case errors.As(err, &syntaxError):
		return fmt.Errorf("line %d: %w", getLineNumber(syntaxError.Offset), err)
	case errors.As(err, &typeError) && typeError.Field == "":
		return fmt.Errorf("expected a JSON object, found %s", typeError.Value)
	case errors.As(err, &typeError):
		return fmt.Errorf("line %d: key %q: expected %s, found %s",
			getLineNumber(typeError.Offset), typeError.Field, typeError.Type, typeError.Value)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the file is empty or truncated")
	}
	if key, found := strings.CutPrefix(err.Error(), "json: unknown field "); found {
		return fmt.Errorf("unknown key %s", key)
	}
	return err
}
