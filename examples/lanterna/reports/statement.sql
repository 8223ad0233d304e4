-- One subscriber's statement, in millionths, by SQLite 3.38 or later, from the feed writes.jsonl in the current folder:
--
--     rulebook feed --archive /mnt/archive --key 447700900001 > writes.jsonl
--     sqlite3 -cmd "CREATE TABLE subscriber AS SELECT '447700900001' AS account" < statement.sql
--
-- Money from before the feed, or from provision, is the line "opening". It follows from the first balance that the feed shows.
-- A transfer does not show its receiver's. If the feed shows none, the opening and the running balance are empty. To fill them in, read one with
-- `rulebook call balance --json`, take the feed up to its index at least, and add:
--
--     -cmd "CREATE TABLE known AS SELECT INDEX AS at, BALANCE AS balance"
.bail on
CREATE TABLE writes (line TEXT);
CREATE TABLE IF NOT EXISTS known (at, balance);
.mode ascii
.separator "\t" "\n"
.import writes.jsonl writes
.mode csv
.headers on

WITH calls AS (
  -- A request that names only a SIM touches that first, and then its account.
  SELECT line, line -> 'reply' AS reply,
         iif(line ->> '$.args.account' GLOB 'imsi:*' AND line ->> 'method' = 'credit_control',
             coalesce(line ->> '$.keys[1]', line ->> '$.keys[0]'), line ->> '$.args.account') AS payer
  FROM writes
  WHERE line ->> 'outcome' = 'ok'
), moves ("index", place, time, method, amount, balance) AS (
  -- A line's timers and jobs come before its call, and count whatever became of that.
  SELECT line ->> 'index', step.key, step.value ->> 'time', event.value ->> 'name',
         iif(event.value ->> 'name' = 'goodwill', 1, -1) * (event.value ->> '$.value.amount'), event.value ->> '$.value.balance'
  FROM writes, subscriber, json_each(line, '$.steps') AS step, json_each(step.value, '$.events') AS event
  WHERE step.value ->> 'key' = account AND event.value ->> 'name' IN ('renewed', 'credit_expired', 'goodwill')
  UNION ALL
  SELECT line ->> 'index', 1e9, line ->> 'time', line ->> 'method',
         coalesce(reply ->> 'credited', 0) - coalesce(reply ->> 'charged', 0) - coalesce(reply ->> 'sent', 0), reply ->> 'balance'
  FROM calls, subscriber
  WHERE payer = account
  UNION ALL
  SELECT line ->> 'index', 1e9, line ->> 'time', line ->> 'method', reply ->> 'sent', NULL
  FROM calls, subscriber
  WHERE line ->> '$.args.to' = account
  UNION ALL
  SELECT at, 2e9, NULL, 'balance', 0, balance
  FROM known
), opening AS (
  SELECT NULL, NULL, NULL, 'opening', balance - sum(amount) OVER (ORDER BY "index", place), balance
  FROM moves
  ORDER BY balance IS NULL, "index", place
  LIMIT 1
)
SELECT "index", time, method, amount,
       iif((SELECT balance FROM opening) IS NULL, NULL, sum(amount) OVER (ORDER BY "index", place)) AS running
FROM (SELECT * FROM moves UNION ALL SELECT * FROM opening)
WHERE amount IS NOT 0
ORDER BY "index", place;
