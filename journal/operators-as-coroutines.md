# The executor: coroutines over one frame

A statement's reads are asynchronous, and at the target there are 2.5 million statements a second, nearly all of
one to ten rows. So the executor has to start in about a microsecond, and still stream five million rows for the audit.

## The shape

Each operator is an `async fn`. To hand on a row it sets a flag and returns `Pending`; its consumer sees the flag and
knows that this is a row and not a wait. That is one allocation for each operator and none for each row, and every
operator reads as a plain loop. I did not build the alternatives (a boxed future for each row, or batches of rows),
so I have no figures against them.

Every column of a statement has one *slot* in one frame. A join copies nothing, reordering joins renumbers nothing,
and a correlated subquery reads its outer row where it lies. The price is one rule, which the lookup join and `SKIP LOCKED`
have to keep: whoever reads ahead must put the last row back before asking its input for more.

Expressions are evaluated synchronously. One that meets a subquery or a sequence stops, has the answer fetched and noted,
and starts over. That keeps one evaluator rather than two.

## What a statement costs

`cargo run --release -p session --example statement_cost` counts the time inside sessions, with 1,000 of them taking turns.
It includes the transaction's side of a read or a commit, and no sockets. Medians in µs, on a shared machine with a load
average of 118; a second run was up to half as slow again for the last four rows.

| statement | first version (90edb22) | then (94e84c5) |
|---|---|---|
| point read | 3.1 | 3.0 |
| ten rows of a range | 7.8 | 5.8 |
| read through an index | 4.4 | 4.2 |
| delta, committed | 7.1 | 6.5 |
| update, committed | 10.2 | 8.8 |
| insert with one index, committed | 9.8 | 8.8 |
| point read, not prepared | 31.5 | 4.0 |

The second column stops testing rows against conditions that their key range already ensures, and no longer enters a
state machine to evaluate a slot. I expected the second of these to speed the point read, and it did not. A profile of a real
gateway under the peak mix is flat: 46% is the kernel, and no function of ours is above 2%.

## Statements that are never prepared

Parsing and planning were 28 of those 31 µs, and many drivers paste values into the text. So a small lexer now takes the
literals out, and the rest is planned once. A parameter is not always a literal's equal, so the plan is given up when the
template fails to bind, when a value fails to parse, or when an index has a constant in it. I thought that covered it.
A test showed that `'2' BETWEEN 1 AND 2.5` reads its literal twice, as two types, and that case is now given up too.
