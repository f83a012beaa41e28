"""S2: an update that changes only the case of a `citext` primary key is sent without the old key.

A consumer that compares keys as text, as a warehouse or a Kafka topic does, then keeps both rows or loses the update. Seen on 681fe0ad.
Both spellings have one stored key, so the row does not count as moved. PostgreSQL compares the bytes.
"""
import subprocess

from rig import POSTGRES, Session, expect, meanwhile, server

with server() as s:
    a, receive = Session(s.url), [POSTGRES / "pg_recvlogical", "-d", s.url, "--slot", "log"]
    a.must("CREATE EXTENSION citext", "CREATE TABLE fans (email citext PRIMARY KEY)", "INSERT INTO fans VALUES ('Ann')")
    subprocess.run([*receive, "--create-slot"], check=True)
    a.must("UPDATE fans SET email = lower(email)")
    with subprocess.Popen([*receive, "--start", "--file", "-"], stdout=subprocess.PIPE, text=True) as consumer:
        try:
            change = meanwhile(lambda: next(line for line in consumer.stdout if "UPDATE" in line)).result(30)
        finally:
            consumer.kill()
    expect(change.strip(), "table public.fans: UPDATE: old-key: email[public.citext]:'Ann' new-tuple: email[public.citext]:'ann'")
