# A prepared statement is at first a draft

**The problem.** PostgreSQL's Parse waits for a change of its tables and then keeps others out, and PostgreSQL never runs a transaction again. Ledgerline's Parse takes no lock, and the gateway
plans a statement again after a wait and runs a pipeline again after a conflict. What the Parse, the Bind and the Describe had worked out was kept through both. That stored [a wrong time](bugs/a-parameter-was-read-as-its-columns-old-type.md) and [a dead oid](bugs/a-retried-pipeline-kept-its-first-oids.md).

**The decision.** A statement stays a *draft* until the request in which it first runs has ended or committed, or the transaction in which it was described. Every plan goes through `Session::program`, which refuses a draft whose Parse would now come out otherwise.
`parse_again` and `bind_again` in `session/draft.rs` then do the work again, for a new plan and for a retry alike. Of 38 checks of variants, 21 failed on 0.5.0 and none does now.

## Options

| option | verdict |
|---|---|
| Fail with 40001 whenever the catalog has moved since the Parse | Not built. It is safe, but a lone statement must need no retry, and READ COMMITTED would fail beside any change of schema |
| Take table locks at the Parse | Not built. The default level has no table locks, and it does nothing for a retry. It remains the fix for a statement that is described in a request of its own |
| Have the gateway keep a pipeline's raw messages, and feed them in again | Not built. A new plan within one Execute needs the same work without a retry, so there would be two mechanisms |
| Analyze every statement of a retry again | Not built. It needs a snapshot before the first statement, which a retry on a busy row now does without. Only a draft that saw its transaction's own changes of schema is analyzed at once |
| Drafts | Chosen |

## What the client has been told

- A portal's description that lies just before its Execute and has not been sent is written again. That is how libpq, psycopg, node-postgres and JDBC ask.
- A statement whose columns have changed after any description does not replace the named one, since a driver may read later rows by the old description. Each portal with its own description works out its own, and later requests get PostgreSQL's 0A000.
- If the client has been told the parameters' types in this transaction, a change fails with 40001. A wider integer, and `text` for `varchar`, go on, since the cast gives the same value. Outside a block, changed columns give 0A000 instead.
- A statement that was prepared in an earlier transaction, but neither described nor run, is analyzed again only if the catalog moves while it first runs. PostgreSQL also keeps the old types across a change that came in between.

## Cost

A draft runs in a portal, and not as a bare exchange, and its Bind keeps a copy of the parameters if their types were inferred. Clients that send a Parse with each statement pay that inside transaction blocks. Outside them they mostly took the portal already.
A statement that has run once pays one more lookup of its name in a pipeline, and keeps a copy only of parameters such as times, arrays and enums. None of this was measured.

## Bugs that were found afterwards

All were found by the tester of these fixes, a model. The tests of the first three are in `tests/bugs/schema`.

- **Binary bytes were read again as another type (S1, caused by drafts).** The bigint 1250 waited for a change to `float8`, and 6.176e-321 was stored. `bind_again` read the kept bytes as whatever the new Parse inferred.
  Now a portal remembers the types of its Bind. The new analysis declares those for the binary values, and serves that portal alone. Where that cannot be done, as for an enum, it fails with 40001.
  If a run in text format has changed the types of an earlier transaction's statement, later binary values are still read as the former types, until a Describe. Each such Bind costs an analysis. `a_later_binary_parameter_keeps_its_type_after_a_run_in_text.py` tests that.
  The first try never let such a statement change its types. It was dropped unrun, since a second run in text format would have lost its time zone again.
  The test is `a_binary_parameter_keeps_the_type_that_it_was_prepared_with.py`.
- **A named statement got its types at its first Bind (S1),** if its thread had a plan for the text. A migration in between gave the same garbage. A named statement with inferred types is now analyzed at its Parse, which costs a snapshot, unmeasured.
  [An unnamed one](bugs/an-unnamed-statement-got-its-types-at-its-bind.md) followed later.
  The test is `a_statement_that_others_have_planned_gets_its_types_at_its_parse.py`.
- **A lone query of asyncpg got 40001 beside a new column (S5, caused by drafts).** `parse_again` gave up before `check_columns` could give the 0A000 on which asyncpg prepares again. Outside a block, that check now comes first.
  The test is `a_lone_query_of_asyncpg_outlasts_a_new_column.py`.
- **Open (S5): a named statement that returns its retried pipeline's own enum keeps the dead oid,** and fails with 42704. The new oid counts as other columns. No fix has been tried.
  The marked test is `tests/bugs/outcomes/a_statement_of_a_retried_pipeline_knows_its_own_enum.py`.

## Wrong guesses

At first only the end of a request made a draft final. `a_prepared_statement_follows_the_schema_but_keeps_its_result_type` then failed, since it commits and binds again without a Sync.

The first test of a pipeline's own enum held on 0.5.0 too. Its rival doubled a counter of zero, so nothing had changed and nothing was retried.
