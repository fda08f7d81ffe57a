-- The application inserts queue, key and body in the same transaction as its own changes.
CREATE TABLE outbox (
  id bigserial PRIMARY KEY,
  queue text NOT NULL,
  key text,
  body bytea NOT NULL,
  sequence bigint UNIQUE, -- Assigned by the relay.
  -- The other columns show whether a dump has brought the row back.
  inserted_at timestamptz NOT NULL DEFAULT now(),
  origin text NOT NULL DEFAULT 'unknown' -- Equals get_outbox_origin() unless the row is from a dump.
);

-- A dump's rows pass the trigger below, unless the restore creates it later or disables it.
-- Either changes this value, as does a copy from a template. Until the trigger is back, the error stops the relay.
CREATE FUNCTION get_outbox_origin() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  origin text := (
    SELECT concat_ws('/', pg_database.oid, pg_trigger.oid, pg_trigger.xmin) FROM pg_trigger, pg_database
    WHERE datname = current_database()
      AND tgrelid = to_regclass('outbox') AND tgname = 'set_origin' AND tgenabled <> 'D');
BEGIN
  IF origin IS NULL THEN
    RAISE 'the trigger set_origin of the table outbox is missing or disabled';
  END IF;
  RETURN origin;
END $$;

CREATE FUNCTION set_outbox_origin() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.origin := CASE WHEN NEW.inserted_at = now() THEN get_outbox_origin() ELSE 'dump' END;
  NEW.sequence := NULL;
  RETURN NEW;
END $$;

-- The search path names the schema, since "$user" would depend on the caller's role.
DO $$ BEGIN
  EXECUTE format('ALTER FUNCTION get_outbox_origin() SET search_path = %I', current_schema());
  EXECUTE format('ALTER FUNCTION set_outbox_origin() SET search_path = %I', current_schema());
END $$;

CREATE TRIGGER set_origin BEFORE INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION set_outbox_origin();
ALTER TABLE outbox ENABLE ALWAYS TRIGGER set_origin;

-- Rows that wait for an operator. The other rows of their queue and key wait too.
CREATE TABLE outbox_held (
  id bigint NOT NULL,
  queue text NOT NULL,
  key text,
  body bytea NOT NULL,
  reason text NOT NULL
);

CREATE TABLE outbox_counter (
  last_sequence bigint NOT NULL,
  producer_name text NOT NULL DEFAULT 'postgres-outbox-' || gen_random_uuid(),
  epoch bigint NOT NULL DEFAULT 0, -- Of the producer.
  stop_reason text, -- While it is set, no relay sends. resume-relay.sql clears it.
  relay_id uuid, -- The holder of the lease.
  lease_expires_at timestamptz NOT NULL DEFAULT '-infinity'
);
CREATE UNIQUE INDEX outbox_counter_has_one_row ON outbox_counter ((true));
INSERT INTO outbox_counter VALUES (0);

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
