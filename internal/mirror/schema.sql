-- docs/mirror.md describes these tables to their readers.

-- The one row that says how far history, movements, flows and totals have got. Each transaction moves it.
CREATE TABLE mirror (
    format          text NOT NULL,
    origin          text,        -- of the ledger, through all its restores. Null until the first state is in
    cluster         text,
    history         text,
    era             bigint,
    index           bigint,
    time            timestamptz,
    hash            bytea,       -- of every result up to that index
    landmarks       text,        -- where its history was overridden or restored
    terms           text,        -- where the latest terms of its log ended
    level           integer,     -- its format level
    raised          bigint,      -- when that became 6, in Unix nanoseconds, or 0
    version         integer,
    recounted       integer,     -- the last version whose recount is booked
    complete_before timestamptz, -- no timer, job or recount that is dated earlier has yet to run
    history_from    timestamptz,
    movements_from  timestamptz
);

-- The entries have every change up to this index. It is null while they are being loaded afresh.
CREATE TABLE mirror_entries (index bigint, time timestamptz);
INSERT INTO mirror_entries VALUES (NULL, NULL);

-- The histories that the mirror has left, and will never follow again.
CREATE TABLE mirror_left (cluster text, history text, PRIMARY KEY (cluster, history));

CREATE TABLE versions (
    number       integer PRIMARY KEY,
    label        text NOT NULL,
    module       text NOT NULL,
    first_index  bigint NOT NULL,
    activated_at timestamptz NOT NULL,
    layouts      jsonb NOT NULL,
    totals       text[] NOT NULL,
    views        text[]
);

CREATE TABLE entries (
    key     text COLLATE "C" PRIMARY KEY,
    version integer NOT NULL, -- one that has its layouts
    counted boolean NOT NULL,
    totals  jsonb NOT NULL,
    entry   json NOT NULL
) WITH (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.05);
CREATE INDEX ON entries (key) WHERE NOT counted;

CREATE TABLE history (
    time    timestamptz NOT NULL,
    index   bigint NOT NULL,
    part    integer NOT NULL,
    version integer NOT NULL,
    key     text COLLATE "C" NOT NULL,
    cause   text NOT NULL,
    caller  text,
    outcome text NOT NULL,
    reason  text,
    args    json,
    reply   json,
    moved   json,
    after   json
) PARTITION BY RANGE (time);
CREATE INDEX ON history (key, time);
CREATE INDEX ON history USING brin (time, index) WITH (autosummarize = on);

CREATE TABLE movements (
    time    timestamptz NOT NULL,
    index   bigint NOT NULL,
    part    integer NOT NULL,
    version integer NOT NULL,
    key     text COLLATE "C" NOT NULL,
    cause   text NOT NULL,
    total   text NOT NULL,
    moved   numeric NOT NULL,
    after   numeric NOT NULL,
    args    json
) PARTITION BY RANGE (time);
CREATE INDEX ON movements (key, time);
CREATE INDEX ON movements USING brin (time, index) WITH (autosummarize = on);

-- The sum of each key's movements that have been dropped, unless it is zero.
CREATE TABLE carried (key text COLLATE "C", total text, amount numeric NOT NULL, PRIMARY KEY (key, total));

CREATE TABLE flows (minute timestamptz, total text, cause text, moved numeric NOT NULL, movements bigint NOT NULL, PRIMARY KEY (minute, total, cause));

CREATE TABLE totals (total text PRIMARY KEY, amount numeric NOT NULL);

CREATE TABLE breaks (
    number        integer PRIMARY KEY,
    noticed       timestamptz NOT NULL DEFAULT now(),
    cause         text NOT NULL,
    left_index    bigint NOT NULL,
    left_time     timestamptz NOT NULL,
    kept_index    bigint NOT NULL, -- Rows after it were set aside, and those of the ledger from there through resumed_index are missing
    resumed_index bigint NOT NULL,
    resumed_time  timestamptz NOT NULL,
    corrected     bigint NOT NULL,
    missing_from  timestamptz      -- No row that is missing is dated earlier
);

CREATE TABLE history_lost (break integer NOT NULL, LIKE history);
CREATE INDEX ON history_lost (index);
CREATE INDEX ON history_lost (key);

-- A publication forbids updates and deletes on a table that has no key, unless it has this. Each partition gets it too.
ALTER TABLE mirror REPLICA IDENTITY FULL;
ALTER TABLE mirror_entries REPLICA IDENTITY FULL;
ALTER TABLE history REPLICA IDENTITY FULL;
ALTER TABLE movements REPLICA IDENTITY FULL;
ALTER TABLE history_lost REPLICA IDENTITY FULL;

-- PostgreSQL stores JSON whose strings hold a NUL, but takes none of it apart. This puts U+FFFD in its place.
CREATE FUNCTION legible(value json) RETURNS json LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN
    CASE WHEN strpos(value::text, E'\\u0000') = 0 THEN value
    ELSE replace(replace(value::text, E'\\\\', E'\\u005c'), E'\\u0000', '�')::json END;
