-- One subscriber's statement, in millionths, by SQLite 3.38 or later, from the feed writes.jsonl in the current folder:
--
--     rulebook feed --archive /mnt/archive --key 447700900001 > writes.jsonl
--     sqlite3 -cmd "CREATE TABLE subscriber AS SELECT '447700900001' AS account" < statement.sql
--
-- The running sum begins at zero with the feed. It lacks the opening money of an account that provision made up, which no line shows.
.bail on
CREATE TABLE writes (line TEXT);
.mode ascii
.separator "\t" "\n"
.import writes.jsonl writes
.mode csv
.headers on

WITH moves AS (
  SELECT line ->> 'index' AS "index", line ->> 'time' AS time, line ->> 'method' AS method,
         iif(line ->> '$.args.account' = account,
             coalesce(line ->> '$.reply.credited', 0) - coalesce(line ->> '$.reply.charged', 0) - coalesce(line ->> '$.reply.sent', 0), 0)
         + iif(line ->> '$.args.to' = account, line ->> '$.reply.sent', 0) AS amount
  FROM writes, subscriber
  WHERE line ->> 'outcome' = 'ok'
)
SELECT *, sum(amount) OVER (ORDER BY "index") AS running FROM moves WHERE amount != 0 ORDER BY "index";
