package mirror

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
)

// PostgreSQL cuts a name off at so many bytes, and allows a view about so many columns. The rest stay in the JSON.
const longestName, mostColumns = 63, 1500

// syncVersions makes the table of versions the catalog's, and gives views to those that the mirror may have rows of.
// Each version has a transaction of its own, since there may be more views than one can lock. It can also make anew the views that there are.
func syncVersions(ctx context.Context, session *pgx.Conn, c *lifecycle.Catalog, anew bool) error {
	type stored struct {
		Number uint32
		Module string
		First  uint64
		Views  []string
	}
	found, _ := session.Query(ctx, `SELECT number, module, first_index, views FROM versions ORDER BY 1`)
	kept, err := pgx.CollectRows(found, pgx.RowToStructByPos[stored])
	if err != nil {
		return err
	}
	if parts := slices.IndexFunc(kept, func(s stored) bool {
		return int(s.Number) > len(c.Versions) || s.Module != c.Versions[s.Number-1].Module.String() || s.First != c.Versions[s.Number-1].First
	}); parts >= 0 { // A restore has undone these, and their numbers will be used again.
		for _, lost := range slices.Backward(kept[parts:]) {
			if err := pgx.BeginFunc(ctx, session, func(tx pgx.Tx) error { return forgetVersion(ctx, tx, lost.Number, lost.Views) }); err != nil {
				return err
			}
		}
		kept = kept[:parts]
	}
	for i := 0; i < len(c.Versions) && err == nil; i++ {
		v, isNew := &c.Versions[i], i >= len(kept)
		hasViews := !isNew && kept[i].Views != nil
		inUse := v == c.Active() || v.Number == versionFor(c, c.Stamp-1) || isNew && len(kept) > 0
		if wantsViews := inUse && !hasViews || anew && hasViews; isNew || wantsViews {
			err = pgx.BeginFunc(ctx, session, func(tx pgx.Tx) (err error) {
				if isNew {
					err = addVersion(ctx, tx, c, v)
				}
				if wantsViews && err == nil {
					err = addViews(ctx, tx, v, hasViews)
				}
				return err
			})
		}
	}
	return err
}

func addVersion(ctx context.Context, tx pgx.Tx, c *lifecycle.Catalog, v *lifecycle.Version) error {
	layouts := map[string]uint32{} // Rows outlast the versions that lack their table.
	for _, earlier := range c.Versions[:v.Number] {
		for _, t := range earlier.Description.Tables {
			layouts[t.Name] = t.Layout
		}
	}
	totals := append([]string{}, v.Description.Totals...)
	_, err := tx.Exec(ctx, `INSERT INTO versions (number, label, module, first_index, activated_at, layouts, totals) VALUES ($1, $2, $3, $4, $5, $6, $7)`,
		v.Number, v.Description.Label, v.Module.String(), v.First, timeOf(v.ActivatedAt), layouts, totals)
	if err == nil {
		_, err = tx.Exec(ctx, `INSERT INTO totals SELECT unnest($1::text[]), 0 ON CONFLICT DO NOTHING`, totals)
	}
	return err
}

// forgetVersion drops a version's views. One on which somebody has built is only renamed.
func forgetVersion(ctx context.Context, tx pgx.Tx, number uint32, views []string) error {
	for _, name := range views {
		err := pgx.BeginFunc(ctx, tx, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, `DROP VIEW IF EXISTS `+quoted(name))
			return err
		})
		if codeOf(err) == hasDependents {
			_, err = tx.Exec(ctx, `ALTER VIEW `+quoted(name)+` RENAME TO `+quoted(new(names).give("lost_"+strings.ToLower(rand.Text()[:6])+"_"+name)))
		}
		if err != nil {
			return err
		}
	}
	_, err := tx.Exec(ctx, `DELETE FROM versions WHERE number = $1`, number)
	return err
}

func addViews(ctx context.Context, tx pgx.Tx, v *lifecycle.Version, replace bool) error {
	views := viewsOf(v.Number, v.Description, replace)
	if _, err := tx.Exec(ctx, views.sql.String()); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, `UPDATE versions SET views = $2 WHERE number = $1`, v.Number, []string(views.names))
	return err
}

func quoted(name string) string { return pgx.Identifier{name}.Sanitize() }

// names are those that have been given out.
type names []string

// give returns the name that is wanted, unless that is too long or taken. It then ends in a hash.
func (n *names) give(wanted string) string {
	name := wanted
	for salt := ""; len(name) > longestName || slices.Contains(*n, name); salt += "'" {
		sum := sha256.Sum256([]byte(wanted + salt))
		name = fmt.Sprintf("%.*s_%x", longestName-9, wanted, sum[:4])
	}
	*n = append(*n, name)
	return name
}

// views is the SQL that makes one version's.
type views struct {
	version uint32
	create  string
	names   names
	sql     strings.Builder
}

func viewsOf(version uint32, d *schema.Description, replace bool) *views {
	v := &views{version: version, create: "CREATE VIEW"}
	if replace {
		v.create = "CREATE OR REPLACE VIEW"
	}
	for i, t := range d.Tables {
		v.addTable(t, i == 0)
	}
	for _, m := range d.Methods {
		if !m.ReadOnly {
			c := own("time", "index", "key", "caller", "outcome", "reason", "moved", "after")
			ours := fmt.Sprintf("version = %d AND cause = %s", version, literal(m.Name))
			c.addFields("args_", m.Args, legibleIf(ours, "args"))
			c.addFields("reply_", m.Reply, legibleIf(ours, "reply"))
			v.add("calls_"+m.Name, c, "history WHERE "+ours)
		}
	}
	return v
}

// legibleIf gives a column's JSON only for a view's own rows. PostgreSQL may try a reader's condition before the view's,
// and must then not cast a field of another row, which may have another type.
func legibleIf(condition, column string) string {
	return fmt.Sprintf("CASE WHEN %s THEN legible(%s) END", condition, column)
}

// addTable gives a table a view, and so each list in its rows.
func (v *views) addTable(t schema.Table, isRecord bool) {
	path := []string{"tables", t.Name}
	if isRecord {
		path = []string{"record"}
	}
	ours := fmt.Sprintf("version = ANY (ARRAY(SELECT number FROM versions WHERE layouts ->> %s = '%d'))", literal(t.Name), t.Layout)
	where, entry := " WHERE "+ours, legibleIf(ours, "entry")
	addList := func(name string, item *schema.Type, path []string) {
		c := own("key", "position")
		if item.Kind == schema.Struct {
			c.addFields("", item, "item")
		} else {
			c.add("value", item, "item")
		}
		list := entry + " #> " + pathOf(path...)
		v.add(name, c, fmt.Sprintf("entries, json_array_elements(CASE json_typeof(%[1]s) WHEN 'array' THEN %[1]s END) WITH ORDINALITY AS items (item, position)%s", list, where))
	}
	if t.Parent != "" {
		addList("rows_"+t.Name, t.Row.Fields[0].Type.Elem, path)
		return
	}
	c := own("key")
	c.addFields("", t.Row, entry, path...)
	v.add("rows_"+t.Name, c, fmt.Sprintf("entries%s AND json_typeof(legible(entry) #> %s) = 'object'", where, pathOf(path...)))
	for _, f := range t.Row.Fields {
		if f.Type.Elem != nil {
			addList("rows_"+t.Name+"_"+f.Name, f.Type.Elem, append(slices.Clip(path), f.Name))
		}
	}
}

func (v *views) add(name string, c *columns, from string) {
	fmt.Fprintf(&v.sql, "%s %s AS SELECT %s FROM %s;\n", v.create, quoted(v.names.give(fmt.Sprintf("v%d_%s", v.version, name))), strings.Join(c.sql, ", "), from)
}

type columns struct {
	names names
	sql   []string
}

// own begins with some of the mirror's own columns.
func own(wanted ...string) *columns {
	c := new(columns)
	for _, name := range wanted {
		c.sql = append(c.sql, quoted(c.names.give(name)))
	}
	return c
}

func (c *columns) addFields(prefix string, t *schema.Type, json string, path ...string) {
	for _, f := range t.Fields {
		c.add(prefix+f.Name, f.Type, json, append(slices.Clip(path), f.Name)...)
	}
}

// sqlTypes leaves out structs and lists, which stay JSON.
var sqlTypes = map[schema.Kind]string{
	schema.Bool: "boolean", schema.Uint64: "numeric", schema.Float64: "float8", schema.String: "text", schema.Bytes: "text",
	schema.Uint8: "bigint", schema.Uint16: "bigint", schema.Uint32: "bigint", schema.Int8: "bigint", schema.Int16: "bigint", schema.Int32: "bigint", schema.Int64: "bigint",
}

func (c *columns) add(name string, t *schema.Type, json string, path ...string) {
	value := json + " #> " + pathOf(path...)
	if sqlType, ok := sqlTypes[t.Kind]; ok {
		value = fmt.Sprintf("(%s #>> %s)::%s", json, pathOf(path...), sqlType)
	}
	if t.Kind == schema.Bytes {
		value = "decode(" + value + ", 'base64')"
	}
	if len(c.sql) < mostColumns {
		c.sql = append(c.sql, value+" AS "+quoted(c.names.give(name)))
	}
}

func pathOf(path ...string) string {
	literals := make([]string, len(path))
	for i, name := range path {
		literals[i] = literal(name)
	}
	return "ARRAY[" + strings.Join(literals, ", ") + "]::text[]"
}
