package mirror

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// format names the tables' form.
const format = "rulebook mirror 1"

//go:embed schema.sql
var schemaSQL string

// An Address says how to reach a database, and never shows its password.
type Address struct{ config *pgx.ConnConfig }

const connectWithin = 10 * time.Second

// ParseAddress reads a URL. Whatever that leaves out comes from PostgreSQL's usual variables and files.
func ParseAddress(text string) (*Address, error) {
	// No error repeats the text. If a password has a bare / or ?, its rest would be taken for the database's name, which is shown.
	const form = "write it as postgres://USER:PASSWORD@HOST:PORT/DATABASE, with any of / ? # @ % in the password escaped, as in %2F"
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "postgres" && u.Scheme != "postgresql" || u.Opaque != "" || u.Fragment != "" ||
		strings.Contains(u.RawPath+u.EscapedPath()+u.RawQuery, "@") {
		return nil, errors.New("that is not the URL of a PostgreSQL database: " + form)
	}
	config, err := pgx.ParseConfig(text)
	if err != nil {
		return nil, errors.New("that URL has a port or a parameter that is not valid, or names a file that cannot be read: " + form)
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = connectWithin
	}
	return &Address{config}, nil
}

func (a *Address) String() string {
	return "postgres://" + a.config.User + "@" + net.JoinHostPort(a.config.Host, strconv.Itoa(int(a.config.Port))) + "/" + a.config.Database
}

func (a *Address) connect(ctx context.Context, settings map[string]string) (*pgx.Conn, error) {
	config := a.config.Copy()
	maps.Copy(config.RuntimeParams, map[string]string{"client_encoding": "UTF8", "timezone": "UTC", "standard_conforming_strings": "on", "jit": "off"})
	maps.Copy(config.RuntimeParams, settings)
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be reached: %w", a, err)
	}
	return conn, nil
}

func hangUp(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn.Close(ctx) // The server rolls back whatever was open, however this ends.
}

// Two advisory locks keep out a second mirror, and a stale one:
//
//   - The writer's lock belongs to a session that only pings. The server ends that session if the pings stop, as when the mirror is frozen.
//   - Every session that writes shares the sessions' lock. A new writer ends those that hold it, and so their transactions.
//
// A session writes only if the writer's lock was still held after it had taken its share, and is never replaced by itself.
const (
	writerLock, sessionsLock = 0x52756c65, 0x52756c66
	pingEvery, forgottenIn   = time.Second, 15 * time.Second
	pingWithin               = 30 * time.Second
)

// A database is one attempt's connections.
type database struct {
	address *Address
	holder  *pgx.Conn
	asking  sync.Mutex // for holder
	schema  int32      // its id, which tells the locks of several mirrors in one database apart
	others  []*pgx.Conn
}

// writing are the settings of a writer's sessions, whatever the server's are.
func writing(idle time.Duration) map[string]string {
	return map[string]string{
		"application_name": "rulebook mirror", "default_transaction_isolation": "read committed",
		"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0",
		"idle_session_timeout": strconv.FormatInt(idle.Milliseconds(), 10),
	}
}

func (a *Address) open(ctx context.Context) (*database, error) {
	holder, err := a.connect(ctx, writing(forgottenIn))
	if err != nil {
		return nil, err
	}
	db := &database{address: a, holder: holder}
	var schema *int32
	var encoding string
	var standby bool
	err = holder.QueryRow(ctx, `SELECT (SELECT oid::int4 FROM pg_namespace WHERE nspname = current_schema()), current_setting('server_encoding'), pg_is_in_recovery()`).
		Scan(&schema, &encoding, &standby)
	switch {
	case err != nil:
	case schema == nil:
		err = refuse("%s has no schema in its search_path that this role may use. Nothing was changed", a)
	case encoding != "UTF8" && encoding != "SQL_ASCII":
		err = refuse("%s has the encoding %s, which cannot hold every key. Nothing was changed. Use a database in UTF8", a, encoding)
	case standby:
		err = fmt.Errorf("%s is a standby, and cannot be written", a)
	default:
		db.schema = *schema
		return db, nil
	}
	db.close()
	return nil, err
}

func (db *database) close() {
	for _, conn := range append(db.others, db.holder) {
		hangUp(conn)
	}
}

// takeOver waits until no other mirror writes, and makes the tables if there are none.
func (db *database) takeOver(ctx context.Context, log *slog.Logger, metrics *Metrics) error {
	defer metrics.standby.Store(false)
	for {
		var got bool
		if err := db.ask(ctx, &got, `SELECT pg_try_advisory_lock($1, $2)`, writerLock, db.schema); err != nil {
			return err
		} else if got {
			break
		}
		if !metrics.standby.Swap(true) {
			log.Info("another mirror writes to this database, so this one stands by", "database", db.address.String())
		}
		if err := sleep(ctx, pingEvery); err != nil {
			return err
		}
	}
	for {
		var left int
		err := db.ask(ctx, &left, `SELECT count(pg_terminate_backend(pid)) FROM pg_locks WHERE locktype = 'advisory' AND classid::int4 = $1 AND objid::int4 = $2
			AND objsubid = 2 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`, sessionsLock, db.schema)
		if err != nil {
			return err
		} else if left == 0 {
			return pgx.BeginFunc(ctx, db.holder, func(tx pgx.Tx) error { return install(ctx, tx) })
		} else if err := sleep(ctx, pingEvery/10); err != nil {
			return err
		}
	}
}

func (db *database) ask(ctx context.Context, answer any, sql string, args ...any) error {
	db.asking.Lock()
	defer db.asking.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pingWithin)
	defer cancel()
	return db.holder.QueryRow(ctx, sql, args...).Scan(answer)
}

// A querier is a connection or a transaction.
type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
}

// isInstalled fails if the table "mirror" is someone else's, or another release's.
func isInstalled(ctx context.Context, q querier) (there bool, err error) {
	if err := q.QueryRow(ctx, `SELECT to_regclass(quote_ident(current_schema()) || '.mirror') IS NOT NULL`).Scan(&there); err != nil || !there {
		return false, err
	}
	var found string
	if err := q.QueryRow(ctx, `SELECT coalesce(min(format::text), '') FROM mirror`).Scan(&found); err != nil && codeOf(err) != noColumn {
		return false, err
	} else if found != format {
		return false, refuse("the table \"mirror\" is not that of a %q: it gives the format %.40q. Nothing was changed. "+
			"Use the rulebook that made it, or give the mirror a database or a schema of its own", format, found)
	}
	return true, nil
}

func install(ctx context.Context, tx pgx.Tx) error {
	if there, err := isInstalled(ctx, tx); err != nil || there {
		return err
	}
	// The temporary table shows that this right is there too, before anything is kept.
	_, err := tx.Exec(ctx, `CREATE TEMPORARY TABLE tried () ON COMMIT DROP;`+schemaSQL+`INSERT INTO mirror (format) VALUES (`+literal(format)+`)`)
	return err
}

// hold keeps the writer's lock, and returns once that may be lost.
func (db *database) hold(ctx context.Context) error {
	for sleep(ctx, pingEvery) == nil {
		if err := db.ask(ctx, new(int), `SELECT 1`); err != nil {
			return fmt.Errorf("the session that holds the mirror's lock has ended: %w", err)
		}
	}
	return context.Cause(ctx)
}

// sessions opens all those that may write.
func (db *database) sessions(ctx context.Context, n int) ([]*pgx.Conn, error) {
	for range n {
		conn, err := db.address.connect(ctx, writing(0))
		if err != nil {
			return nil, err
		}
		db.others = append(db.others, conn)
		if _, err := conn.Exec(ctx, `SELECT pg_advisory_lock_shared($1, $2)`, sessionsLock, db.schema); err != nil {
			return nil, err
		}
	}
	return db.others, db.ask(ctx, new(int), `SELECT 1`)
}
