-- Each transaction deletes a row and inserts it again.
SELECT 'rows missing', 400000 - (SELECT count(*) FROM sbtest1) - (SELECT count(*) FROM sbtest2)
                              - (SELECT count(*) FROM sbtest3) - (SELECT count(*) FROM sbtest4);
