"""S5: COPY refuses FORCE_QUOTE, FORCE_NOT_NULL, HEADER MATCH, and an ENCODING for what it writes."""
import psycopg
from rig import Session, expect_all, server


def load(options, data):
    a.must("DELETE FROM guests")
    try:
        with a.connection.cursor().copy(f"COPY guests FROM STDIN (FORMAT csv, {options})") as copy:
            copy.write(data)
    except psycopg.Error as error:
        return error.sqlstate
    return a.rows("TABLE guests")


def save(options):
    try:
        with a.connection.cursor().copy(f"COPY (SELECT '€é' AS a, NULL AS b, 1 AS c) TO STDOUT (FORMAT csv, {options})") as copy:
            return b"".join(copy)
    except psycopg.Error as error:
        return error.sqlstate


with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE guests (name text, note text)")
    expect_all(("no null", load("FORCE_NOT_NULL (note)", b",\n"), [(None, "")]),
               ("both options", load("FORCE_NOT_NULL (name, note), FORCE_NULL (name, note)", b'"",\n'), [(None, "")]),
               ("the right header", load("HEADER MATCH", b"name,note\na,b\n"), [("a", "b")]),
               ("swapped columns", load("HEADER MATCH", b"note,name\na,b\n"), "22P04"),
               ("a short header", load("HEADER MATCH", b"name\na,b\n"), "22P04"),
               ("Latin-1", load("ENCODING 'LATIN1'", b"\x80,\xa4\n"), [("\x80", "¤")]),
               ("a gap in Windows's", load("ENCODING 'WIN1252'", b"\x81,\n"), "22P05"),
               ("quotes", save("HEADER, FORCE_QUOTE *, ENCODING 'WIN1252'"), b'a,b,c\n"\x80\xe9",,"1"\n'),
               ("some quotes", save("FORCE_QUOTE (c), ENCODING 'LATIN9'"), b'\xa4\xe9,,"1"\n'),
               ("no euro", save("ENCODING 'LATIN1'"), "22P05"))
