-- Half of each page is left free, so that every update, a rewrite's too, stays in its page and touches no index.
CREATE TABLE accounts (
  id int NOT NULL, layout int NOT NULL, balance bigint NOT NULL, profile text NOT NULL
) WITH (fillfactor = 45);

-- What a top-up, a message or a call adds to a balance.
CREATE FUNCTION price(kind int, units int) RETURNS bigint IMMUTABLE LANGUAGE sql
RETURN units::bigint * CASE kind WHEN 0 THEN 1 WHEN 1 THEN -50000 ELSE -2000 END;

-- Returns the change made, or 0 if the money does not suffice.
CREATE FUNCTION apply_command(account int, kind int, units int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE change bigint := price(kind, units);
BEGIN
  UPDATE accounts SET balance = balance + change WHERE id = account AND balance + change >= 0;
  RETURN CASE WHEN FOUND THEN change ELSE 0 END;
END $$;

-- The same for commands sorted by account, in two statements, which write a busy account only once.
-- Batches lock rows in ascending order, so they cannot deadlock.
CREATE FUNCTION apply_batch(targets int[], kinds int[], units int[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  ids int[]; balances bigint[]; changes bigint[]; change bigint; slot int := 1;
BEGIN
  SELECT array_agg(id), array_agg(balance) INTO ids, balances
    FROM (SELECT id, balance FROM accounts WHERE id = ANY (targets) ORDER BY id FOR NO KEY UPDATE) locked;
  FOR i IN 1 .. cardinality(targets) LOOP
    IF ids[slot] <> targets[i] THEN slot := slot + 1; END IF;
    change := price(kinds[i], units[i]);
    IF balances[slot] + change < 0 THEN change := 0; END IF;
    balances[slot] := balances[slot] + change;
    changes[i] := change;
  END LOOP;
  UPDATE accounts SET balance = new.balance FROM unnest(ids, balances) new (id, balance) WHERE accounts.id = new.id;
  RETURN changes;
END $$;

-- Rewrites one share of the table, 200 rows at a time, and then the busy rows that it skipped, one at a time.
-- So it never waits while it holds a lock. Only its last commit waits for the standbys, which then have the rest too.
CREATE PROCEDURE rewrite(share int, shares int, total int, next_layout int) LANGUAGE plpgsql AS $$
DECLARE account int;
BEGIN
  SET synchronous_commit = off;
  FOR low IN share * 200 .. total - 1 BY shares * 200 LOOP
    UPDATE accounts SET layout = next_layout, profile = reverse(profile)
     WHERE ctid = ANY (ARRAY(SELECT ctid FROM accounts WHERE id BETWEEN low AND low + 199 FOR NO KEY UPDATE SKIP LOCKED));
    COMMIT;
  END LOOP;
  SET enable_seqscan = on;
  FOR account IN SELECT id FROM accounts WHERE layout < next_layout AND id / 200 % shares = share LOOP
    UPDATE accounts SET layout = next_layout, profile = reverse(profile) WHERE id = account;
    COMMIT;
  END LOOP;
  SET synchronous_commit = on;
  PERFORM pg_logical_emit_message(true, 'rewritten', '');
END $$;
