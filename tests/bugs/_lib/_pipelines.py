"""Pipelines of raw messages, for portals and limits of rows that libpq cannot ask for."""
import socket
import struct
from urllib.parse import urlparse

from rig import *


def message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


def bind(text, portal=""):
    return message(b"P", f"\0{text}\0\0\0".encode()) + message(b"B", portal.encode() + bytes(8))


def execute(portal="", most_rows=0):
    return message(b"E", portal.encode() + struct.pack("!xi", most_rows))


def close(portal):
    return message(b"C", f"P{portal}\0".encode())


class Wire:
    def __init__(self, url):
        place = urlparse(url)
        self.socket = socket.create_connection((place.hostname, place.port), timeout=60)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(message(b"", f"\0\3\0\0user\0{place.username}\0database\0{place.path[1:]}\0\0".encode()))
        self.answers()

    def ask(self, *messages):
        self.socket.sendall(b"".join(messages) + message(b"S"))
        return self.answers()

    def answers(self):
        """The commands' tags and the SQLSTATE, up to ReadyForQuery."""
        told = []
        while True:
            tag, length = struct.unpack("!ci", self.input.read(5))
            parts = self.input.read(length - 4).split(b"\0")
            if tag == b"Z":
                return told
            if tag == b"C":
                told.append(parts[0].decode())
            elif tag == b"E":
                told += [part[1:].decode() for part in parts if part.startswith(b"C")]


# The first finds two rows, or none after the rival's commit. The second meets the rival.
NOTE = "INSERT INTO notes SELECT id FROM seats WHERE NOT taken"
FREE = "UPDATE seats SET taken = false WHERE id = 2"


def beside_rival(s, *messages):
    """What a pipeline is told that has to wait for a rival who takes all seats, and how many notes it has left."""
    rival = Session(s.url)
    rival.must("DROP TABLE IF EXISTS seats, notes", "CREATE TABLE seats (id int PRIMARY KEY, taken bool); CREATE TABLE notes (seat int)",
               "INSERT INTO seats VALUES (1, false), (2, false)", "BEGIN", "SELECT FROM seats FOR UPDATE", "UPDATE seats SET taken = true")
    told = meanwhile(Wire(s.url).ask, *messages)
    time.sleep(0.5)
    rival.must("COMMIT")
    return told.result(20), rival("SELECT count(*) FROM notes")
