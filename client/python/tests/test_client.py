"""The outcomes of a client's own writes, which a proxy may repeat."""

import unittest
from unittest import mock

import tiller
from mock_broker import MockBroker, create_problem


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.broker = MockBroker()
        self.addCleanup(self.broker.close)
        self.client = tiller.Client(self.broker.url, send_timeout=0.1)
        self.addCleanup(self.client.close, 0)

    def test_refusal_of_an_idempotent_send_is_final_only_if_every_copy_gets_it(self) -> None:
        expected_codes = {
            "OVERLOADED": "OUTCOME_UNKNOWN",
            "QUEUE_NOT_FOUND": "OUTCOME_UNKNOWN",
            "QUOTA_EXCEEDED": "OUTCOME_UNKNOWN",
            "UNAUTHENTICATED": "OUTCOME_UNKNOWN",
            "CONFLICT": "CONFLICT",
            "PERMISSION_DENIED": "PERMISSION_DENIED",
        }
        for code, expected_code in expected_codes.items():
            self.broker.routes["messages"] = lambda _: create_problem(code)
            with self.subTest(code), self.assertRaisesRegex(tiller.TillerError, code) as caught:
                self.client.send_idempotent("queue", "key", "body", idempotency_key="1")
            self.assertEqual(caught.exception.code, expected_code)

    def test_idempotent_retries_have_the_age_of_the_first_unanswered_attempt(self) -> None:
        codes = ["OVERLOADED", "OUTCOME_UNKNOWN", "OUTCOME_UNKNOWN", "QUEUE_NOT_FOUND"]
        self.broker.routes["messages"] = lambda _: create_problem(codes.pop(0))
        clock = self.enterContext(mock.patch("tiller._idempotent.time", time=lambda: 1.0))
        clock.monotonic.side_effect = [1.0, 2.0, 4.0, 8.0]
        client = self.enterContext(tiller.Client(self.broker.url))

        with self.assertRaisesRegex(tiller.TillerError, "^OUTCOME_UNKNOWN.*QUEUE_NOT_FOUND"):
            client.send_idempotent("queue", "key", "body", idempotency_key="1")

        ages = [request.headers.get("Tiller-Retry-Age-Ms") for request in self.broker.requests]
        self.assertEqual(ages, [None, None, "2000", "6000"])

    def test_refusal_after_a_write_has_lost_its_ticket_is_unknown(self) -> None:
        conflict = create_problem("CONFLICT")
        replies = [conflict | {"ticket": "1"}, conflict | {"ticket": "2"}, conflict]
        self.broker.routes["rotate"] = lambda _: replies.pop(0)

        with self.assertRaisesRegex(tiller.TillerError, "^OUTCOME_UNKNOWN.*CONFLICT"):
            self.client.rotate_token("name")

    def test_refusal_of_a_write_with_its_first_ticket_is_final(self) -> None:
        conflict = create_problem("CONFLICT")
        replies = [conflict | {"ticket": "1"}, conflict]
        self.broker.routes["rotate"] = lambda _: replies.pop(0)

        with self.assertRaisesRegex(tiller.TillerError, "^CONFLICT"):
            self.client.rotate_token("name")
