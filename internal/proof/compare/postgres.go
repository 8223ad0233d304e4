package main

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
)

var postgresStyles = []style{
	{name: "unbatched", connections: 288, guess: 1500},
	{name: "batched", connections: 24, batch: 2048, guess: 120_000, rewrites: true},
	{name: "gateway", connections: 24, batch: 8192, gateway: true, guess: 240_000, rewrites: true},
}

var (
	//go:embed ledger.sql
	ledgerSQL string
	//go:embed postgresql.conf
	postgresConf string
)

// postgres is a primary and six standbys, any three of which must have flushed a commit.
type postgres struct {
	*members
	bin    string
	owner  *syscall.Credential // nil: ourselves
	layout int
}

func startPostgres(ctx context.Context, c *comparison) (cluster, error) {
	if len(c.Postgres) > 0 {
		return joinPostgres(ctx, c)
	}
	bin, err := rig.PostgresPrograms()
	if err != nil {
		return nil, err
	}
	m, err := newMembers(c)
	if err != nil {
		return nil, err
	}
	p := &postgres{members: m, bin: bin, layout: 1}
	for _, step := range []func(context.Context) error{p.dropRoot, p.fill, p.replicate} {
		if err := step(ctx); err != nil {
			p.close()
			return nil, err
		}
	}
	return p, nil
}

func (p *postgres) dropRoot(context.Context) (err error) {
	p.owner, err = rig.GiveToPostgres(p.shop.Dir)
	return err
}

func (p *postgres) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := p.shop.Guest(ctx, program, args...)
	cmd.SysProcAttr.Credential = p.owner
	return cmd
}

func (p *postgres) run(ctx context.Context, program string, args ...string) error {
	if output, err := p.command(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, output)
	}
	return nil
}

func (p *postgres) serve(ctx context.Context, seat rig.Seat, settings ...string) error {
	_, port, _ := net.SplitHostPort(seat.Client)
	args := []string{"-D", p.dir(seat), "-p", port}
	for _, setting := range settings {
		args = append(args, "-c", setting)
	}
	return p.launch(p.command(ctx, filepath.Join(p.bin, "postgres"), args...))
}

// fill makes the primary's disk.
func (p *postgres) fill(ctx context.Context) error {
	dir := p.dir(p.seats[0])
	if err := p.run(ctx, filepath.Join(p.bin, "initdb"), "-D", dir, "-U", "postgres", "-A", "trust", "--no-locale", "--no-sync"); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "postgresql.conf"), []byte(postgresConf), 0o600), p.serve(ctx, p.seats[0])); err != nil {
		return err
	}
	if err := await(ctx, "the primary", func(ctx context.Context) error { return p.exec(ctx) }); err != nil {
		return err
	}
	// The log that this writes is recycled at the stop, so trials start on ready segments, as on a server long in use.
	defer p.stop(syscall.SIGINT)
	return p.openAccounts(ctx)
}

// openAccounts replaces the schema that an earlier comparison left, and touches no other.
func (p *postgres) openAccounts(ctx context.Context) error {
	return p.exec(ctx, "DROP SCHEMA IF EXISTS compare CASCADE", "CREATE SCHEMA compare", ledgerSQL,
		fmt.Sprintf(`INSERT INTO accounts SELECT i, 1, CASE WHEN i %% %d = 0 THEN 0 ELSE %d END, left(repeat(md5(i::text), 9), %d)
			FROM generate_series(0, %d) i`, emptyEvery, openingBalance, profileBytes, p.accounts-1),
		"ALTER TABLE accounts ADD PRIMARY KEY (id)", "VACUUM FREEZE ANALYZE accounts",
		"ALTER TABLE accounts SET (fillfactor = 100)") // Or a page is pruned, and that is logged, after every update.
}

// replicate copies that disk to the standbys, and starts all seven.
func (p *postgres) replicate(ctx context.Context) error {
	var copies errgroup.Group
	for _, seat := range p.seats[1:] {
		copies.Go(func() error {
			return errors.Join(p.run(ctx, "cp", "-a", p.dir(p.seats[0]), p.dir(seat)), p.run(ctx, "touch", filepath.Join(p.dir(seat), "standby.signal")))
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	syscall.Sync()
	err := p.serve(ctx, p.seats[0], "synchronous_standby_names=ANY 3 (*)")
	for _, seat := range p.seats[1:] {
		err = errors.Join(err, p.serve(ctx, seat, "primary_conninfo=postgres://postgres@"+p.leader[seat.Site]+"?sslmode=disable"))
	}
	if err != nil {
		return err
	}
	return p.awaitStandbys(ctx)
}

// awaitStandbys waits until all six have replayed everything, so that a trial inherits no backlog.
func (p *postgres) awaitStandbys(ctx context.Context) error {
	return await(ctx, "the standbys", func(ctx context.Context) error {
		count, err := p.number(ctx, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND replay_lsn >= pg_current_wal_flush_lsn()")
		if err == nil && int(count) != len(p.seats)-1 {
			err = fmt.Errorf("%d have caught up", count)
		}
		return err
	})
}

func (p *postgres) url(site string) string { return postgresURL(p.leader[site]) }

func postgresURL(address string) string {
	return "postgres://postgres@" + address + "/postgres?sslmode=disable&search_path=compare"
}

func (p *postgres) exec(ctx context.Context, statements ...string) error {
	return execAt(ctx, p.leader[home], statements...)
}

func execAt(ctx context.Context, address string, statements ...string) error {
	conn, err := pgx.Connect(ctx, postgresURL(address))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", strings.Fields(statement)[0], err)
		}
	}
	return nil
}

func (p *postgres) number(ctx context.Context, query string) (n int64, err error) {
	conn, err := pgx.Connect(ctx, p.url(home)+"&enable_seqscan=on")
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, query).Scan(&n)
	return n, err
}

func (p *postgres) total(ctx context.Context) (int64, error) {
	return p.number(ctx, "SELECT sum(balance)::bigint FROM accounts")
}

// rest clears away what the last trial left.
func (p *postgres) rest(ctx context.Context) error {
	return errors.Join(p.exec(ctx, "VACUUM accounts"), p.awaitStandbys(ctx))
}

func (p *postgres) try(ctx context.Context, s style, file *workload.File) (trial, error) {
	if err := p.rest(ctx); err != nil {
		return trial{}, err
	}
	return drive(ctx, p, s, file, nil)
}

// postgresRewrites go from the gentlest to the quickest.
var postgresRewrites = []struct {
	name    string
	workers int
	paced   bool
}{{"UPDATE paced", 1, true}, {"UPDATE x1", 1, false}, {"UPDATE x4", 4, false}}

func (p *postgres) rewrite(ctx context.Context, s style, file *workload.File) (all []rewrite, err error) {
	// A rewrite needs all the room in each page, so now they are pruned at every chance.
	if err := p.exec(ctx, "ALTER TABLE accounts SET (fillfactor = 45)"); err != nil {
		return nil, err
	}
	for _, way := range postgresRewrites {
		if err := p.rest(ctx); err != nil {
			return nil, err
		}
		p.layout++
		r := rewrite{way: way.name}
		r.trial, err = drive(ctx, p, s, file, func(ctx context.Context) error {
			defer func(began time.Time) { r.took = time.Since(began) }(time.Now())
			var group errgroup.Group
			for share := range way.workers {
				group.Go(func() error {
					return p.exec(ctx, fmt.Sprintf("CALL rewrite(%d, %d, %d, %d, %t)", share, way.workers, p.accounts, p.layout, way.paced))
				})
			}
			return group.Wait()
		})
		if err != nil {
			return nil, err
		}
		if oldest, err := p.number(ctx, "SELECT min(layout) FROM accounts"); int(oldest) != p.layout {
			return nil, errors.Join(errors.New("the rewrite missed some rows"), err)
		}
		all = append(all, r)
	}
	return all, nil
}

type postgresConnection struct{ conn *pgx.Conn }

// connect prepares both statements, so that no trial pays a round trip for that.
func (p *postgres) connect(ctx context.Context, site string) (connection, error) {
	conn, err := pgx.Connect(ctx, p.url(site))
	if err != nil {
		return nil, err
	}
	_, errOne := conn.Prepare(ctx, "one", "SELECT apply_command($1, $2, $3)")
	_, errMany := conn.Prepare(ctx, "many", "SELECT apply_batch($1, $2, $3)")
	return postgresConnection{conn}, errors.Join(errOne, errMany)
}

func (p postgresConnection) close() { p.conn.Close(context.Background()) }

func (p postgresConnection) apply(ctx context.Context, batch []command) error {
	if c := &batch[0]; len(batch) == 1 {
		return p.conn.QueryRow(ctx, "one", c.account, c.kind, c.units).Scan(&c.change)
	}
	slices.SortStableFunc(batch, func(a, b command) int { return cmp.Compare(a.account, b.account) })
	var accounts, kinds, units []int32
	for _, c := range batch {
		accounts, kinds, units = append(accounts, c.account), append(kinds, c.kind), append(units, c.units)
	}
	var changes []int64
	err := p.conn.QueryRow(ctx, "many", accounts, kinds, units).Scan(&changes)
	for i, change := range changes {
		batch[i].change = change
	}
	return err
}
