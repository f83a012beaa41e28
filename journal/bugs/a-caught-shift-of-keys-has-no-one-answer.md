# A caught shift of keys has no one answer

A marked test wanted 23505 from an update that shifts a unique column by one and breaks a check in its last row. A test that holds wants 23514 from the same rows, inserted in the other order.

These are the rows that the handler's function returned on PostgreSQL 15:

| key | inserted 1, 2, 3 | inserted 3, 2, 1 | either, after `CLUSTER` |
|---|---|---|---|
| `UNIQUE` | 23505 | 23514 | 23505 |
| `UNIQUE DEFERRABLE` | 1, 2, 23514 | 23514 | 1, 2, 23514 |

So PostgreSQL's answer follows the order of its heap, which `CLUSTER` changes without changing a row. Ledgerline keeps rows in the order of their keys and judges uniqueness at a statement's end, and says both. To satisfy the two tests it would have to store the order of insertion.

The marked test was replaced by `queries/a_caught_shift_of_keys_gives_one_answer_in_any_order_of_insertion.py`. That demands exactly 1, 2, 23514 and an unchanged table, for both orders and both kinds of key. It is PostgreSQL's answer where that too goes in the order of the key and judges at the end. The code did not change.
