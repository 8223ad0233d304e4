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

-- The same for commands sorted by account. One statement applies them all, and visits each row once. The few accounts
-- whose money may not have sufficed are then put right, before the commit.
-- Batches lock rows in ascending order, so they cannot deadlock.
CREATE FUNCTION apply_batch(targets int[], kinds int[], units int[]) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
  changes bigint[] := ARRAY(SELECT price(unnest(kinds), unnest(units)));
  account int; funds bigint; i int;
BEGIN
  FOR account, funds IN
    WITH moved AS (
      UPDATE accounts SET balance = balance + net
        FROM (SELECT id, sum(change)::bigint net, sum(least(change, 0))::bigint debits
                FROM (SELECT unnest(targets) id, unnest(changes) change) commands GROUP BY id ORDER BY id) sums
       WHERE accounts.id = sums.id RETURNING accounts.id, balance - net AS before, debits)
    SELECT id, before FROM moved WHERE before + debits < 0
  LOOP
    i := array_position(targets, account);
    WHILE targets[i] = account LOOP
      IF funds + changes[i] < 0 THEN changes[i] := 0; END IF;
      funds := funds + changes[i];
      i := i + 1;
    END LOOP;
    UPDATE accounts SET balance = funds WHERE id = account;
  END LOOP;
  RETURN changes;
END $$;

-- Rewrites one share of the table, 200 rows at a time, and then the busy rows that it skipped, one at a time.
-- So it never waits while it holds a lock. Only its last commit waits for the standbys, which then have the rest too.
-- If it is paced, it also waits for them after every 2,000 rows, so that its log never queues ahead of the commands'.
CREATE PROCEDURE rewrite(share int, shares int, total int, next_layout int, paced bool) LANGUAGE plpgsql AS $$
DECLARE account int;
BEGIN
  SET synchronous_commit = off;
  FOR low IN share * 200 .. total - 1 BY shares * 200 LOOP
    UPDATE accounts SET layout = next_layout, profile = reverse(profile)
     WHERE ctid = ANY (ARRAY(SELECT ctid FROM accounts WHERE id BETWEEN low AND low + 199 FOR NO KEY UPDATE SKIP LOCKED));
    COMMIT;
    IF paced AND low % 2000 = 0 THEN
      SET LOCAL synchronous_commit = on;
      PERFORM pg_logical_emit_message(true, 'paced', '');
      COMMIT;
    END IF;
  END LOOP;
  SET enable_seqscan = on;
  FOR account IN SELECT id FROM accounts WHERE layout < next_layout AND id / 200 % shares = share LOOP
    UPDATE accounts SET layout = next_layout, profile = reverse(profile) WHERE id = account;
    COMMIT;
  END LOOP;
  SET synchronous_commit = on;
  PERFORM pg_logical_emit_message(true, 'rewritten', '');
END $$;
