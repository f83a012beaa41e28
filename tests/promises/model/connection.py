"""A connection with TLS, SCRAM, named statements and COPY. Whatever goes wrong with it is a `Failed`."""
import base64
import functools
import hashlib
import hmac
import os
import ssl
import struct

from wire import Wire, keep_alive, message

I16, I32 = struct.Struct(">h"), struct.Struct(">i")
TLS_REQUEST, SASL_BEGIN, SASL_CONTINUE = 80877103, 10, 11
SYNC, FLUSH, EXECUTE = message(b"S"), message(b"H"), message(b"E", bytes(5))
salted = functools.cache(functools.partial(hashlib.pbkdf2_hmac, "sha256"))


class Failed(Exception):
    def __init__(self, code, text=""):
        super().__init__(code, text)
        self.code, self.text = code, text


class Connection(Wire):
    @classmethod
    def trust(cls, authority, password):
        """All roles have the one password."""
        cls.tls, cls.password = ssl.create_default_context(cafile=authority), password.encode()

    @classmethod
    async def open(cls, host, **parameters):
        return await cls.connect(f"postgresql://{host}:5432/", **parameters)

    def __init__(self):
        self.prepared, self.count, self.heard, self.why = {}, 0, None, None
        self.greeting = b"n=,r=" + base64.b64encode(os.urandom(18))

    async def secure(self, host):
        self.send(message(b"", I32.pack(TLS_REQUEST)))
        if await self.reader.read(1) != b"S":
            raise Failed("lost", "no TLS")
        keep_alive(self._transport)
        await self._transport.start_tls(self.tls, server_hostname=host)

    def heed(self, tag, body):
        if tag == b"G":
            self.send(b"".join(message(b"d", self.copy[at:at + 65536]) for at in range(0, len(self.copy), 65536)) + message(b"c"))
        elif tag == b"A" and self.heard:
            self.heard(body)
        elif tag == b"R" and body[3] == SASL_BEGIN:
            self.send(message(b"p", b"SCRAM-SHA-256\0" + I32.pack(len(self.greeting) + 3) + b"n,," + self.greeting))
        elif tag == b"R" and body[3] == SASL_CONTINUE:
            said = dict(part.split(b"=", 1) for part in body[4:].split(b","))
            key = hmac.digest(salted(self.password, base64.b64decode(said[b"s"]), int(said[b"i"])), b"Client Key", "sha256")
            reply = b"c=biws,r=" + said[b"r"]
            signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([self.greeting, body[4:], reply]), "sha256")
            self.send(message(b"p", reply + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature)))))

    @property
    def closed(self):
        return bool(self.why) or self.is_closed()

    def close(self, why="lost"):
        if not self.closed:
            self.terminate()
        self.why = why

    def send(self, data):
        if self.closed:
            raise Failed(self.why or "lost")
        super().send(data)

    async def receive(self):
        try:
            return await super().receive()
        except OSError:
            self.close(self.why or "lost")
            raise Failed(self.why) from None

    def error(self, body):
        error = super().error(body)
        return Failed(error.sqlstate, f"{error.message} {error.detail or ''}"[:200])

    async def simple(self, text, answers=None, copy=None):
        self.copy = copy
        self.send(message(b"Q", text.encode() + b"\0"))
        return await self.answers([] if answers is None else answers)

    async def prepare(self, texts):
        for text in texts:
            if text not in self.prepared:
                self.count += 1
                name = b"s%d\0" % self.count
                self.send(message(b"P", name + text.encode() + bytes(3)) + SYNC)
                await self.answers([])
                self.prepared[text] = name

    async def run(self, statements, answers=None, flush=False):
        """One pipeline of prepared statements."""
        parts = []
        for text, values in statements:
            packed = b"".join(I32.pack(len(value)) + value for value in (str(value).encode() for value in values))
            parts += message(b"B", b"\0" + self.prepared[text] + bytes(2) + I16.pack(len(values)) + packed + bytes(2)), EXECUTE, FLUSH * flush
        self.send(b"".join(parts) + SYNC)
        return await self.answers([] if answers is None else answers)
