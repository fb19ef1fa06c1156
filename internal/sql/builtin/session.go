package builtin

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// defineNullary defines a function without arguments.
func defineNullary(names string, result value.Kind, volatility Volatility, get func(*Environment) (value.Value, error)) *Function {
	return declare(names, result).withVolatility(volatility).withVariadic(
		func(env *Environment, _ []value.Value) (value.Value, error) { return get(env) })
}

func defineConstant(names string, constant value.Value) *Function {
	return defineNullary(names, constant.GetKind(), Immutable, func(*Environment) (value.Value, error) { return constant, nil })
}

// defineServerName defines a constant that PostgreSQL allows in no index, since a dump may be loaded where it differs.
func defineServerName(names, text string) *Function {
	f := defineConstant(names, value.NewText(text))
	f.isStableSinceVersion5 = true
	return f
}

func listSessionFunctions() []*Function {
	defineLocalClock := func(name string, kind value.Kind) *Function {
		return defineNullary(name, kind, Stable, func(env *Environment) (value.Value, error) {
			return castDatetime(value.NewTimestamptzFromTime(env.Now), kind, env.TimeZone)
		})
	}
	return []*Function{
		defineServerName("version", "PostgreSQL 15.0 (Domicile)"),
		defineServerName("current_database current_catalog", "domicile"),
		defineServerName("current_schema", "public"),
		defineNullary("current_user current_role user", value.Text, Stable, func(env *Environment) (value.Value, error) {
			return value.NewText(principal.Decode(env.Role).GetCurrentUser()), nil
		}),
		defineNullary("session_user", value.Text, Stable, func(env *Environment) (value.Value, error) {
			return value.NewText(principal.Decode(env.Role).User), nil
		}),
		defineNullary("now current_timestamp transaction_timestamp", value.Timestamptz, Stable, func(env *Environment) (value.Value, error) {
			return value.NewTimestamptzFromTime(env.Now), nil
		}),
		defineLocalClock("current_date", value.Date),
		defineLocalClock("localtimestamp", value.Timestamp),
		defineNullary("random", value.Float8, Volatile, func(env *Environment) (value.Value, error) {
			return value.NewFloat(float64(env.Random.Uint64()>>11) * 0x1p-53), nil
		}),
		defineNullary("gen_random_uuid", value.UUID, Volatile, generateUUID),
	}
}

// UUIDKey is a random key of one transaction. Only its program holds it, and no result reveals it.
type UUIDKey [16]byte

// generateUUID returns a version 4 UUID. Without a UUIDKey, it is as predictable as the seed.
func generateUUID(env *Environment) (value.Value, error) {
	var uuid [16]byte
	binary.BigEndian.PutUint64(uuid[:], env.Random.Uint64())
	lowBits := env.Random.Uint64()
	if !env.IsBeforeVersion3 {
		// A seed has only 64 bits, so some transactions share one.
		lowBits ^= uint64(env.Now)
	}
	binary.BigEndian.PutUint64(uuid[8:], lowBits)
	if env.ClusterVersion >= 5 && env.UUIDKey != (UUIDKey{}) {
		hash := sha256.Sum256(append(uuid[:], env.UUIDKey[:]...))
		copy(uuid[:], hash[:])
	}
	uuid[6] = uuid[6]&0x0F | 0x40
	uuid[8] = uuid[8]&0x3F | 0x80
	return value.NewUUID(uuid), nil
}
