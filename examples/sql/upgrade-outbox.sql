-- Upgrades the tables of the release before 0.4.0. Stop that release's relays first.
BEGIN;
ALTER TABLE outbox_counter ADD stop_reason text;
UPDATE outbox_counter SET stop_reason = 'a restore or a new producer name was unresolved at the upgrade'
WHERE epoch = 0 AND incarnation IS NOT NULL
  OR EXISTS (SELECT FROM pg_prepared_xacts WHERE prepared <= restored_at)
  OR EXISTS (
    SELECT FROM outbox WHERE server_started_at < restored_at AND server_started_at <> restored_server_started_at);
DROP FUNCTION IF EXISTS mark_outbox_copy CASCADE;
ALTER TABLE outbox_counter DROP incarnation, DROP restored_at, DROP restored_server_started_at;
ALTER TABLE outbox DROP server_started_at;

-- A new name starts at sequence 1. It marks a copy, whose pending rows the original sends too.
CREATE FUNCTION rename_outbox_producer() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.epoch := 0;
  NEW.last_sequence := 0;
  -- In this order, so that a prepared row that commits meanwhile is seen by one of the queries.
  PERFORM FROM pg_prepared_xacts WHERE database = current_database();
  IF NOT FOUND THEN
    PERFORM FROM outbox LIMIT 1;
  END IF;
  IF FOUND THEN
    NEW.stop_reason := 'the producer name changed while rows were pending';
  END IF;
  RETURN NEW;
END $$;

DO $$ BEGIN
  EXECUTE format('ALTER FUNCTION rename_outbox_producer() SET search_path = %I', current_schema());
END $$;

CREATE TRIGGER rename_producer BEFORE UPDATE OF producer_name ON outbox_counter FOR EACH ROW
  WHEN (NEW.producer_name <> OLD.producer_name) EXECUTE FUNCTION rename_outbox_producer();

-- Without these, a publication of all tables would make the relay's updates and deletions fail.
ALTER TABLE outbox_held REPLICA IDENTITY FULL;
ALTER TABLE outbox_counter REPLICA IDENTITY FULL;
COMMIT;
