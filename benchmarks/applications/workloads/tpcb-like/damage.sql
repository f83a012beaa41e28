INSERT INTO pgbench_history (aid, delta) VALUES (1, 1);
