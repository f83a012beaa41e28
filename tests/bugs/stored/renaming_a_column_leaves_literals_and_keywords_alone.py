"""S1: RENAME COLUMN of a column called "2024", "user" or "true" rewrites that number or keyword in checks, indexes and generated columns.

parser/src/lib.rs `rename_column` goes by tokens. It replaces any token that is spelled like the old name, if an expression could stand
in its place, and does not ask whether the token is an identifier. So `year - 2024` becomes `year - sales_2024`, with no error. Wrong
values are then stored, checks admit rows that they should refuse, and old index entries no longer fit their rows.
It is the function of stored/renaming_a_column_leaves_fields_of_the_same_name_alone, but another hole in it.
Fix: rename the column references of the parsed tree, and deparse that.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    ask = Session(s.url)
    ask.must('CREATE TABLE report (id int PRIMARY KEY, "2024" int, year int, age int GENERATED ALWAYS AS (year - 2024) STORED)',
             'ALTER TABLE report RENAME "2024" TO sales_2024')
    age = ask("INSERT INTO report VALUES (1, 500, 2030) RETURNING age")

    ask.must('CREATE TABLE answers (id int PRIMARY KEY, "0" int, score int CHECK (score >= 0))', 'ALTER TABLE answers RENAME "0" TO first')
    negative = ask("INSERT INTO answers VALUES (1, -9, -5)")

    ask.must('CREATE TABLE votes (id int PRIMARY KEY, "true" bool, counts bool, voter text)',
             "CREATE UNIQUE INDEX ON votes (voter) WHERE counts = true", 'ALTER TABLE votes RENAME "true" TO agrees',
             "INSERT INTO votes VALUES (1, true, true, 'ann')")
    second_vote = ask("INSERT INTO votes VALUES (2, false, true, 'ann')")

    ask.must('CREATE TABLE grants (id int PRIMARY KEY, "user" text, approver text CHECK (approver <> user))', 'ALTER TABLE grants RENAME "user" TO holder')
    own_approval = ask("INSERT INTO grants VALUES (1, 'ann', current_user)")

    expect_all(("year - 2024", age, 6), ("a score below zero", negative, "23514"), ("a second vote", second_vote, "23505"),
               ("an approval of one's own", own_approval, "23514"))
