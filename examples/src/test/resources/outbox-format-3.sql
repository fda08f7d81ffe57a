-- The application inserts queue, key and body in the same transaction as its own changes.
CREATE TABLE outbox (
  id bigserial PRIMARY KEY,
  queue text NOT NULL,
  key text,
  body bytea NOT NULL,
  sequence bigint UNIQUE, -- Assigned by the relay.
  -- The other columns show whether a restore may have brought the row back.
  inserted_at timestamptz NOT NULL DEFAULT now(),
  origin text NOT NULL DEFAULT 'unknown', -- Equals get_outbox_origin() unless the row is from a dump.
  server_started_at timestamptz NOT NULL DEFAULT pg_postmaster_start_time()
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
  incarnation text, -- The origin and the server's start time when the epoch began.
  restored_at timestamptz NOT NULL DEFAULT '-infinity', -- When the relay last noticed a restore or failover.
  restored_server_started_at timestamptz NOT NULL DEFAULT '-infinity', -- The start of the server that ran then.
  relay_id uuid, -- The holder of the lease.
  lease_expires_at timestamptz NOT NULL DEFAULT '-infinity'
);
CREATE UNIQUE INDEX outbox_counter_has_one_row ON outbox_counter ((true));
INSERT INTO outbox_counter VALUES (0);

-- Marks the rows of a copy that is renamed before the first epoch. Later, the relay notices a new name itself.
CREATE FUNCTION mark_outbox_copy() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('UPDATE %I.outbox SET origin = %L', TG_TABLE_SCHEMA, 'copy');
  NEW.restored_at := greatest(now(), (SELECT max(prepared) FROM pg_prepared_xacts));
  NEW.restored_server_started_at := pg_postmaster_start_time();
  RETURN NEW;
END $$;

CREATE TRIGGER mark_copy BEFORE UPDATE OF producer_name ON outbox_counter FOR EACH ROW
  WHEN (OLD.incarnation IS NULL AND NEW.producer_name <> OLD.producer_name) EXECUTE FUNCTION mark_outbox_copy();
