package mirror

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/machine"
)

// A refusal is an error that trying again cannot cure.
type refusal struct{ error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// These are among PostgreSQL's codes for errors.
const (
	noRight, noTable, noColumn    = "42501", "42P01", "42703"
	tableExists, functionExists   = "42P07", "42723"
	typeExists, hasDependents     = "42710", "2BP01"
	noSchema, lockTaken, deadlock = "3F000", "55P03", "40P01"
)

// lastingClasses begin the codes for bad data, a bad password, a missing database or schema, and a missing right or table.
var lastingClasses = []string{"22", "28", "3D", "3F", "42"}

func codeOf(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

func isLasting(err error) bool {
	_, refused := errors.AsType[refusal](err)
	halt, halted := errors.AsType[*machine.Halt](err)
	flaw, flawed := errors.AsType[*archive.Flaw](err)
	return refused || halted && !halt.Damaged() || flawed && flaw.Kind == archive.Unsigned ||
		slices.ContainsFunc(lastingClasses, func(class string) bool { return strings.HasPrefix(codeOf(err), class) })
}

// explain says what to do about an error of the writer's.
func explain(err error) error {
	if _, halted := errors.AsType[*machine.Halt](err); halted {
		return fmt.Errorf("%w\nThe mirror is right up to there. Run it with the rulebook that the replicas run", err)
	}
	switch codeOf(err) {
	case noRight, noSchema:
		return fmt.Errorf("%w\nThat transaction changed nothing. The mirror's role needs CREATE on its schema and TEMPORARY on the database, and must own the mirror's tables", err)
	case tableExists, functionExists, typeExists:
		return fmt.Errorf("%w\nThat is not the mirror's, and its transaction changed nothing. Rename it, or give the mirror a database or a schema of its own", err)
	}
	return err
}
