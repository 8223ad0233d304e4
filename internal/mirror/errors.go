package mirror

import (
	"context"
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

// An unfit error says that a database cannot hold the mirror as it is. One that has held it may be on its way back from a backup.
type unfit struct{ error }

func unfitf(format string, args ...any) error { return unfit{fmt.Errorf(format, args...)} }

// These are among PostgreSQL's codes for errors.
const (
	noRight, noColumn             = "42501", "42703"
	tableExists, functionExists   = "42P07", "42723"
	typeExists, hasDependents     = "42710", "2BP01"
	untranslatable, badColumns    = "22P05", "42P10"
	noSchema, lockTaken, deadlock = "3F000", "55P03", "40P01"
)

var (
	// setUpClasses begin the codes for a missing schema, and a missing right or table.
	setUpClasses = []string{"3F", "42"}
	// rowClasses begin those for a row that an expression cannot take, that breaks a constraint, or that is too large for an index.
	rowClasses = []string{"22", "23", "54"}
)

func codeOf(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}

func isAmong(classes []string, err error) bool {
	return slices.ContainsFunc(classes, func(class string) bool { return strings.HasPrefix(codeOf(err), class) })
}

// isLasting reports whether an error ends the mirror. Once that has worked, nothing that the database says does.
func isLasting(err error, worked bool) bool {
	_, refused := errors.AsType[refusal](err)
	halt, halted := errors.AsType[*machine.Halt](err)
	flaw, flawed := errors.AsType[*archive.Flaw](err)
	_, misfit := errors.AsType[unfit](err)
	_, away := errors.AsType[*pgconn.ConnectError](err) // which joins the errors of all tries, with and without TLS
	return refused || halted && !halt.Damaged() || flawed && flaw.Kind == archive.Unsigned ||
		!worked && !away && (misfit || isAmong(setUpClasses, err) && codeOf(err) != badColumns)
}

// explain adds all that PostgreSQL says of an error of the writer's, and what to do about it.
func explain(err error) error {
	if _, halted := errors.AsType[*machine.Halt](err); halted {
		return fmt.Errorf("%w\nThe mirror is right up to there. Run it with the rulebook that the replicas run", err)
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		for _, more := range [...]string{e.Detail, e.Hint, e.Where} {
			if more != "" {
				err = fmt.Errorf("%w\n%.300s", err, more)
			}
		}
	}
	switch codeOf(err) {
	case noRight, noSchema:
		return fmt.Errorf("%w\nThat transaction changed nothing. The mirror's role needs CREATE on its schema and TEMPORARY on the database, "+
			"and must own the mirror's tables", err)
	case badColumns:
		return fmt.Errorf("%w\nA publication of some columns or rows may forbid that. "+
			"The mirror goes on once that publishes whole tables, or has publish = 'insert'", err)
	case tableExists, functionExists, typeExists:
		return fmt.Errorf("%w\nThat is not the mirror's, and its transaction changed nothing. "+
			"Rename it, or give the mirror a database or a schema of its own", err)
	}
	return err
}

// addedIndexesSQL names the indexes that readers have made on the large tables, or on one of their partitions.
const addedIndexesSQL = `SELECT coalesce(string_agg(relname, ', ' ORDER BY relname), '') FROM pg_index JOIN pg_class ON oid = indexrelid
	WHERE coalesce(pg_partition_root(indrelid), indrelid) IN (to_regclass('history'), to_regclass('movements'), to_regclass('entries'))
	AND NOT relispartition AND relname !~ '^((history|movements)_(key_time|time_index)_idx|entries_(pkey|key_idx))$'`

// blameIndexes adds their names to an error that one of them may have caused, since PostgreSQL does not say which.
func (db *database) blameIndexes(ctx context.Context, err error) error {
	var names string
	if !isAmong(rowClasses, err) || db.ask(ctx, addedIndexesSQL, nil, &names) != nil || names == "" {
		return err
	}
	return fmt.Errorf("%w\nAn index that was added may be unable to take a row: %s. The mirror goes on once that is dropped. "+
		"One on left(legible(args) ->> 'FIELD', 500) can take any row", err, names)
}
