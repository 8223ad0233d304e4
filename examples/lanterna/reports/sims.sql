-- The calls that register each account's own SIM, by SQLite 3.38 or later, from the export accounts.jsonl.zst in the current folder:
--
--     rulebook export accounts.jsonl.zst
--     sqlite3 '' < sims.sql > sims.jsonl
--     rulebook call swap_sim --batch sims.jsonl
--
-- Swap no other SIM from the export until the last of these calls, or they would swap it back.
.bail on
CREATE TABLE accounts (line TEXT);
.mode ascii
.separator "\t" "\n"
.import '| zstd -dc accounts.jsonl.zst' accounts
.mode list

SELECT json_object('account', line ->> 'key', 'imsi', line ->> '$.record.imsi')
FROM accounts
WHERE line ->> '$.record.imsi' != '';
