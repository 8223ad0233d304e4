-- The nightly total, by SQLite 3.38 or later, from the export accounts.jsonl.zst in the current folder:
--
--     rulebook export accounts.jsonl.zst
--     sqlite3 '' < total.sql
--
-- It should equal the total "money" that the export printed. SQLite adds 64-bit integers exactly, or fails.
.bail on
CREATE TABLE accounts (line TEXT);
.mode ascii
.separator "\t" "\n"
.import '| zstd -dc accounts.jsonl.zst' accounts
.mode line

-- Layout 1 stores millionths. Later ones store billionths, and have the field "rollover".
SELECT count(*) FILTER (WHERE length(line ->> 'key') <= 32) AS accounts, -- The gateways' terms and settled incidents have longer keys.
       sum((line ->> '$.record.balance') / iif(line -> '$.record.rollover' IS NULL, 1, 1000)) AS money
FROM accounts
WHERE line ->> 'record' IS NOT NULL; -- A SIM has a line too.
