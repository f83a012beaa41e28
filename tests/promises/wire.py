"""Just enough of PostgreSQL's protocol for what asyncpg cannot send: pipelines, a cancel at another gateway, and replication.

It raises asyncpg's errors, and has those methods of asyncpg's connection that `clients.Client` uses.
"""
import asyncio
import re
import socket
import struct
from urllib.parse import urlsplit

import asyncpg


def keep_alive(transport):
    """A machine that is replaced closes no connection, so the documents ask clients for keepalives."""
    for level, option in [(socket.SOL_SOCKET, socket.SO_KEEPALIVE), (socket.SOL_TCP, socket.TCP_KEEPIDLE), (socket.SOL_TCP, socket.TCP_KEEPINTVL)]:
        transport.get_extra_info("socket").setsockopt(level, option, 1)


def message(tag, body=b""):
    return tag + struct.pack(">I", len(body) + 4) + body


def columns(body):
    values, at = [], 2
    for _ in range(struct.unpack_from(">H", body)[0]):
        [size] = struct.unpack_from(">i", body, at)
        values.append(None if size < 0 else body[at + 4:at + 4 + size].decode())
        at += 4 + max(size, 0)
    return values


class Wire:
    @classmethod
    async def connect(cls, url, **parameters):
        self, parts = cls(), urlsplit(url)
        self.reader, self._transport = await asyncio.open_connection(parts.hostname, parts.port)
        self.statements = {}
        await self.secure(parts.hostname)
        parameters = dict(user=parts.username, database=parts.path[1:]) | parameters
        self.send(message(b"", struct.pack(">I", 3 << 16) + "".join(f"{name}\0{value}\0" for name, value in parameters.items()).encode() + b"\0"))
        await self.answers([])
        return self

    async def secure(self, host):
        """Comes before the login."""

    def heed(self, tag, body):
        """Gets each message that is no part of an answer."""

    def send(self, data):
        if self.is_closed():
            raise ConnectionError("the connection is closed")
        self._transport.write(data)

    async def receive(self):
        try:
            tag, size = struct.unpack(">cI", await self.reader.readexactly(5))
            return tag, await self.reader.readexactly(size - 4)
        except asyncio.IncompleteReadError:
            raise ConnectionError("the connection was closed") from None

    def error(self, body):
        fields = {field[:1].decode(): field[1:].decode() for field in body.split(b"\0") if field}
        if fields["S"] == "FATAL":
            self.terminate()
        return asyncpg.PostgresError.new(fields)

    async def answers(self, answers, flushed=None):
        """Adds each statement's tag and rows to `answers`, until the server is ready or `flushed` statements are answered.

        A line of COPY counts as a row, and so does a notice that begins with "told".
        """
        rows, error = [], None
        while error or flushed is None or len(answers) < flushed:
            tag, body = await self.receive()
            if tag == b"D":
                rows.append(columns(body))
            elif tag == b"d":
                rows.append(body.decode().split())
            elif tag == b"N" and (told := re.search(rb"\0Mtold (\w+)", body)):
                rows.append([told[1].decode()])
            elif tag in b"Cs":
                answers.append((body[:-1].decode(), rows))
                rows = []
            elif tag == b"K":
                self.key, self.pid = body, int.from_bytes(body[:4], "big")
            elif tag == b"E":
                error = self.error(body)
                if self.is_closed():
                    break
                if flushed is not None:
                    self.send(message(b"S"))
            elif tag == b"Z":
                self.status = body.decode()
                break
            else:
                self.heed(tag, body)
        if error:
            raise error
        return answers

    async def pipeline(self, statements, answers, most_rows=0, sync=True):
        """If a statement fails, `answers` has those of the statements before it."""
        self.send(b"".join(message(b"P", b"\0" + text.encode() + b"\0\0\0") + message(b"B", bytes(8)) + message(b"E", struct.pack(">xI", most_rows))
                           for text in statements) + message(b"S" if sync else b"H"))
        return await self.answers(answers, None if sync else len(answers) + len(statements))

    async def prepared_pipeline(self, texts, types, values):
        """Every statement gets the same parameters. Each is prepared once, beforehand."""
        for text in texts:
            if text not in self.statements:
                name = f"p{len(self.statements)}\0".encode()
                self.send(message(b"P", name + text.encode() + struct.pack(f">xH{len(types)}I", len(types), *types)) + message(b"S"))
                await self.answers([])
                self.statements[text] = name
        values = struct.pack(">HH", 0, len(values)) + b"".join(struct.pack(">I", len(str(value))) + str(value).encode() for value in values) + bytes(2)
        self.send(b"".join(message(b"B", b"\0" + self.statements[text] + values) + message(b"E", bytes(5)) for text in texts) + message(b"S"))
        return await self.answers([])

    async def execute(self, text):
        self.send(message(b"Q", text.encode() + b"\0"))
        return (await self.answers([]))[-1][0]

    async def cancel(self, url):
        parts = urlsplit(url)
        _, writer = await asyncio.open_connection(parts.hostname, parts.port)
        writer.write(message(b"", struct.pack(">I", 80877102) + self.key))
        writer.close()

    def is_in_transaction(self):
        return self.status != "I"

    def is_closed(self):
        return self._transport.is_closing()

    def terminate(self):
        self._transport.transport.abort()
