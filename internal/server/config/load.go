package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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
	// Some editors write a byte-order mark, or UTF-16.
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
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
	return &cluster, listKeys(data).checkUnique(data)
}

var trailingComma = regexp.MustCompile(`,\s*[]}]$`)

// describeDecodeError restates an encoding/json error in terms of the file's lines and keys.
func describeDecodeError(data []byte, err error) error {
	keys := listKeys(data)
	var syntaxError *json.SyntaxError
	var typeError *json.UnmarshalTypeError
	switch {
	case errors.As(err, &syntaxError):
		if trailingComma.Match(data[:syntaxError.Offset]) {
			err = fmt.Errorf("%w: remove the comma before it", err)
		}
		if path := keys.findBefore(syntaxError.Offset); path != "" {
			err = fmt.Errorf("%w, after key %q", err, path)
		}
		return fmt.Errorf("line %d: %w", getLineNumber(data, syntaxError.Offset), err)
	case errors.As(err, &typeError) && typeError.Field == "":
		return fmt.Errorf("expected a JSON object, found %s", typeError.Value)
	case errors.As(err, &typeError):
		return fmt.Errorf("line %d: key %q: expected %s, found %s",
			getLineNumber(data, typeError.Offset), keys.findBefore(typeError.Offset), describeType(typeError.Type), typeError.Value)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the file is empty or truncated")
	}
	quoted, isUnknownKey := strings.CutPrefix(err.Error(), "json: unknown field ")
	if !isUnknownKey {
		return err
	}
	var locations []string
	for _, key := range keys {
		if strconv.Quote(key.name) == quoted {
			locations = append(locations, fmt.Sprintf("line %d: unknown key %s, at %s", getLineNumber(data, key.offset), quoted, key.path))
		}
	}
	// A name that occurs several times may be valid in some of its objects.
	if len(locations) == 1 {
		return errors.New(locations[0])
	}
	return fmt.Errorf("unknown key %s", quoted)
}

// describeType returns the JSON name of the type of a field.
func describeType(fieldType reflect.Type) string {
	switch fieldType.Kind() {
	case reflect.Slice:
		return "array"
	case reflect.Struct:
		return "object"
	default:
		return fieldType.Kind().String()
	}
}
