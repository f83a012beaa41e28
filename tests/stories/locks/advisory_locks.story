=== a_borrowed_shared_advisory_lock_admits_other_sharers
-- Fixed (S5): a shared advisory lock that a transaction takes under its session's exclusive one keeps other sharers out until the transaction ends, even if the session unlocks.
[b] \connect
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[b] SET lock_timeout = 1000;
--> SET
[b] SELECT pg_try_advisory_lock(1);
--> pg_try_advisory_lock:bool
--> f
[b] SELECT 1 FROM pg_advisory_xact_lock_shared(1);
--> ?column?:int4
--> 1

=== a_query_sees_what_was_done_under_the_advisory_lock_that_it_waited_for
-- Fixed (S2): under PostgreSQL's READ COMMITTED, a query with `FOR KEY SHARE` that had waited for an advisory lock missed what was done under it.
[b] \connect
[a] CREATE TABLE t (id int PRIMARY KEY, n int);
--> CREATE TABLE
[a] DELETE FROM t; INSERT INTO t VALUES (1, 1);
--> DELETE 0
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[b] SELECT n FROM t WHERE pg_advisory_xact_lock(1) IS NOT NULL ORDER BY id FOR KEY SHARE;
--> waits
[a] UPDATE t SET n = 2;
--> UPDATE 1
[a] INSERT INTO t VALUES (2, 3);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 2
--> 3
--[postgres]> n:int4
--[postgres]> 1
[a] DELETE FROM t; INSERT INTO t VALUES (1, 1);
--> DELETE 2
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[b] SELECT n FROM t WHERE pg_advisory_xact_lock(1) IS NOT NULL ORDER BY id FOR SHARE;
--> waits
[a] UPDATE t SET n = 2;
--> UPDATE 1
[a] INSERT INTO t VALUES (2, 3);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 2
--> 3
--[postgres]> n:int4
--[postgres]> 2
[a] DELETE FROM t; INSERT INTO t VALUES (1, 1);
--> DELETE 2
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[b] SELECT n FROM t WHERE pg_advisory_xact_lock(1) IS NOT NULL ORDER BY id FOR UPDATE;
--> waits
[a] UPDATE t SET n = 2;
--> UPDATE 1
[a] INSERT INTO t VALUES (2, 3);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 2
--> 3
--[postgres]> n:int4
--[postgres]> 2
[a] DELETE FROM t; INSERT INTO t VALUES (1, 1);
--> DELETE 2
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[b] SELECT n FROM t WHERE pg_advisory_xact_lock(1) IS NOT NULL ORDER BY id;
--> waits
[a] UPDATE t SET n = 2;
--> UPDATE 1
[a] INSERT INTO t VALUES (2, 3);
--> INSERT 0 1
[a] COMMIT;
--> COMMIT
[b] ...
--> n:int4
--> 2
--> 3
--[postgres]> n:int4
--[postgres]> 1

=== a_rollback_frees_an_advisory_lock_that_the_session_also_held
-- Fixed (S2): a transaction's advisory lock outlasts ROLLBACK TO if the session held the same lock, so pg_try_advisory_lock fails though both are gone.
[b] \connect
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SAVEPOINT before;
--> SAVEPOINT
[a] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[a] ROLLBACK TO before;
--> ROLLBACK
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[b] SELECT pg_try_advisory_lock(1);
--> pg_try_advisory_lock:bool
--> t

=== a_shared_advisory_lock_admits_sharers_once_an_exclusive_waiter_has_left
-- Fixed (S5): a shared advisory lock that a transaction takes under its session's exclusive one, while somebody waits for that, keeps other sharers out even after the unlock and after the waiter has given up.
[holder] \connect
[sharer] \connect
[holder] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[holder] BEGIN;
--> BEGIN
[waiter] SELECT pg_advisory_xact_lock(1);
--> waits 900 ms
[holder] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[holder] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[sharer] SELECT pg_cancel_backend({waiter.pid});
--> pg_cancel_backend:bool
--> t
[waiter] ...
--> ERROR 57014
[sharer] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t

=== a_shared_advisory_lock_outlasts_its_sessions_exclusive_one
-- Fixed (S5): a shared advisory lock that a transaction takes under its session's exclusive one stays exclusive once the session has unlocked.
[b] \connect
[c] \connect
[a] SET lock_timeout = '20s';
--> SET
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> f
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> f
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SAVEPOINT s;
--> SAVEPOINT
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[a] ROLLBACK TO s;
--> ROLLBACK
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> f
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SAVEPOINT s;
--> SAVEPOINT
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[a] ROLLBACK TO s;
--> ROLLBACK
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> f
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SAVEPOINT s;
--> SAVEPOINT
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[a] ROLLBACK TO s;
--> ROLLBACK
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_xact_lock(1);
--> pg_advisory_xact_lock:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> f
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> f
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> f
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> f
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_unlock_all();
--> pg_advisory_unlock_all:void
-->
[c] SELECT pg_try_advisory_xact_lock_shared(1);
--> pg_try_advisory_xact_lock_shared:bool
--> t
[c] SELECT pg_try_advisory_xact_lock(1);
--> pg_try_advisory_xact_lock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[b] SELECT 1 FROM pg_advisory_xact_lock_shared(1);
--> waits
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[b] ...
--> ?column?:int4
--> 1
[a] COMMIT;
--> COMMIT
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[b] SELECT 1 FROM pg_advisory_xact_lock(1);
--> waits
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[b] ...
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ?column?:int4
--> 1
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock_shared(1);
--> pg_advisory_xact_lock_shared:void
-->
[b] SELECT 1 FROM pg_advisory_xact_lock(1);
--> waits
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[a] SELECT pg_advisory_lock(1);
--> pg_advisory_lock:void
-->
[a] SELECT pg_advisory_unlock(1);
--> pg_advisory_unlock:bool
--> t
[b] ...
--> waits
[a] COMMIT;
--> COMMIT
[b] ...
--> ?column?:int4
--> 1

=== an_advisory_lock_is_not_given_away_to_break_a_cycle
-- Fixed (S2): with no fault, two open transactions are both told that they hold the same exclusive advisory lock.
\except postgres: there, the `UPDATE t SET` of session b has to wait
\except rc-postgresql: there, the `UPDATE t SET` of session b has to wait
[b] \connect
[a] CREATE TABLE t (id int PRIMARY KEY, n int, note text);
--> CREATE TABLE
[a] INSERT INTO t VALUES (1, 0, '');
--> INSERT 0 1
[a] BEGIN;
--> BEGIN
[a] SELECT pg_advisory_xact_lock(7);
--> pg_advisory_xact_lock:void
-->
[a] UPDATE t SET n = n + 1 WHERE id = 1;
--> UPDATE 1
[b] BEGIN;
--> BEGIN
[b] UPDATE t SET note = 'b' WHERE id = 1;
--> UPDATE 1
[b] SELECT pg_advisory_xact_lock(7);
--> waits
[a] UPDATE t SET note = 'a' WHERE id = 1;
--> ERROR 40001
[b] ...
--> pg_advisory_xact_lock:void
-->
[b] ROLLBACK;
--> ROLLBACK
