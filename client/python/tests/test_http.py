"""The responses that a broker or a proxy may send."""

import unittest
from http.client import HTTPException
from io import BytesIO

from tiller._http import Response, read_response

OK = b"HTTP/1.1 200 OK\r\n"
CHUNKED = OK + b"Transfer-Encoding: Chunked\r\n\r\n"


class HttpTest(unittest.TestCase):
    def read_first_response(self, message: bytes) -> Response:
        stream = BytesIO(message + b"next")
        response = read_response(stream)
        self.assertEqual(stream.read(), b"next")
        return response

    def test_content_length_delimits_the_content(self) -> None:
        response = self.read_first_response(OK + b"content-LENGTH:2\nId:  a:b \r\n\r\n{}")
        self.assertEqual(response, (200, {"content-length": "2", "id": "a:b"}, b"{}", False))

    def test_chunks_are_joined_without_extensions_and_trailers(self) -> None:
        chunks = b"A ;x=y\r\n0123456789\r\n2\r\n\r\n\r\n0\r\nTrailer: 1\r\n\r\n"
        self.assertEqual(self.read_first_response(CHUNKED + chunks).content, b"0123456789\r\n")

    def test_interim_response_is_skipped(self) -> None:
        message = b"HTTP/1.1 103 Early Hints\r\nLink: x\r\n\r\nHTTP/1.1 204\r\n\r\n"
        self.assertEqual(self.read_first_response(message), (204, {}, b"", False))

    def test_connection_that_the_server_closes_is_not_reused(self) -> None:
        for message in (
            OK + b"\r\n{}",
            OK + b"Connection: Close\r\nContent-Length: 2\r\n\r\n{}",
            b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}",
        ):
            with self.subTest(message):
                self.assertEqual(read_response(BytesIO(message))[2:], (b"{}", True))

    def test_every_truncation_is_an_error(self) -> None:
        for message in (OK + b"Content-Length: 2\r\n\r\n{}", CHUNKED + b"2\r\n{}\r\n0\r\n\r\n"):
            for length in range(len(message)):
                with self.subTest(message[:length]), self.assertRaises(HTTPException):
                    read_response(BytesIO(message[:length]))

    def test_malformed_response_is_an_error(self) -> None:
        for message in (
            b"SSH-2.0 200\r\n\r\n",
            b"HTTP/1.1 OK\r\n\r\n",
            OK + b"Content-Length: -1\r\n\r\n{}",
            OK + b"Name: value\r\n" * 101 + b"\r\n",
            OK + b"x" * 70_000 + b"\r\n\r\n",
            CHUNKED + b"1\r\n{}\r\n0\r\n\r\n",
        ):
            with self.subTest(message[:50]), self.assertRaises(HTTPException):
                read_response(BytesIO(message))
