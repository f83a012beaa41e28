"""S1: A migration that alters a sequence, resets it and then fails leaves it reset, so numbers that are in use are given again.

In PostgreSQL, ALTER SEQUENCE gives the transaction a copy of the sequence, so its later setval and nextval go with a rollback.
ddl/sequence.rs `configured` makes a new incarnation only for RESTART. After any other change, execute/sequence.rs `set` and `next`
commit to the position that everybody uses, aside and at once, and by the uncommitted definition.
Fix: give every altered sequence a new incarnation, which starts from the old one's position.
"""
# Expected to fail until its bug is fixed.
from rig import *

ISSUE = "INSERT INTO invoices DEFAULT VALUES"

with server() as s:
    ask = Session(s.url)
    ask.must("CREATE TABLE invoices (number serial)", ISSUE, ISSUE, ISSUE)
    ask.must("BEGIN", "DELETE FROM invoices", "ALTER SEQUENCE invoices_number_seq AS bigint",
             "SELECT setval('invoices_number_seq', coalesce(max(number), 1), max(number) IS NOT NULL) FROM invoices", "ROLLBACK")
    ask.must(ISSUE)
    expect(ask.rows("SELECT number FROM invoices GROUP BY 1 HAVING count(*) > 1"), [], what="numbers that were given twice")
