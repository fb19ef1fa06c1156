package builtin

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"hash"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ExtensionVersions maps the name of each extension that CREATE EXTENSION accepts to its version. Their functions are built in.
var ExtensionVersions = map[string]string{"pg_stat_statements": "1.10", "pgcrypto": "1.3", "plpgsql": "1.0", "uuid-ossp": "1.1"}

// missingExtensionFunctions lists their other functions. Most need secret randomness, which a replay cannot have.
var missingExtensionFunctions = strings.Fields(`armor crypt dearmor decrypt decrypt_iv encrypt encrypt_iv gen_random_bytes gen_salt
	pgp_armor_headers pgp_key_id pgp_pub_decrypt pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_decrypt
	pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea uuid_generate_v1 uuid_generate_v1mc`)

var hashConstructors = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
}

func listExtensionFunctions() []*Function {
	functions := []*Function{
		defineNullary("uuid_generate_v4", value.UUID, Volatile, generateUUID),
		defineConstant("uuid_nil", value.NewUUID([16]byte{})),
		defineNameBasedUUID(3, md5.New), defineNameBasedUUID(5, sha1.New),
	}
	for name, octet := range map[string]byte{"dns": 0x10, "url": 0x11, "oid": 0x12, "x500": 0x14} { // the namespaces of RFC 4122
		functions = append(functions, defineConstant("uuid_ns_"+name,
			value.NewUUID([16]byte{0x6B, 0xA7, 0xB8, octet, 0x9D, 0xAD, 0x11, 0xD1, 0x80, 0xB4, 0x00, 0xC0, 0x4F, 0xD4, 0x30, 0xC8})))
	}
	for _, kind := range [...]value.Kind{value.Text, value.Bytea} {
		functions = append(functions,
			declare("digest", value.Bytea, kind, value.Text).withVariadic(computeDigest), declare("hmac", value.Bytea, kind, kind, value.Text).withVariadic(computeDigest))
	}
	return functions
}

func defineNameBasedUUID(version byte, newHash func() hash.Hash) *Function {
	return defineBinary(fmt.Sprint("uuid_generate_v", version), value.UUID, value.Text, value.UUID, func(_ *Environment, namespace, name value.Value) (value.Value, error) {
		digest := newHash()
		digest.Write(slices.Concat(namespace.GetBytes(), name.GetBytes()))
		uuid := [16]byte(digest.Sum(nil))
		uuid[6], uuid[8] = uuid[6]&0x0F|version<<4, uuid[8]&0x3F|0x80
		return value.NewUUID(uuid), nil
	})
}

// computeDigest implements digest(data, algorithm) and hmac(data, key, algorithm).
func computeDigest(_ *Environment, arguments []value.Value) (value.Value, error) {
	algorithm := arguments[len(arguments)-1].GetText()
	newHash := hashConstructors[lowercaseASCII(algorithm)]
	if newHash == nil {
		return value.Null, sqlerr.NewUnsupported(`the hash algorithm "%s"`, algorithm)
	}
	digest := newHash()
	if len(arguments) == 3 {
		digest = hmac.New(newHash, arguments[1].GetBytes())
	}
	digest.Write(arguments[0].GetBytes())
	return value.NewBytea(digest.Sum(nil)), nil
}
