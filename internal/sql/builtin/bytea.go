package builtin

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// base64LineBytes is the input size of one output line of 76 characters.
const base64LineBytes = 57

func listByteaFunctions() []*Function {
	const bytea, text, integer = value.Bytea, value.Text, value.Int4
	computeMD5 := func(_ *Environment, a value.Value) (value.Value, error) {
		digest := md5.Sum(a.GetBytes())
		return value.NewText(hex.EncodeToString(digest[:])), nil
	}
	getSubrange := func(_ *Environment, arguments []value.Value) (value.Value, error) {
		data := arguments[0].GetText()
		start, end, err := getSubstringBounds(arguments)
		return value.NewByteaFromString(data[min(int(start), len(data)):min(int(end), len(data))]), err
	}
	return []*Function{
		defineBinary("||", bytea, bytea, bytea, func(_ *Environment, a, b value.Value) (value.Value, error) {
			data, err := joinStrings("", a.GetText(), b.GetText())
			return value.NewByteaFromString(data), err
		}),
		defineLength("length octet_length", bytea, countBytes),
		declare("substr substring", bytea, bytea, integer).withVariadic(getSubrange),
		declare("substr substring", bytea, bytea, integer, integer).withVariadic(getSubrange),
		defineBinary("position", bytea, bytea, integer, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewInt(int64(strings.Index(a.GetText(), b.GetText()) + 1)), nil
		}),
		declare("btrim ltrim rtrim", bytea, bytea, bytea),
		defineUnary("md5", text, text, computeMD5),
		defineUnary("md5", bytea, text, computeMD5),
		defineUnary("sha256", bytea, bytea, func(_ *Environment, a value.Value) (value.Value, error) {
			digest := sha256.Sum256(a.GetBytes())
			return value.NewBytea(digest[:]), nil
		}),
		defineBinary("encode", bytea, text, text, encodeBytea),
		defineBinary("decode", text, text, bytea, decodeBytea),
	}
}

func encodeBytea(_ *Environment, data, format value.Value) (value.Value, error) {
	var text []byte
	switch lowercaseASCII(format.GetText()) {
	case "hex":
		text = hex.AppendEncode(nil, data.GetBytes())
	case "base64":
		for line := range slices.Chunk(data.GetBytes(), base64LineBytes) {
			if text = base64.StdEncoding.AppendEncode(text, line); len(line) == base64LineBytes {
				text = append(text, '\n')
			}
		}
	case "escape":
		for _, octet := range data.GetBytes() {
			switch {
			case octet == 0 || octet >= 0x80:
				text = fmt.Appendf(text, `\%03o`, octet)
			case octet == '\\':
				text = append(text, `\\`...)
			default:
				text = append(text, octet)
			}
		}
	default:
		return value.Null, newUnknownEncodingError(format)
	}
	return newCheckedText(string(text))
}

var blankRemover = strings.NewReplacer(" ", "", "\t", "")

func decodeBytea(_ *Environment, text, format value.Value) (value.Value, error) {
	switch lowercaseASCII(format.GetText()) {
	case "hex":
		return value.DecodeHex(text.GetText())
	case "escape":
		return value.DecodeEscapes(text.GetText())
	case "base64":
		data, err := base64.StdEncoding.DecodeString(blankRemover.Replace(text.GetText()))
		if err != nil {
			return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "invalid base64 sequence")
		}
		return value.NewBytea(data), nil
	}
	return value.Null, newUnknownEncodingError(format)
}

func newUnknownEncodingError(format value.Value) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized encoding: "%s"`, format)
}
