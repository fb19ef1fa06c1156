package difftest

// valuesByType holds small sets, so that equality predicates, joins and unique indexes often match. No two values
// of a type are equal with different text, and the floats are multiples of 1/4, so their sums are exact in any order.
// The edge_ types have no such restriction, and appear only in edgeCaseTemplates.
var valuesByType = map[string][]string{
	"bool":        {"true", "false"},
	"int2":        {"-7", "-1", "0", "1", "2", "3", "12"},
	"int4":        {"-40", "-3", "0", "1", "2", "3", "4", "5", "7", "25", "99"},
	"int8":        {"-90", "-2", "0", "1", "2", "3", "4", "5", "6", "8", "60"},
	"numeric":     {"-12.75", "-0.01", "0.00", "0.50", "1.00", "2.50", "3.00", "33.33", "99.99"},
	"float4":      {"-2.5", "0", "0.25", "1", "3", "16.5"},
	"float8":      {"-8.75", "-1", "0", "0.5", "2", "3", "40.25"},
	"text":        {"", "a", "A", "ab", "abc", "b", "Hello", " pad ", "it's", "a%b", "a_c", "zoë", "日本", "42"},
	"varchar":     {"", "a", "ab", "B", "code", "x y", "é"},
	"bpchar":      {"a", "ab", "abcd", "B"},
	"bytea":       {`\x`, `\x00`, `\x0001`, `\x61`, `\xff`, `\xff00fe`},
	"uuid":        {"00000000-0000-0000-0000-000000000000", "0a0b0c0d-1111-4222-8333-444455556666", "ffffffff-0000-4000-8000-00000000ffff"},
	"date":        {"1969-12-31", "2000-01-01", "2024-01-31", "2024-02-29", "2025-12-31"},
	"timestamp":   {"1969-12-31 23:59:59.5", "2000-01-01 00:00:00", "2024-01-31 12:30:45.123456", "2024-02-29 00:00:00"},
	"timestamptz": {"1999-12-31 23:00:00-02", "2024-02-29 00:00:00+00", "2024-03-31 01:30:00+05:30", "2025-06-15 18:00:00.25+00"},
	"interval":    {"0", "-3 hours", "90 minutes", "1 day", "2 days 00:00:01.5", "1 mon", "1 year 2 mons -3 days"},
	"jsonb":       {`null`, `1`, `"a"`, `true`, `[]`, `[1, "a", null]`, `{"a": 1}`, `{"b": [1, 2], "a": {"b": "x"}}`},
	"region":      regions,
	"pattern":     {"%", "a%", "%b", "_", "a_c", `a\%b`, "%l%", "A%", ""},
	"unit":        {"year", "month", "day", "hour", "minute"},

	"edge_int2":    {"-32768", "-1", "0", "1", "181", "32767"},
	"edge_int4":    {"-2147483648", "-65536", "-1", "0", "1", "3", "46341", "2147483647"},
	"edge_int8":    {"-9223372036854775808", "-1", "0", "7", "2147483648", "3037000500", "9223372036854775807"},
	"edge_numeric": {"-2.5", "0", "0.000", "0.5", "1.5", "3", "0.00000000000000000007", "32767.5", "9223372036854775807.4", "123456789012345678901234567890.123", "NaN"},
	"edge_float4":  {"-0", "0.1", "2.5", "16777216", "3e38", "1e-38", "Infinity", "NaN"},
	"edge_float8":  {"-0", "0", "0.1", "-1.5", "2.5", "1e15", "123456789.123456789", "1e308", "1e-308", "-Infinity", "NaN"},
	"edge_text": {"", " 12 ", "-7", "1.5", "1e3", "99999999999", "abc", "t", "off", "2024-02-29", "2023-02-29", "2024-01-02T03:04:05Z",
		"2024-01-02 25:00", "1 day 2 hours", `{"a": [1, 2.50]}`, `{"a"`, `\x4142`, `\x4`, "0a0b0c0d111142228333444455556666", "toolongforfour"},
	"edge_date":     {"0001-01-01", "1900-02-28", "2024-01-31", "9999-12-31"},
	"edge_interval": {"-1 mon", "1 mon -30 days", "25 hours", "0.000001 seconds", "1.5 years", "-1 day +01:02:03"},
}

var typesByFamily = map[string][]string{
	"int":    {"int2", "int4", "int4", "int8", "int8"},
	"float":  {"float4", "float8"},
	"string": {"text", "text", "varchar"},
	"number": {"int4", "int8", "numeric", "float8"},

	"edge_int":    {"edge_int2", "edge_int4", "edge_int8"},
	"edge_exact":  {"edge_int2", "edge_int4", "edge_int8", "edge_numeric", "edge_numeric"},
	"edge_number": {"edge_int2", "edge_int4", "edge_int8", "edge_numeric", "edge_float4", "edge_float8"},
}

// outputFamilies are the types and families of a select list.
var outputFamilies = []string{"bool", "bool", "int", "int", "int", "numeric", "numeric", "float", "string", "string", "string",
	"bpchar", "bytea", "uuid", "date", "timestamp", "timestamptz", "interval", "jsonb"}

// genericTemplates apply to every type T.
var genericTemplates = []string{
	"COALESCE({T}, {T})",
	"NULLIF({T}, {T})",
	"CASE WHEN {bool} THEN {T} ELSE {T} END",
	"CASE WHEN {bool} THEN {T} WHEN {bool} THEN {T} END",
	"CASE {int} WHEN {int} THEN {T} WHEN {int} THEN {T} ELSE {T} END",
	"GREATEST({T}, {T})",
	"LEAST({T}, {T}, {T})",
}

// templatesByFamily holds operations that cannot fail on valuesByType when nested three deep.
var templatesByFamily = map[string][]string{
	"bool": {
		"({bool} AND {bool})", "({bool} OR {bool})", "(NOT {bool})", "({bool} IS TRUE)", "({bool} IS NOT FALSE)", "({bool} = {bool})",
		"({int} = {int})", "({int} < {int})", "({int} >= {int})", "({int} <> {int})", "({number} <= {number})", "({numeric} > {int})",
		"({int} BETWEEN {int} AND {int})", "({int} IN ({int}, {int}, {int}))", "({int} NOT IN ({int}, {int}))",
		"({int} IS NULL)", "({string} IS NOT NULL)", "({int} IS DISTINCT FROM {int})", "({string} IS NOT DISTINCT FROM {string})",
		"({string} = {string})", "({string} < {string})", "({string} >= {=text})", "({string} IN ({=text}, {=text}))", "({bpchar} = {bpchar})",
		"({bpchar} < {text})", "({string} LIKE {=pattern})", "({string} NOT ILIKE {=pattern})", "({string} ~ '^[a-c]+$')",
		"starts_with({string}, {string})", "(({int}, {string}) < ({int}, {string}))",
		"({bytea} < {bytea})", "({uuid} >= {uuid})", "({date} < {date})", "({date} = {timestamp})", "({timestamp} > {timestamptz})",
		"({timestamptz} <= {=timestamptz})", "({interval} < {interval})", "({jsonb} = {jsonb})", "({jsonb} @> {jsonb})", "({jsonb} ? 'a')",
	},
	"int": {
		"({int} + {int})", "({int} - {int})", "(({int} % 40) * ({int} % 40))", "({int} / NULLIF({int}, 0))", "({int} % NULLIF({int}, 0))",
		"(- {int})", "abs({int})", "({int} & {int})", "({int} | {int})", "length({string})", "octet_length({bytea})", "strpos({string}, {string})",
		"({numeric} % 100)::int4", "({int})::int8", "({bool})::int4", "(({date} - {date}) % 100)", "extract(month FROM {date})::int4",
	},
	"numeric": {
		"({numeric} + {numeric})", "({numeric} - {int})", "({numeric} * {numeric})", "({numeric} / NULLIF({numeric}, 0))",
		"({numeric} % NULLIF({int}, 0))", "round({numeric}, 1)", "round({numeric})", "trunc({numeric})", "ceil({numeric})", "floor({numeric})",
		"abs({numeric})", "sign({numeric})", "({int})::numeric", "({numeric} % 1000)::numeric(7,3)",
		"extract(epoch FROM {timestamptz})", "extract(day FROM {timestamp})", "extract(hour FROM {interval})",
	},
	"float": {
		"({float} + {float})", "({float} - {int})", "({float} * {float})", "({float} / 4)", "abs({float})", "floor({float})",
		"sqrt(abs({float}))", "({int})::float8", "({numeric})::float8", "date_part('year', {timestamp})",
	},
	"string": {
		"({string} || {string})", "({string} || {int})", "({bpchar} || {=text})", "upper({string})", "lower({string})", "reverse({string})",
		"substr({string}, ({int})::int4)", "substring({string} FROM 2 FOR 2)", "left({string}, ({int})::int4)", "right({string}, 2)",
		"trim({string})", "ltrim({string}, 'a')", "replace({string}, {string}, 'x')", "repeat({string}, 2)", "lpad({string}, 5, '*')",
		"split_part({string}, 'b', 1)", "concat({string}, {int}, {bool})", "md5({string})", "encode({bytea}, 'hex')", "({string})::varchar(2)",
		"({int})::text", "({numeric})::text", "({float})::text", "({bool})::text", "({uuid})::text", "({date})::text", "({timestamptz})::text",
		"({interval})::text", "({jsonb})::text", "({jsonb} ->> 'a')", "({jsonb} ->> 1)", "jsonb_typeof({jsonb})",
	},
	"bpchar":      {"({string})::char(4)"},
	"bytea":       {"({bytea} || {bytea})", "sha256({bytea})", "decode(md5({string}), 'hex')"},
	"uuid":        {"md5({string})::uuid"},
	"date":        {"({date} + ({int})::int4)", "({date} - 30)", "({timestamp})::date", "({timestamptz})::date"},
	"timestamp":   {"({timestamp} + {interval})", "({date} - {interval})", "date_trunc({=unit}, {timestamp})", "({timestamptz} AT TIME ZONE 'Asia/Tokyo')", "({date})::timestamp"},
	"timestamptz": {"({timestamptz} - {interval})", "date_trunc({=unit}, {timestamptz})", "({timestamp} AT TIME ZONE 'Europe/Berlin')", "({timestamp})::timestamptz"},
	"interval":    {"({interval} + {interval})", "(- {interval})", "({interval} * 2)", "({interval} / 4)", "({timestamp} - {timestamp})"},
	"jsonb":       {"({jsonb} -> 'a')", "({jsonb} -> 0)", "({jsonb} || {jsonb})", "to_jsonb({int})", "to_jsonb({string})", "jsonb_build_object('k', {int}, 'v', {string})"},
}

// edgeCaseTemplates each apply one operation that may fail to valid constants, so at most one error is possible.
var edgeCaseTemplates = []string{
	"{edge_int} + {edge_int}", "{edge_int} - {edge_int}", "{edge_int} * {edge_int}", "{edge_int} / {edge_int}", "{edge_exact} % {edge_exact}",
	"{edge_number} + {edge_number}", "{edge_number} - {edge_number}", "{edge_number} * {edge_number}", "{edge_number} / {edge_number}",
	"{edge_numeric} / {edge_numeric}", "{edge_number} < {edge_number}", "{edge_number} = {edge_number}", "- {edge_number}", "abs({edge_number})",
	"round({edge_number})", "round({edge_numeric}, {int2})", "ceil({edge_number})", "trunc({edge_number})", "sqrt({edge_number})", "power({int4}, {int2})",
	"({edge_number})::int2", "({edge_number})::int4", "({edge_number})::int8", "({edge_number})::numeric", "({edge_number})::numeric(6,2)",
	"({edge_number})::float4", "({edge_number})::float8", "({edge_number})::text", "{edge_int} << 3", "{edge_int} >> 1",
	"{edge_text}::int4", "{edge_text}::int8", "{edge_text}::numeric", "{edge_text}::float8", "{edge_text}::bool", "{edge_text}::date",
	"{edge_text}::timestamp", "{edge_text}::timestamptz", "{edge_text}::jsonb", "{edge_text}::bytea", "{edge_text}::uuid", "{edge_text}::char(4)",
	"{=edge_text}::int2", "{=edge_text} + 1", "substr({text}, {int4}, {int4})", "jsonb_array_length({jsonb})", "({jsonb})::int4",
	"{edge_date} + {edge_interval}", "{edge_date} - {edge_date}", "{edge_date} + {int4}", "{timestamptz} + {edge_interval}",
	"{edge_interval} * {float8}", "{edge_interval} / {float8}", "{edge_interval} = {interval}", "extract(epoch FROM {edge_interval})",
	"extract(dow FROM {edge_date})", "COALESCE({edge_number}, {edge_number})", "{edge_numeric}", "{edge_float4}", "{edge_float8}", "{edge_interval}",
}
