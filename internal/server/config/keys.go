package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// keyOccurrence is one key of a JSON document. path is, for example, "nodes[2].zone".
type keyOccurrence struct {
	name, path string
	// offset is the end of the key.
	offset int64
}

// keyList holds the keys of a document in order, up to its first syntax error. encoding/json reports neither
// a repeated key nor the path of an invalid one.
type keyList []keyOccurrence

// maxListedDepth exceeds the nesting of any valid configuration.
const maxListedDepth = 8

func listKeys(data []byte) (keys keyList) {
	keys.appendValue(json.NewDecoder(bytes.NewReader(data)), "", 0)
	return keys
}

// appendValue consumes one value, and reports whether it was well-formed.
func (keys *keyList) appendValue(decoder *json.Decoder, path string, depth int) bool {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer || depth > maxListedDepth {
		return err == nil && !isContainer
	}
	for index := 0; decoder.More(); index++ {
		elementPath := fmt.Sprintf("%s[%d]", path, index)
		if opening == json.Delim('{') {
			token, _ := decoder.Token()
			name, isKey := token.(string)
			if !isKey {
				return false
			}
			elementPath = strings.TrimPrefix(path+"."+name, ".")
			*keys = append(*keys, keyOccurrence{name, elementPath, decoder.InputOffset()})
		}
		if !keys.appendValue(decoder, elementPath, depth+1) {
			return false
		}
	}
	_, err = decoder.Token()
	return err == nil
}

// findBefore returns the path of the last key that ends at or before offset, or "".
func (keys keyList) findBefore(offset int64) (path string) {
	for _, key := range keys {
		if key.offset <= offset {
			path = key.path
		}
	}
	return path
}

// checkUnique refuses a key that appears twice in one object. Like encoding/json, it ignores case.
func (keys keyList) checkUnique(data []byte) error {
	offsets := map[string]int64{}
	for _, key := range keys {
		folded := strings.ToLower(key.path)
		if first, isRepeated := offsets[folded]; isRepeated {
			return fmt.Errorf("line %d: key %q is already set on line %d", getLineNumber(data, key.offset), key.path, getLineNumber(data, first))
		}
		offsets[folded] = key.offset
	}
	return nil
}

func getLineNumber(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:offset], []byte("\n"))
}
