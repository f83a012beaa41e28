SELECT 'accounts missing or changed', 1000000 - count(*) FROM pgbench_accounts WHERE abalance = 0;
