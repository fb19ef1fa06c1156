package eval

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// DrawPersonal returns a reference to a result of function, which is volatile and has no parameters. The gateway draws it
// from a secret seed.
func (c *Context) DrawPersonal(function *builtin.Function) (value.Value, error) {
	c.PersonalDrawCount++
	return c.Compute(NewSite("personal "+function.Name), []value.Value{value.NewInt(int64(c.PersonalDrawCount))}, func() (Outcome, error) {
		var seed [16]byte
		_, _ = rand.Read(seed[:]) // it cannot fail
		var environment builtin.Environment
		environment.Random.Seed(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))
		result, err := function.Call(&environment, nil)
		return Outcome{Personal: EncodePersonal(result)}, err
	})
}
