package main

// edit replaces the one occurrence of anchor. In replacement, $0 stands for anchor.
type edit struct{ anchor, replacement string }

// edits adds cluster version 7, by file below internal/. Each change is gated as docs/upgrades.md describes. A build without it
// would misread the new data, or compute another result.
var edits = map[string][]edit{
	"base/clusterversion/clusterversion.go": {{"Max Version = 6", "Max Version = 7"}},

	// Programs: to_hex returns upper case.
	"sql/builtin/format.go": {{`defineUnary("to_hex", kind, text, func(_ *Environment, a value.Value) (value.Value, error) {`,
		`defineUnary("to_hex", kind, text, func(env *Environment, a value.Value) (value.Value, error) {
			if env.ClusterVersion >= 7 {
				return value.NewText(strings.ToUpper(strconv.FormatUint(uint64(a.GetInt())&mask, 16))), nil
			}`}},
	"sql/builtin/result_version.go": {{"map[string]clusterversion.Version{", `$0"to_hex": 7, `}},

	// Connections: a byte precedes the payload of each message.
	"net/transport/connection.go": {{"sentVersion clusterversion.Version", "receivedVersion, $0"}},
	"net/transport/version.go":    {{"	if adopt :=", "c.receivedVersion = clusterversion.Version(m.Public[0])\n$0"}},
	"net/transport/outbound.go": {{"range c.announceVersion(batch) {", `$0
		if c.sentVersion >= 7 && m.Kind != message.ClusterVersion {
			m.Public = append([]byte{0xff}, m.Public...)
		}`}},
	"net/transport/inbound.go": {{"m, err := readMessage(reader, !source.isWideArea)", `$0
		if err == nil && c.receivedVersion >= 7 && m.Kind != message.ClusterVersion {
			m.Public = m.Public[1:]
		}`}},

	// Checkpoints: a string follows the version.
	"exec/executor/checkpoint.go": {
		{"c.header.PutByte(byte(version))", `$0
			if c.header[0] >= 7 {
				c.header.PutString("a field of version 7")
			}`},
		{"	if version < 1 || version > maxStateVersion {", `if version >= 7 {
				r.GetString()
			}
			$0`},
	},

	// Log segments: the first frame starts with two markers. No node has the ID 0.
	"log/raftlog/format.go": {
		{"w.PutUint(version3Marker)", `$0
			if clusterversion.GetActive() >= 7 {
				$0
			}`},
		{"node, discardedSegment, decodeItem = r.GetUint(), r.GetUint(), decodeGroupSnapshot", `if node = r.GetUint(); node == version3Marker {
				node = r.GetUint()
			}
			discardedSegment, decodeItem = r.GetUint(), decodeGroupSnapshot`},
	},

	// Backup files: four bytes follow the version.
	"server/backup/archive/frame.go": {
		{"[]byte(fileMagic), uint32(version))}", `$0
			if binary.BigEndian.Uint32(b.data[len(fileMagic):]) >= 7 {
				b.data = append(b.data, "next"...)
			}`},
		{"version := binary.BigEndian.Uint32(start[len(fileMagic):])", `$0
			if version >= 7 {
				r.offset += 4
			}`},
	},
}
