"""S2: a running sum over `RANGE '1 month' PRECEDING` has other rows than PostgreSQL's at a month's end, and so has one of a day at a change of clock.

Promise: D50 (lead L9). PostgreSQL's frame start never moves back, although "a month before" does between 30 March at noon and 31 March at midnight.
Ledgerline's sum is the literal reading of the frame, so this may be a difference to document.
Cause: `edge` (crates/sql/executor/src/query/window.rs) searches the whole partition for each row.
Seen in every run. It holds with ON_POSTGRES=1, and with an offset in hours.
"""
from rig import *

with server() as s:
    client = Session(s.url)
    client.must("SET timezone = 'America/New_York'", "CREATE TABLE sales (at timestamptz, amount int)",
                """INSERT INTO sales VALUES ('2023-02-28 06:00', 1), ('2023-03-30 12:00', 10), ('2023-03-31 00:00', 100),
                   ('2024-11-02 01:15', 1), ('2024-11-03 01:30-04', 10), ('2024-11-03 01:00-05', 100)""")

    def sums(offset, year):
        return client(f"""SELECT array(SELECT sum(amount) OVER (ORDER BY at RANGE '{offset}' PRECEDING)
                          FROM sales WHERE extract(year FROM at) = {year} ORDER BY at)""")

    expect_all(("24 hours", sums("24 hours", 2024), [1, 10, 110]),
               ("a month", sums("1 month", 2023), [1, 10, 110], "0A000"),
               ("a day", sums("1 day", 2024), [1, 10, 110], "0A000"))
