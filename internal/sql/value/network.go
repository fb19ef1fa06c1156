package value

import (
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// The data of an inet or a cidr is the address length, the network address, the prefix length and the whole address.
// Its bytewise order is that of PostgreSQL.

// NewNetwork returns a value of kind Inet or CIDR. The latter has no host bits.
func NewNetwork(kind Kind, prefix netip.Prefix) Value {
	if kind == CIDR {
		prefix = prefix.Masked()
	}
	address := prefix.Addr().AsSlice()
	return Value{kind: kind, data: string(slices.Concat([]byte{byte(len(address))}, prefix.Masked().Addr().AsSlice(), []byte{byte(prefix.Bits())}, address))}
}

// GetNetwork returns an inet or cidr value.
func (v Value) GetNetwork() netip.Prefix {
	middle := len(v.data) / 2
	address, _ := netip.AddrFromSlice(v.GetBytes()[middle+1:]) // isWellFormed has checked the length
	return netip.PrefixFrom(address, int(v.data[middle]))
}

// FormatAddress returns the text of address. PostgreSQL also prints the IPv4-compatible form with dots.
func FormatAddress(address netip.Addr) string {
	if octets := address.As16(); address.Is6() && [12]byte(octets[:]) == [12]byte{} && octets[12]|octets[13] != 0 {
		return "::" + netip.AddrFrom4([4]byte(octets[12:])).String()
	}
	return address.String()
}

func (v Value) appendNetwork(buffer []byte) []byte {
	prefix := v.GetNetwork()
	if buffer = append(buffer, FormatAddress(prefix.Addr())...); v.kind == Inet && prefix.IsSingleIP() {
		return buffer
	}
	return strconv.AppendInt(append(buffer, '/'), int64(prefix.Bits()), 10)
}

// abbreviatedNetworkPattern matches an IPv4 network with omitted octets or leading zeros.
var abbreviatedNetworkPattern = regexp.MustCompile(`^(0*(1?\d?\d|2[0-4]\d|25[0-5])(\.|\b)){1,4}(/0*([12]?\d|3[0-2]))?$`)

func parseNetwork(kind Kind, text string) (Value, error) {
	prefix, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil && address.Zone() == "" {
		prefix, err = address.Prefix(address.BitLen())
	}
	switch {
	case err != nil && abbreviatedNetworkPattern.MatchString(text) && (kind == CIDR || strings.Contains(text, "/") || strings.Count(text, ".") >= 3):
		return Null, sqlerr.NewUnsupported(`the format of the %s "%s"`, kind, text).WithHint("Write four octets without leading zeros.")
	case err != nil:
		return Null, newSyntaxError(kind, text)
	case kind == CIDR && prefix != prefix.Masked():
		return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid cidr value: "%s"`, text).WithDetail("Value has bits set to right of mask.")
	}
	return NewNetwork(kind, prefix), nil
}

// networkFamilies maps the length of an address to its family in the binary format.
var networkFamilies = map[int]byte{4: 2, 16: 3}

func (v Value) appendBinaryNetwork(buffer []byte) []byte {
	prefix := v.GetNetwork()
	address := prefix.Addr().AsSlice()
	return append(append(buffer, networkFamilies[len(address)], byte(prefix.Bits()), byte(v.kind-Inet), byte(len(address))), address...)
}

func parseBinaryNetwork(t Type, data []byte) (Value, error) {
	const headerLength = 4
	address, isValid := netip.AddrFromSlice(data[min(len(data), headerLength):])
	if length := len(data) - headerLength; isValid && data[0] == networkFamilies[length] && int(data[3]) == length {
		if prefix := netip.PrefixFrom(address, int(data[1])); prefix.IsValid() && (t.Kind == Inet || prefix == prefix.Masked()) {
			return NewNetwork(t.Kind, prefix), nil
		}
	}
	return Null, newBinaryFormatError(t)
}
