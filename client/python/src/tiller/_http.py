"""HTTP/1.1 messages (RFC 9112).

http.client parses headers with the email package and writes a request in two packets, which took
half of a sequential worker's CPU time. See journal/http-clients.md.
"""

from collections.abc import Mapping
from http.client import HTTPException
from io import BufferedIOBase
from typing import NamedTuple

MAX_LINE_BYTES = 65536
MAX_HEADER_COUNT = 100
STATUSES_WITHOUT_CONTENT = (204, 304)


class Response(NamedTuple):
    status: int
    headers: dict[str, str]
    """By lower-case name."""
    content: bytes
    will_close: bool


def encode_request(method: str, target: str, headers: Mapping[str, str], body: bytes) -> bytes:
    """The caller has checked that no argument but `body` contains a line break."""
    fields = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
    head = f"{method} {target} HTTP/1.1\r\n{fields}Content-Length: {len(body)}\r\n\r\n"
    return head.encode("latin-1") + body


def read_response(stream: BufferedIOBase) -> Response:
    """Reads the next final response. Raises HTTPException if it is malformed or truncated."""
    status = 0
    while status < 200:
        version, _, remainder = _read_line(stream).partition(" ")
        if not version.startswith("HTTP/1."):
            raise HTTPException(f"the response starts with {version[:20]!r} instead of HTTP/1.1")
        status = _parse_number(remainder[:3], 10)
        headers = _read_headers(stream)
    will_close = version == "HTTP/1.0" or "close" in headers.get("connection", "").lower()
    if status in STATUSES_WITHOUT_CONTENT:
        content = b""
    elif headers.get("transfer-encoding", "").lower() == "chunked":
        content = _read_chunks(stream)
    elif "content-length" in headers:
        content = _read_bytes(stream, _parse_number(headers["content-length"], 10))
    else:
        content, will_close = stream.read(), True
    return Response(status, headers, content, will_close)


def _read_headers(stream: BufferedIOBase) -> dict[str, str]:
    headers: dict[str, str] = {}
    for _ in range(MAX_HEADER_COUNT + 1):
        if not (line := _read_line(stream)):
            return headers
        name, _separator, value = line.partition(":")
        headers[name.lower()] = value.strip()
    raise HTTPException(f"the response has more than {MAX_HEADER_COUNT} headers")


def _read_chunks(stream: BufferedIOBase) -> bytes:
    chunks = []
    while byte_count := _parse_number(_read_line(stream).partition(";")[0].strip(), 16):
        chunks.append(_read_bytes(stream, byte_count))
        if _read_line(stream):
            raise HTTPException(f"a chunk is longer than its size of {byte_count} bytes")
    _read_headers(stream)
    return b"".join(chunks)


def _read_line(stream: BufferedIOBase) -> str:
    line = stream.readline(MAX_LINE_BYTES)
    if not line.endswith(b"\n"):
        raise HTTPException(f"the response has no line end after {len(line)} bytes")
    return line.decode("latin-1").rstrip("\r\n")


def _read_bytes(stream: BufferedIOBase, byte_count: int) -> bytes:
    content = stream.read(byte_count)
    if len(content) < byte_count:
        raise HTTPException(f"the response ends after {len(content)} of {byte_count} bytes")
    return content


def _parse_number(text: str, base: int) -> int:
    try:
        if text.isalnum():
            return int(text, base)
    except ValueError:
        pass
    raise HTTPException(f"the response has {text[:20]!r} instead of a number")
