SELECT 'accounts differ from history', (SELECT sum(abalance) FROM pgbench_accounts) - coalesce(sum(delta), 0) FROM pgbench_history;
SELECT 'history differs from what was confirmed', count(*) - :simple_update FROM pgbench_history;
