package mirror

import (
	"context"
	_ "embed"

	"github.com/jackc/pgx/v5"
)

// These name the tables' form: this release's, and that of release 1.5.0.
//
// A database of the former gets the new columns when a mirror takes it over. It gets the new name only with the first position,
// once its views are made anew and its sums are counted in the new way (start.go). Release 1.5.0 refuses it from then on.
const format, formerFormat = "rulebook mirror 2", "rulebook mirror 1"

var (
	//go:embed schema.sql
	schemaSQL string
	//go:embed upgrade.sql
	upgradeSQL string
)

// findFormat returns that of the first table "mirror" in the search path, or nothing if there is none.
// It fails if that table is someone else's, or a later release's.
func findFormat(ctx context.Context, q querier) (found string, err error) {
	var there bool
	if err := q.QueryRow(ctx, `SELECT to_regclass('mirror') IS NOT NULL`).Scan(&there); err != nil || !there {
		return "", err
	}
	if err := q.QueryRow(ctx, `SELECT coalesce(min(format::text), '') FROM mirror`).Scan(&found); err != nil && codeOf(err) != noColumn {
		return "", err
	} else if found != format && found != formerFormat {
		return "", unfitf("the table \"mirror\" is not that of a %q: it gives the format %.40q. Nothing was changed. "+
			"Use the rulebook that made it, or give the mirror a database or a schema of its own", format, found)
	}
	return found, nil
}

func install(ctx context.Context, tx pgx.Tx) error {
	found, err := findFormat(ctx, tx)
	if err != nil || found == format {
		return err
	} else if found == formerFormat {
		_, err = tx.Exec(ctx, upgradeSQL)
		return err
	}
	if encoding := tx.Conn().PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		return unfitf("the database has the encoding %s, which cannot hold all text. Nothing was changed. Use one in UTF8", encoding)
	}
	// The temporary table shows that this right is there too, before anything is kept.
	_, err = tx.Exec(ctx, `CREATE TEMPORARY TABLE tried () ON COMMIT DROP;`+schemaSQL+`INSERT INTO mirror (format) VALUES (`+literal(format)+`)`)
	return err
}
