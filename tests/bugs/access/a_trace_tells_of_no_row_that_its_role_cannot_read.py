"""S3: `ledgerline.trace` counts the lookups of rows that its role cannot read, if a view, a routine, a trigger or a foreign key reaches them.

A role that may read all that it uses still gets its trace, also after a transaction that got none.
"""
from rig import *

with server() as s:
    Session(s.url).must(
        "CREATE USER portal", "CREATE TABLE events (id int PRIMARY KEY)", "INSERT INTO events VALUES (1), (2)",
        "CREATE TABLE payouts (id int PRIMARY KEY, event int REFERENCES events ON DELETE CASCADE, amount int)", "CREATE INDEX ON payouts (amount)",
        "INSERT INTO payouts VALUES (1, 2, 731904)", "CREATE TABLE fees (id int PRIMARY KEY, amount int)", "CREATE TABLE notes (id int PRIMARY KEY)",
        "CREATE VIEW own WITH (security_barrier) AS SELECT * FROM payouts WHERE event = 1",
        "CREATE FUNCTION look() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM payouts WHERE amount > 5; RETURN 0; END $$",
        "CREATE FUNCTION noted() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM payouts; RETURN NEW; END $$",
        "CREATE CONSTRAINT TRIGGER noted AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION noted()",
        "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE orders_1 PARTITION OF orders DEFAULT",
        "GRANT ALL ON events, own, notes, orders TO portal", "GRANT SELECT (id) ON fees TO portal")
    portal, notices = Session(s.url, user="portal"), []
    portal.connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def is_traced(*statements):
        """Whether the last of the statements shows any wait."""
        portal.must(*statements[:-1])
        notices.clear()
        portal.must(statements[-1])
        return any(" ms " in notice for notice in notices)

    portal.must("SET ledgerline.trace = on")
    hidden = [["SELECT * FROM own WHERE amount > 5"], ["SELECT look()"], ["SELECT id FROM fees"], ["DELETE FROM events WHERE id = 2"],
              ["BEGIN", "INSERT INTO notes VALUES (1)", "COMMIT"], ["BEGIN", "SELECT look()", "INSERT INTO orders VALUES (1)", "COMMIT"],
              ["RESET ledgerline.trace", "BEGIN", "SELECT look()", "SET ledgerline.trace = on", "INSERT INTO orders VALUES (2)", "COMMIT"]]
    cases = []
    for statements in hidden:
        cases += [(statements, is_traced(*statements), False), (f"a query after {statements}", is_traced("SELECT * FROM orders"), True)]
    assert portal("SELECT look() / 0") == "22012"
    expect_all(*cases, ("the statement after an error", is_traced("SELECT * FROM events"), False))
