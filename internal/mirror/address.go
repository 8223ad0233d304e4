package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

// An Address says how to reach a database, and never shows its password.
type Address struct{ config *pgx.ConnConfig }

const connectWithin = 10 * time.Second

// ParseAddress reads a URL. Whatever that leaves out comes from PostgreSQL's usual variables and files.
func ParseAddress(text string) (*Address, error) {
	// No error repeats the text. If a password has a bare / ? or @, its rest would be taken for the host's or the database's name.
	const form = "write it as postgres://USER:PASSWORD@HOST:PORT/DATABASE, with any of / ? # @ % in the password escaped, as in %2F"
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "postgres" && u.Scheme != "postgresql" || u.Opaque != "" || u.Fragment != "" ||
		strings.Count(text, "@") > 1 || strings.Contains(u.RawPath+u.EscapedPath()+u.RawQuery, "@") {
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

// settingsSQL leaves out the settings that this release of PostgreSQL lacks.
const settingsSQL = `SELECT set_config(name, value, false) FROM unnest($1::text[], $2::text[]) AS wanted (name, value)
	WHERE current_setting(name, true) IS NOT NULL`

// connect opens a session with some settings. It sets them once it is in, since a pool refuses most of them before that.
func (a *Address) connect(ctx context.Context, name string, settings map[string]string) (*pgx.Conn, error) {
	config := a.config.Copy()
	config.RuntimeParams["client_encoding"], config.RuntimeParams["application_name"] = "UTF8", name
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("%s cannot be reached: %w", a, err)
	}
	all := map[string]string{"timezone": "UTC", "datestyle": "ISO", "standard_conforming_strings": "on", "jit": "off"}
	maps.Copy(all, settings)
	names, values := slices.Collect(maps.Keys(all)), []string(nil)
	for _, name := range names {
		values = append(values, all[name])
	}
	ctx, cancel := context.WithTimeout(ctx, pingWithin)
	defer cancel()
	if _, err := conn.Exec(ctx, settingsSQL, names, values); err != nil {
		hangUp(conn)
		return nil, fmt.Errorf("%s cannot be used: %w", a, err)
	}
	return conn, nil
}

var errOtherServer = errors.New("it is not the server that has the mirror's lock")

// connectFirst also returns the address of the one server that it has reached, among those that a URL and its names stand for.
func (a *Address) connectFirst(ctx context.Context, name string, settings map[string]string) (*pgx.Conn, *Address, error) {
	first, pinned := &Address{a.config.Copy()}, &Address{a.config.Copy()}
	found := map[string][]string{}
	first.config.LookupFunc = func(ctx context.Context, host string) (addresses []string, err error) {
		found[host], err = a.config.LookupFunc(ctx, host)
		return found[host], err
	}
	var dialled atomic.Value // The driver may dial at any time, to cancel a statement.
	first.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialled.Store(address)
		return a.config.DialFunc(ctx, network, address)
	}
	conn, err := first.connect(ctx, name, settings)
	if err != nil {
		return nil, nil, err
	}
	reached := dialled.Load()
	pinned.config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return found[host], nil }
	pinned.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != reached {
			return nil, errOtherServer
		}
		return a.config.DialFunc(ctx, network, address)
	}
	return conn, pinned, nil
}

func hangUp(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn.Close(ctx) // The server rolls back whatever was open, however this ends.
}
