package eval

import (
	"bytes"
	"encoding/base64"
	"regexp"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	referencePrefix = "ref:"
	// referenceVersion is the first byte of the opaque part, before the reference and the row key.
	referenceVersion = 1
	// referenceTextSlotBit marks the slot of a personal value that is the text of a reference. A writer thus
	// recognizes one without a personal computation for each value that it stores. No row holds such a slot.
	referenceTextSlotBit = 1 << 31
	// referencePrefixWindow is how many bytes of an encoded value are searched for referencePrefix.
	referencePrefixWindow = 32
)

// referencePattern captures the text of a reference and its home. The quotes are those of a jsonb string.
var referencePattern = regexp.MustCompile(`^[\s"]*(` + referencePrefix + `([^:]+):[\w-]+)[\s"]*$`)

var referenceMatchSite = NewSite("match a reference")

// FormatReference returns the text 'ref:<home>:<opaque>' that domicile.resolve accepts. reference was
// read from a row, so it has a Key.
func FormatReference(regionNames []string, reference value.Reference) string {
	opaque := codec.Writer{referenceVersion}
	reference.Encode(&opaque)
	opaque.PutBytes(reference.Key)
	return referencePrefix + regionNames[reference.Key.GetHome()] + ":" + base64.RawURLEncoding.EncodeToString(opaque)
}

// ParseReference is the inverse of FormatReference. The result has no Subject.
func (c *Context) ParseReference(text string) (value.Reference, error) {
	rest, hasPrefix := strings.CutPrefix(text, referencePrefix)
	homeName, encoded, _ := strings.Cut(rest, ":")
	home, isHome := c.LookupHome(homeName)
	isRegion := isHome && home != c.GetWorld()
	opaque, err := base64.RawURLEncoding.DecodeString(encoded)
	r := codec.NewReader(opaque)
	version := r.GetByte()
	reference := value.Reference{Reference: txn.DecodeReference(&r), Key: txn.DecodeKey(&r)}
	if !hasPrefix || !isRegion || err != nil || r.Finish() != nil || version != referenceVersion || reference.Key.GetHome() != home {
		return value.Reference{}, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for a personal reference")
	}
	return reference, nil
}

// extractReferenceText returns the text of the reference that plain spells as text, bytea or jsonb, or "". The
// opaque part is not decoded, so that a truncated reference is recognized too.
func extractReferenceText(regionNames []string, plain value.Value) string {
	text := plain.GetText()
	if plain.GetKind() != value.Bytea {
		text = plain.FormatText(nil)
	}
	if match := referencePattern.FindStringSubmatch(text); match != nil && slices.Contains(regionNames, match[2]) {
		return match[1]
	}
	return ""
}

// encodesReferenceText reports whether personal, a result of EncodePersonal, spells a reference.
func encodesReferenceText(regionNames []string, personal []byte) bool {
	if !bytes.Contains(personal[:min(len(personal), referencePrefixWindow)], []byte(referencePrefix)) {
		return false
	}
	plain, err := DecodePersonal(personal)
	return err == nil && extractReferenceText(regionNames, plain) != ""
}

// IsReferenceText reports whether v stands for a personal value that is itself the text of a reference.
func IsReferenceText(v value.Value) bool {
	return v.IsReference() && v.GetReference().Slot&referenceTextSlotBit != 0
}

// MatchReferenceText reports whether text, for which IsReferenceText holds, spells stored, which is NULL or
// was read from a row. It does not resolve stored, so it works in every region.
func (c *Context) MatchReferenceText(text, stored value.Value) (bool, error) {
	if stored.IsNull() {
		return false, nil
	}
	expected := FormatReference(c.RegionNames, stored.GetReference())
	result, err := c.Compute(referenceMatchSite, []value.Value{text, value.NewText(expected)}, func() (Outcome, error) {
		plain, err := c.Resolve(text)
		return Outcome{Disclosed: value.NewBool(err == nil && extractReferenceText(c.RegionNames, plain) == expected)}, err
	})
	return result.GetBool(), err
}
