DELETE FROM sbtest3 WHERE id = 1;
