package mirror

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// Three advisory locks keep out a second mirror, a stale one, and a second server:
//
//   - The writer's lock belongs to a session that only pings. The server ends that session if the pings stop, as when the mirror is frozen.
//   - Every session that writes shares the sessions' lock. A new writer ends those that hold it, and so their transactions.
//   - The writer also holds a lock whose number it has drawn. A session that finds that one free is on another server, or the writer's has ended.
//
// A session writes only if it found the drawn lock held after it had taken its share, and is never replaced by itself.
const (
	writerLock, sessionsLock = 0x52756c65, 0x52756c66
	pingEvery, forgottenIn   = time.Second, 15 * time.Second
	pingWithin               = 30 * time.Second
)

const writerName = "rulebook mirror"

// A database is one attempt's connections.
type database struct {
	address    *Address // of the holder's server alone
	holder     *pgx.Conn
	asking     sync.Mutex // for holder
	schema     int32      // its id, which tells the locks of several mirrors in one database apart
	schemaName string
	drawnLock  int64
	others     []*pgx.Conn
}

// writing are the settings of a writer's sessions, whatever the server's are.
func writing(idle time.Duration) map[string]string {
	return map[string]string{
		"default_transaction_isolation": "read committed", "idle_session_timeout": strconv.FormatInt(idle.Milliseconds(), 10),
		"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0", "transaction_timeout": "0",
		"plan_cache_mode": "force_custom_plan", // A plan for a table that was empty would read it whole, however it has grown.
	}
}

// The mirror's schema is the first in the search path. But one that is named after the role comes first as soon as someone makes it,
// and must not hide the tables that the role already has.
const findSchemaSQL = `SELECT oid::int4, nspname::text FROM pg_namespace WHERE oid = coalesce(
	(SELECT relnamespace FROM pg_class WHERE oid = to_regclass('mirror') AND pg_get_userbyid(relowner) = current_user
		AND current_schema() = current_user AND current_setting('search_path') LIKE '"$user"%'),
	(SELECT oid FROM pg_namespace WHERE nspname = current_schema()))`

func (a *Address) open(ctx context.Context) (*database, error) {
	holder, pinned, err := a.connectFirst(ctx, writerName, writing(forgottenIn))
	if err != nil {
		return nil, err
	}
	db := &database{address: pinned, holder: holder, drawnLock: rand.Int64()}
	if err := db.findSchema(ctx); err != nil {
		db.close()
		return nil, err
	}
	return db, nil
}

func (db *database) findSchema(ctx context.Context) error {
	var standby bool
	if err := db.ask(ctx, `SELECT pg_is_in_recovery()`, nil, &standby); err != nil {
		return err
	} else if standby {
		return fmt.Errorf("%s is a standby, and cannot be written", db.address)
	}
	if err := db.ask(ctx, findSchemaSQL, nil, &db.schema, &db.schemaName); err == pgx.ErrNoRows {
		return unfitf("%s has no schema in its search_path that this role may use. Nothing was changed", db.address)
	} else if err != nil {
		return err
	}
	return db.ask(ctx, `SELECT set_config('search_path', $1, false), pg_advisory_lock($2)`, []any{quoted(db.schemaName), db.drawnLock}, nil, nil)
}

func (db *database) close() {
	for _, conn := range append(db.others, db.holder) {
		hangUp(conn)
	}
}

const endSessionsSQL = `SELECT count(pg_terminate_backend(pid)) FROM pg_locks
	WHERE locktype = 'advisory' AND classid::int4 = $1 AND objid::int4 = $2 AND objsubid = 2
	AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

// takeOver waits until no other mirror writes, and makes the tables if there are none.
func (db *database) takeOver(ctx context.Context, log *slog.Logger, metrics *Metrics) error {
	defer metrics.standby.Store(false)
	for {
		var got bool
		if err := db.ask(ctx, `SELECT pg_try_advisory_lock($1, $2)`, []any{writerLock, db.schema}, &got); err != nil {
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
		if err := db.ask(ctx, endSessionsSQL, []any{sessionsLock, db.schema}, &left); err != nil {
			return err
		} else if left == 0 {
			return pgx.BeginFunc(ctx, db.holder, func(tx pgx.Tx) error { return install(ctx, tx) })
		} else if err := sleep(ctx, pingEvery/10); err != nil {
			return err
		}
	}
}

// ask gets one row through the holder.
func (db *database) ask(ctx context.Context, sql string, args []any, answers ...any) error {
	db.asking.Lock()
	defer db.asking.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pingWithin)
	defer cancel()
	return db.holder.QueryRow(ctx, sql, args...).Scan(answers...)
}

// A querier is a connection or a transaction.
type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
}

// hold keeps the writer's lock, and returns once that may be lost.
func (db *database) hold(ctx context.Context) error {
	for sleep(ctx, pingEvery) == nil {
		if err := db.ask(ctx, `SELECT`, nil); err != nil {
			return fmt.Errorf("the session that holds the mirror's lock has ended: %w", err)
		}
	}
	return context.Cause(ctx)
}

// sessions opens all those that may write.
func (db *database) sessions(ctx context.Context, n int) ([]*pgx.Conn, error) {
	settings := writing(0)
	settings["search_path"] = quoted(db.schemaName)
	for range n {
		conn, err := db.address.connect(ctx, writerName, settings)
		if err != nil {
			return nil, err
		}
		db.others = append(db.others, conn)
		if _, err := conn.Exec(ctx, `SELECT pg_advisory_lock_shared($1, $2)`, sessionsLock, db.schema); err != nil {
			return nil, err
		}
		var free bool
		if err := conn.QueryRow(ctx, `SELECT pg_try_advisory_xact_lock($1)`, db.drawnLock).Scan(&free); err != nil {
			return nil, err
		} else if free {
			return nil, fmt.Errorf("a session has reached %s, but %w", db.address, errOtherServer)
		}
	}
	return db.others, nil
}
