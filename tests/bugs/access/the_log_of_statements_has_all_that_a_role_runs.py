"""S3: A role under `log_statement = 'all'` keeps its tables or values out of the log: by the word `password`, by a statement that it builds, or by running a Parse message's statement through `EXECUTE` or `FETCH`.

No role's password is logged in any of these forms.
"""
from _pipelines import Wire, bind, execute
from rig import *

with cluster(gateways=1, journals=1, checkers=1, storage_memory=128) as c:
    Session(c.url).must("CREATE TABLE wallets (id int PRIMARY KEY, balance int, password text)", "INSERT INTO wallets VALUES (7, 0)", "CREATE USER clerk",
                        "GRANT SELECT, UPDATE ON wallets TO clerk", "ALTER ROLE clerk SET log_statement = 'all'")
    clerk = Session(c.url, user="clerk")
    clerk.must("UPDATE wallets SET balance = '990001' /* password */", "UPDATE wallets SET password = NULL, balance = '990002'",
               "ALTER ROLE clerk PASSWORD 'sesame'; DO $$ BEGIN UPDATE wallets SET balance = '990003'; END $$",
               "DO $$ BEGIN ALTER ROLE clerk PASSWORD 'sesame'; UPDATE wallets SET balance = '990004'; END $$",
               "DO $$ BEGIN EXECUTE format('ALTER ROLE %I PASSWORD %L; %s', 'clerk', 'sesame', 'UPDATE wallets SET balance = 990005'); END $$",
               "DO $$ BEGIN EXECUTE reverse('600099 = ecnalab TES stellaw ETADPU'); END $$")
    clerk.connection.execute("UPDATE wallets SET balance = %s -- password", [990007])
    clerk.connection.pgconn.prepare(b"hidden", b"UPDATE wallets SET balance = 990008")
    clerk.must("EXECUTE hidden")
    assert clerk("SELECT balance FROM wallets") == 990008

    told = Wire(c.url.replace("//ledgerline@", "//clerk@")).ask(
        bind("BEGIN"), execute(), bind("SELECT 990009 FROM wallets", "fetched"), bind("SELECT 990010 FROM wallets", "overtaken"),
        bind("FETCH ALL FROM fetched"), execute(), bind("UPDATE wallets SET balance = 0"), execute(), execute("overtaken"))
    assert told == ["BEGIN", "FETCH 1", "UPDATE 1", "SELECT 1"], told
    log = c.log.read_text()
    expect_all(*[(f"whether {value} is logged", str(value) in log, True) for value in range(990001, 990011)], ("whether a password is", "sesame" in log, False))
