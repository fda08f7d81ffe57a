-- Returns all held rows to the outbox, each at its original position.
WITH released AS (DELETE FROM outbox_held RETURNING id, queue, key, body)
INSERT INTO outbox (id, queue, key, body) SELECT * FROM released;
