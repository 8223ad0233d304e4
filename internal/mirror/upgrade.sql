-- This gives the tables of release 1.5.0 what schema.sql has. It reads no large table, and may be repeated. It takes its locks in the readers' order.

ALTER TABLE ONLY history REPLICA IDENTITY FULL;
ALTER TABLE ONLY movements REPLICA IDENTITY FULL;
ALTER TABLE mirror ADD IF NOT EXISTS level integer, ADD IF NOT EXISTS raised bigint, ADD IF NOT EXISTS terms text, REPLICA IDENTITY FULL;
UPDATE mirror SET level = 0, raised = 0, terms = '[]'; -- which say that nothing is known
ALTER TABLE mirror_entries REPLICA IDENTITY FULL;
ALTER TABLE history_lost REPLICA IDENTITY FULL;

ALTER TABLE breaks ADD IF NOT EXISTS missing_from timestamptz;
UPDATE breaks SET missing_from = CASE cause WHEN 'mirror:restore' THEN 'epoch' ELSE left_time END WHERE missing_from IS NULL;
