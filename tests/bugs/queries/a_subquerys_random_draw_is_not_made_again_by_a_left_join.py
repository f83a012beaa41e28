"""S2: a lottery in a subquery is drawn again for each row that is left-joined to it, so most fans have both won and lost.

`tickets LEFT JOIN (SELECT id FROM fans WHERE random() < 0.5)` gives about 175 of 200 fans a mix of matched and unmatched tickets. PostgreSQL gives none,
though it would in a plan that scanned the fans again. An inner join is right here too.
Promises: D50, and D261 (making an outer join inner changes no answer).
Cause: `attach` (crates/sql/planner/src/optimize/join.rs) takes the right side's own filter into the join's condition, although it is volatile.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 makes it an inner join, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

JOIN = "JOIN" if os.environ.get("CONTROL") else "LEFT JOIN"

with server() as s:
    session = Session(s.url)
    session.must(
        "CREATE TABLE fans (id int PRIMARY KEY)",
        "CREATE TABLE tickets (id int PRIMARY KEY, fan int)",
        "INSERT INTO fans SELECT generate_series(1, 200)",
        "INSERT INTO tickets SELECT n, n % 200 + 1 FROM generate_series(1, 800) n")
    mixed = f"""SELECT t.fan FROM tickets t {JOIN} (SELECT id FROM fans WHERE random() < 0.5) winners ON winners.id = t.fan
                GROUP BY t.fan HAVING count(winners.id) NOT IN (0, 4)"""
    expect(session(f"SELECT count(*) FROM ({mixed}) mixed"), 0, what="the fans who have both won and lost")
