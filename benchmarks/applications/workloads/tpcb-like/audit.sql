SELECT 'accounts differ from history', (SELECT sum(abalance) FROM pgbench_accounts) - coalesce(sum(delta), 0) FROM pgbench_history;
SELECT 'tellers differ from history', (SELECT sum(tbalance) FROM pgbench_tellers) - coalesce(sum(delta), 0) FROM pgbench_history;
SELECT 'branches differ from history', (SELECT sum(bbalance) FROM pgbench_branches) - coalesce(sum(delta), 0) FROM pgbench_history;
SELECT 'history differs from what was confirmed', count(*) - :tpcb_like FROM pgbench_history;
