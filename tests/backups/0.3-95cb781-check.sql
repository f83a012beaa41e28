-- Reads all that 0.3-95cb781.sql made.
SELECT count(*), sum(n), md5(string_agg(body, ',' ORDER BY n)) FROM loaded;
INSERT INTO loaded VALUES (1, 'twice');
SELECT * FROM tills WHERE opened = '2027-03-05' ORDER BY id;
UPDATE tills SET cents = cents - 26 WHERE id = 3;
INSERT INTO tills (cents, name) VALUES (0, 'east');
INSERT INTO tills (cents, name) VALUES (0, 'new') RETURNING id > 4, opened;
SELECT takings(26), * FROM large_shares;
SELECT has_function_privilege('clerk', 'takings(int)', 'EXECUTE');
SELECT pubinsert, pubupdate, pubdelete FROM pg_publication WHERE pubname = 'takings';
