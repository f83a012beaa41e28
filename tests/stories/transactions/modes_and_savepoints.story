=== a_read_only_session_commits_no_write
-- Fixed (S1): A session whose `default_transaction_read_only` is on commits INSERT, UPDATE and DELETE, once its gateway has a plan for the statement.
[admin] CREATE TABLE wallets (id int PRIMARY KEY, balance int);
--> CREATE TABLE
[admin] INSERT INTO wallets SELECT generate_series(1, 99), 100;
--> INSERT 0 99
[admin] CREATE USER analyst;
--> CREATE ROLE
[admin] GRANT ALL ON wallets TO analyst;
--> GRANT
[admin] ALTER ROLE analyst SET default_transaction_read_only = on;
--> ALTER ROLE
[analyst] \connect user=analyst
[analyst] INSERT INTO wallets VALUES (101, 0);
--> ERROR 25006
[analyst2] \connect user=analyst
[analyst2] INSERT INTO wallets VALUES (102, 0);
--> ERROR 25006
[analyst3] \connect user=analyst
[analyst3] INSERT INTO wallets VALUES (103, 0);
--> ERROR 25006
[analyst4] \connect user=analyst
[analyst4] INSERT INTO wallets VALUES (104, 0);
--> ERROR 25006
[analyst5] \connect user=analyst
[analyst5] INSERT INTO wallets VALUES (105, 0);
--> ERROR 25006
[analyst6] \connect user=analyst
[analyst6] INSERT INTO wallets VALUES (106, 0);
--> ERROR 25006
[analyst7] \connect user=analyst
[analyst7] INSERT INTO wallets VALUES (107, 0);
--> ERROR 25006
[analyst8] \connect user=analyst
[analyst8] INSERT INTO wallets VALUES (108, 0);
--> ERROR 25006
[analyst9] \connect user=analyst
[analyst9] INSERT INTO wallets VALUES (109, 0);
--> ERROR 25006
[analyst10] \connect user=analyst
[analyst10] INSERT INTO wallets VALUES (1010, 0);
--> ERROR 25006
[analyst11] \connect user=analyst
[analyst11] INSERT INTO wallets VALUES (1011, 0);
--> ERROR 25006
[analyst12] \connect user=analyst
[analyst12] INSERT INTO wallets VALUES (1012, 0);
--> ERROR 25006
[analyst13] \connect user=analyst
[analyst13] INSERT INTO wallets VALUES (1013, 0);
--> ERROR 25006
[analyst14] \connect user=analyst
[analyst14] INSERT INTO wallets VALUES (1014, 0);
--> ERROR 25006
[analyst15] \connect user=analyst
[analyst15] INSERT INTO wallets VALUES (1015, 0);
--> ERROR 25006
[analyst16] \connect user=analyst
[analyst16] INSERT INTO wallets VALUES (1016, 0);
--> ERROR 25006
[analyst17] \connect user=analyst
[analyst17] INSERT INTO wallets VALUES (1017, 0);
--> ERROR 25006
[analyst18] \connect user=analyst
[analyst18] INSERT INTO wallets VALUES (1018, 0);
--> ERROR 25006
[analyst19] \connect user=analyst
[analyst19] INSERT INTO wallets VALUES (1019, 0);
--> ERROR 25006
[analyst20] \connect user=analyst
[analyst20] INSERT INTO wallets VALUES (1020, 0);
--> ERROR 25006
[analyst21] \connect user=analyst
[analyst21] INSERT INTO wallets VALUES (1021, 0);
--> ERROR 25006
[analyst22] \connect user=analyst
[analyst22] INSERT INTO wallets VALUES (1022, 0);
--> ERROR 25006
[analyst23] \connect user=analyst
[analyst23] INSERT INTO wallets VALUES (1023, 0);
--> ERROR 25006
[analyst24] \connect user=analyst
[analyst24] INSERT INTO wallets VALUES (1024, 0);
--> ERROR 25006
[analyst25] \connect user=analyst
[analyst25] INSERT INTO wallets VALUES (1025, 0);
--> ERROR 25006
[analyst26] \connect user=analyst
[analyst26] INSERT INTO wallets VALUES (1026, 0);
--> ERROR 25006
[analyst27] \connect user=analyst
[analyst27] INSERT INTO wallets VALUES (1027, 0);
--> ERROR 25006
[analyst28] \connect user=analyst
[analyst28] INSERT INTO wallets VALUES (1028, 0);
--> ERROR 25006
[analyst29] \connect user=analyst
[analyst29] INSERT INTO wallets VALUES (1029, 0);
--> ERROR 25006
[analyst30] \connect user=analyst
[analyst30] INSERT INTO wallets VALUES (1030, 0);
--> ERROR 25006
[analyst31] \connect user=analyst
[analyst31] INSERT INTO wallets VALUES (1031, 0);
--> ERROR 25006
[analyst32] \connect user=analyst
[analyst32] INSERT INTO wallets VALUES (1032, 0);
--> ERROR 25006
[analyst33] \connect user=analyst
[analyst33] INSERT INTO wallets VALUES (1033, 0);
--> ERROR 25006
[analyst34] \connect user=analyst
[analyst34] INSERT INTO wallets VALUES (1034, 0);
--> ERROR 25006
[analyst35] \connect user=analyst
[analyst35] INSERT INTO wallets VALUES (1035, 0);
--> ERROR 25006
[analyst36] \connect user=analyst
[analyst36] INSERT INTO wallets VALUES (1036, 0);
--> ERROR 25006
[analyst37] \connect user=analyst
[analyst37] INSERT INTO wallets VALUES (1037, 0);
--> ERROR 25006
[analyst38] \connect user=analyst
[analyst38] INSERT INTO wallets VALUES (1038, 0);
--> ERROR 25006
[analyst39] \connect user=analyst
[analyst39] INSERT INTO wallets VALUES (1039, 0);
--> ERROR 25006
[analyst40] \connect user=analyst
[analyst40] INSERT INTO wallets VALUES (1040, 0);
--> ERROR 25006
[analyst41] \connect user=analyst
[analyst41] UPDATE wallets SET balance = balance - 1 WHERE id = 1;
--> ERROR 25006
[analyst42] \connect user=analyst
[analyst42] UPDATE wallets SET balance = balance - 1 WHERE id = 2;
--> ERROR 25006
[analyst43] \connect user=analyst
[analyst43] UPDATE wallets SET balance = balance - 1 WHERE id = 3;
--> ERROR 25006
[analyst44] \connect user=analyst
[analyst44] UPDATE wallets SET balance = balance - 1 WHERE id = 4;
--> ERROR 25006
[analyst45] \connect user=analyst
[analyst45] UPDATE wallets SET balance = balance - 1 WHERE id = 5;
--> ERROR 25006
[analyst46] \connect user=analyst
[analyst46] UPDATE wallets SET balance = balance - 1 WHERE id = 6;
--> ERROR 25006
[analyst47] \connect user=analyst
[analyst47] UPDATE wallets SET balance = balance - 1 WHERE id = 7;
--> ERROR 25006
[analyst48] \connect user=analyst
[analyst48] UPDATE wallets SET balance = balance - 1 WHERE id = 8;
--> ERROR 25006
[analyst49] \connect user=analyst
[analyst49] UPDATE wallets SET balance = balance - 1 WHERE id = 9;
--> ERROR 25006
[analyst50] \connect user=analyst
[analyst50] UPDATE wallets SET balance = balance - 1 WHERE id = 10;
--> ERROR 25006
[analyst51] \connect user=analyst
[analyst51] UPDATE wallets SET balance = balance - 1 WHERE id = 11;
--> ERROR 25006
[analyst52] \connect user=analyst
[analyst52] UPDATE wallets SET balance = balance - 1 WHERE id = 12;
--> ERROR 25006
[analyst53] \connect user=analyst
[analyst53] UPDATE wallets SET balance = balance - 1 WHERE id = 13;
--> ERROR 25006
[analyst54] \connect user=analyst
[analyst54] UPDATE wallets SET balance = balance - 1 WHERE id = 14;
--> ERROR 25006
[analyst55] \connect user=analyst
[analyst55] UPDATE wallets SET balance = balance - 1 WHERE id = 15;
--> ERROR 25006
[analyst56] \connect user=analyst
[analyst56] UPDATE wallets SET balance = balance - 1 WHERE id = 16;
--> ERROR 25006
[analyst57] \connect user=analyst
[analyst57] UPDATE wallets SET balance = balance - 1 WHERE id = 17;
--> ERROR 25006
[analyst58] \connect user=analyst
[analyst58] UPDATE wallets SET balance = balance - 1 WHERE id = 18;
--> ERROR 25006
[analyst59] \connect user=analyst
[analyst59] UPDATE wallets SET balance = balance - 1 WHERE id = 19;
--> ERROR 25006
[analyst60] \connect user=analyst
[analyst60] UPDATE wallets SET balance = balance - 1 WHERE id = 20;
--> ERROR 25006
[analyst61] \connect user=analyst
[analyst61] UPDATE wallets SET balance = balance - 1 WHERE id = 21;
--> ERROR 25006
[analyst62] \connect user=analyst
[analyst62] UPDATE wallets SET balance = balance - 1 WHERE id = 22;
--> ERROR 25006
[analyst63] \connect user=analyst
[analyst63] UPDATE wallets SET balance = balance - 1 WHERE id = 23;
--> ERROR 25006
[analyst64] \connect user=analyst
[analyst64] UPDATE wallets SET balance = balance - 1 WHERE id = 24;
--> ERROR 25006
[analyst65] \connect user=analyst
[analyst65] UPDATE wallets SET balance = balance - 1 WHERE id = 25;
--> ERROR 25006
[analyst66] \connect user=analyst
[analyst66] UPDATE wallets SET balance = balance - 1 WHERE id = 26;
--> ERROR 25006
[analyst67] \connect user=analyst
[analyst67] UPDATE wallets SET balance = balance - 1 WHERE id = 27;
--> ERROR 25006
[analyst68] \connect user=analyst
[analyst68] UPDATE wallets SET balance = balance - 1 WHERE id = 28;
--> ERROR 25006
[analyst69] \connect user=analyst
[analyst69] UPDATE wallets SET balance = balance - 1 WHERE id = 29;
--> ERROR 25006
[analyst70] \connect user=analyst
[analyst70] UPDATE wallets SET balance = balance - 1 WHERE id = 30;
--> ERROR 25006
[analyst71] \connect user=analyst
[analyst71] UPDATE wallets SET balance = balance - 1 WHERE id = 31;
--> ERROR 25006
[analyst72] \connect user=analyst
[analyst72] UPDATE wallets SET balance = balance - 1 WHERE id = 32;
--> ERROR 25006
[analyst73] \connect user=analyst
[analyst73] UPDATE wallets SET balance = balance - 1 WHERE id = 33;
--> ERROR 25006
[analyst74] \connect user=analyst
[analyst74] UPDATE wallets SET balance = balance - 1 WHERE id = 34;
--> ERROR 25006
[analyst75] \connect user=analyst
[analyst75] UPDATE wallets SET balance = balance - 1 WHERE id = 35;
--> ERROR 25006
[analyst76] \connect user=analyst
[analyst76] UPDATE wallets SET balance = balance - 1 WHERE id = 36;
--> ERROR 25006
[analyst77] \connect user=analyst
[analyst77] UPDATE wallets SET balance = balance - 1 WHERE id = 37;
--> ERROR 25006
[analyst78] \connect user=analyst
[analyst78] UPDATE wallets SET balance = balance - 1 WHERE id = 38;
--> ERROR 25006
[analyst79] \connect user=analyst
[analyst79] UPDATE wallets SET balance = balance - 1 WHERE id = 39;
--> ERROR 25006
[analyst80] \connect user=analyst
[analyst80] UPDATE wallets SET balance = balance - 1 WHERE id = 40;
--> ERROR 25006
[analyst81] \connect user=analyst
[analyst81] DELETE FROM wallets WHERE id = 1;
--> ERROR 25006
[analyst82] \connect user=analyst
[analyst82] DELETE FROM wallets WHERE id = 2;
--> ERROR 25006
[analyst83] \connect user=analyst
[analyst83] DELETE FROM wallets WHERE id = 3;
--> ERROR 25006
[analyst84] \connect user=analyst
[analyst84] DELETE FROM wallets WHERE id = 4;
--> ERROR 25006
[analyst85] \connect user=analyst
[analyst85] DELETE FROM wallets WHERE id = 5;
--> ERROR 25006
[analyst86] \connect user=analyst
[analyst86] DELETE FROM wallets WHERE id = 6;
--> ERROR 25006
[analyst87] \connect user=analyst
[analyst87] DELETE FROM wallets WHERE id = 7;
--> ERROR 25006
[analyst88] \connect user=analyst
[analyst88] DELETE FROM wallets WHERE id = 8;
--> ERROR 25006
[analyst89] \connect user=analyst
[analyst89] DELETE FROM wallets WHERE id = 9;
--> ERROR 25006
[analyst90] \connect user=analyst
[analyst90] DELETE FROM wallets WHERE id = 10;
--> ERROR 25006
[analyst91] \connect user=analyst
[analyst91] DELETE FROM wallets WHERE id = 11;
--> ERROR 25006
[analyst92] \connect user=analyst
[analyst92] DELETE FROM wallets WHERE id = 12;
--> ERROR 25006
[analyst93] \connect user=analyst
[analyst93] DELETE FROM wallets WHERE id = 13;
--> ERROR 25006
[analyst94] \connect user=analyst
[analyst94] DELETE FROM wallets WHERE id = 14;
--> ERROR 25006
[analyst95] \connect user=analyst
[analyst95] DELETE FROM wallets WHERE id = 15;
--> ERROR 25006
[analyst96] \connect user=analyst
[analyst96] DELETE FROM wallets WHERE id = 16;
--> ERROR 25006
[analyst97] \connect user=analyst
[analyst97] DELETE FROM wallets WHERE id = 17;
--> ERROR 25006
[analyst98] \connect user=analyst
[analyst98] DELETE FROM wallets WHERE id = 18;
--> ERROR 25006
[analyst99] \connect user=analyst
[analyst99] DELETE FROM wallets WHERE id = 19;
--> ERROR 25006
[analyst100] \connect user=analyst
[analyst100] DELETE FROM wallets WHERE id = 20;
--> ERROR 25006
[analyst101] \connect user=analyst
[analyst101] DELETE FROM wallets WHERE id = 21;
--> ERROR 25006
[analyst102] \connect user=analyst
[analyst102] DELETE FROM wallets WHERE id = 22;
--> ERROR 25006
[analyst103] \connect user=analyst
[analyst103] DELETE FROM wallets WHERE id = 23;
--> ERROR 25006
[analyst104] \connect user=analyst
[analyst104] DELETE FROM wallets WHERE id = 24;
--> ERROR 25006
[analyst105] \connect user=analyst
[analyst105] DELETE FROM wallets WHERE id = 25;
--> ERROR 25006
[analyst106] \connect user=analyst
[analyst106] DELETE FROM wallets WHERE id = 26;
--> ERROR 25006
[analyst107] \connect user=analyst
[analyst107] DELETE FROM wallets WHERE id = 27;
--> ERROR 25006
[analyst108] \connect user=analyst
[analyst108] DELETE FROM wallets WHERE id = 28;
--> ERROR 25006
[analyst109] \connect user=analyst
[analyst109] DELETE FROM wallets WHERE id = 29;
--> ERROR 25006
[analyst110] \connect user=analyst
[analyst110] DELETE FROM wallets WHERE id = 30;
--> ERROR 25006
[analyst111] \connect user=analyst
[analyst111] DELETE FROM wallets WHERE id = 31;
--> ERROR 25006
[analyst112] \connect user=analyst
[analyst112] DELETE FROM wallets WHERE id = 32;
--> ERROR 25006
[analyst113] \connect user=analyst
[analyst113] DELETE FROM wallets WHERE id = 33;
--> ERROR 25006
[analyst114] \connect user=analyst
[analyst114] DELETE FROM wallets WHERE id = 34;
--> ERROR 25006
[analyst115] \connect user=analyst
[analyst115] DELETE FROM wallets WHERE id = 35;
--> ERROR 25006
[analyst116] \connect user=analyst
[analyst116] DELETE FROM wallets WHERE id = 36;
--> ERROR 25006
[analyst117] \connect user=analyst
[analyst117] DELETE FROM wallets WHERE id = 37;
--> ERROR 25006
[analyst118] \connect user=analyst
[analyst118] DELETE FROM wallets WHERE id = 38;
--> ERROR 25006
[analyst119] \connect user=analyst
[analyst119] DELETE FROM wallets WHERE id = 39;
--> ERROR 25006
[analyst120] \connect user=analyst
[analyst120] DELETE FROM wallets WHERE id = 40;
--> ERROR 25006
[session] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session] INSERT INTO wallets VALUES (1051, 0);
--> ERROR 25006
[session2] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session2] INSERT INTO wallets VALUES (1052, 0);
--> ERROR 25006
[session3] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session3] INSERT INTO wallets VALUES (1053, 0);
--> ERROR 25006
[session4] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session4] INSERT INTO wallets VALUES (1054, 0);
--> ERROR 25006
[session5] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session5] INSERT INTO wallets VALUES (1055, 0);
--> ERROR 25006
[session6] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session6] INSERT INTO wallets VALUES (1056, 0);
--> ERROR 25006
[session7] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session7] INSERT INTO wallets VALUES (1057, 0);
--> ERROR 25006
[session8] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session8] INSERT INTO wallets VALUES (1058, 0);
--> ERROR 25006
[session9] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session9] INSERT INTO wallets VALUES (1059, 0);
--> ERROR 25006
[session10] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session10] INSERT INTO wallets VALUES (1060, 0);
--> ERROR 25006
[session11] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session11] INSERT INTO wallets VALUES (1061, 0);
--> ERROR 25006
[session12] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session12] INSERT INTO wallets VALUES (1062, 0);
--> ERROR 25006
[session13] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session13] INSERT INTO wallets VALUES (1063, 0);
--> ERROR 25006
[session14] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session14] INSERT INTO wallets VALUES (1064, 0);
--> ERROR 25006
[session15] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session15] INSERT INTO wallets VALUES (1065, 0);
--> ERROR 25006
[session16] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session16] INSERT INTO wallets VALUES (1066, 0);
--> ERROR 25006
[session17] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session17] INSERT INTO wallets VALUES (1067, 0);
--> ERROR 25006
[session18] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session18] INSERT INTO wallets VALUES (1068, 0);
--> ERROR 25006
[session19] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session19] INSERT INTO wallets VALUES (1069, 0);
--> ERROR 25006
[session20] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session20] INSERT INTO wallets VALUES (1070, 0);
--> ERROR 25006
[session21] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session21] INSERT INTO wallets VALUES (1071, 0);
--> ERROR 25006
[session22] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session22] INSERT INTO wallets VALUES (1072, 0);
--> ERROR 25006
[session23] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session23] INSERT INTO wallets VALUES (1073, 0);
--> ERROR 25006
[session24] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session24] INSERT INTO wallets VALUES (1074, 0);
--> ERROR 25006
[session25] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session25] INSERT INTO wallets VALUES (1075, 0);
--> ERROR 25006
[session26] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session26] INSERT INTO wallets VALUES (1076, 0);
--> ERROR 25006
[session27] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session27] INSERT INTO wallets VALUES (1077, 0);
--> ERROR 25006
[session28] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session28] INSERT INTO wallets VALUES (1078, 0);
--> ERROR 25006
[session29] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session29] INSERT INTO wallets VALUES (1079, 0);
--> ERROR 25006
[session30] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session30] INSERT INTO wallets VALUES (1080, 0);
--> ERROR 25006
[session31] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session31] INSERT INTO wallets VALUES (1081, 0);
--> ERROR 25006
[session32] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session32] INSERT INTO wallets VALUES (1082, 0);
--> ERROR 25006
[session33] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session33] INSERT INTO wallets VALUES (1083, 0);
--> ERROR 25006
[session34] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session34] INSERT INTO wallets VALUES (1084, 0);
--> ERROR 25006
[session35] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session35] INSERT INTO wallets VALUES (1085, 0);
--> ERROR 25006
[session36] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session36] INSERT INTO wallets VALUES (1086, 0);
--> ERROR 25006
[session37] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session37] INSERT INTO wallets VALUES (1087, 0);
--> ERROR 25006
[session38] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session38] INSERT INTO wallets VALUES (1088, 0);
--> ERROR 25006
[session39] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session39] INSERT INTO wallets VALUES (1089, 0);
--> ERROR 25006
[session40] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session40] INSERT INTO wallets VALUES (1090, 0);
--> ERROR 25006
[session41] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session41] UPDATE wallets SET balance = balance - 1 WHERE id = 51;
--> ERROR 25006
[session42] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session42] UPDATE wallets SET balance = balance - 1 WHERE id = 52;
--> ERROR 25006
[session43] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session43] UPDATE wallets SET balance = balance - 1 WHERE id = 53;
--> ERROR 25006
[session44] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session44] UPDATE wallets SET balance = balance - 1 WHERE id = 54;
--> ERROR 25006
[session45] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session45] UPDATE wallets SET balance = balance - 1 WHERE id = 55;
--> ERROR 25006
[session46] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session46] UPDATE wallets SET balance = balance - 1 WHERE id = 56;
--> ERROR 25006
[session47] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session47] UPDATE wallets SET balance = balance - 1 WHERE id = 57;
--> ERROR 25006
[session48] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session48] UPDATE wallets SET balance = balance - 1 WHERE id = 58;
--> ERROR 25006
[session49] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session49] UPDATE wallets SET balance = balance - 1 WHERE id = 59;
--> ERROR 25006
[session50] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session50] UPDATE wallets SET balance = balance - 1 WHERE id = 60;
--> ERROR 25006
[session51] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session51] UPDATE wallets SET balance = balance - 1 WHERE id = 61;
--> ERROR 25006
[session52] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session52] UPDATE wallets SET balance = balance - 1 WHERE id = 62;
--> ERROR 25006
[session53] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session53] UPDATE wallets SET balance = balance - 1 WHERE id = 63;
--> ERROR 25006
[session54] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session54] UPDATE wallets SET balance = balance - 1 WHERE id = 64;
--> ERROR 25006
[session55] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session55] UPDATE wallets SET balance = balance - 1 WHERE id = 65;
--> ERROR 25006
[session56] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session56] UPDATE wallets SET balance = balance - 1 WHERE id = 66;
--> ERROR 25006
[session57] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session57] UPDATE wallets SET balance = balance - 1 WHERE id = 67;
--> ERROR 25006
[session58] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session58] UPDATE wallets SET balance = balance - 1 WHERE id = 68;
--> ERROR 25006
[session59] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session59] UPDATE wallets SET balance = balance - 1 WHERE id = 69;
--> ERROR 25006
[session60] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session60] UPDATE wallets SET balance = balance - 1 WHERE id = 70;
--> ERROR 25006
[session61] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session61] UPDATE wallets SET balance = balance - 1 WHERE id = 71;
--> ERROR 25006
[session62] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session62] UPDATE wallets SET balance = balance - 1 WHERE id = 72;
--> ERROR 25006
[session63] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session63] UPDATE wallets SET balance = balance - 1 WHERE id = 73;
--> ERROR 25006
[session64] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session64] UPDATE wallets SET balance = balance - 1 WHERE id = 74;
--> ERROR 25006
[session65] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session65] UPDATE wallets SET balance = balance - 1 WHERE id = 75;
--> ERROR 25006
[session66] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session66] UPDATE wallets SET balance = balance - 1 WHERE id = 76;
--> ERROR 25006
[session67] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session67] UPDATE wallets SET balance = balance - 1 WHERE id = 77;
--> ERROR 25006
[session68] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session68] UPDATE wallets SET balance = balance - 1 WHERE id = 78;
--> ERROR 25006
[session69] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session69] UPDATE wallets SET balance = balance - 1 WHERE id = 79;
--> ERROR 25006
[session70] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session70] UPDATE wallets SET balance = balance - 1 WHERE id = 80;
--> ERROR 25006
[session71] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session71] UPDATE wallets SET balance = balance - 1 WHERE id = 81;
--> ERROR 25006
[session72] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session72] UPDATE wallets SET balance = balance - 1 WHERE id = 82;
--> ERROR 25006
[session73] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session73] UPDATE wallets SET balance = balance - 1 WHERE id = 83;
--> ERROR 25006
[session74] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session74] UPDATE wallets SET balance = balance - 1 WHERE id = 84;
--> ERROR 25006
[session75] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session75] UPDATE wallets SET balance = balance - 1 WHERE id = 85;
--> ERROR 25006
[session76] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session76] UPDATE wallets SET balance = balance - 1 WHERE id = 86;
--> ERROR 25006
[session77] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session77] UPDATE wallets SET balance = balance - 1 WHERE id = 87;
--> ERROR 25006
[session78] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session78] UPDATE wallets SET balance = balance - 1 WHERE id = 88;
--> ERROR 25006
[session79] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session79] UPDATE wallets SET balance = balance - 1 WHERE id = 89;
--> ERROR 25006
[session80] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session80] UPDATE wallets SET balance = balance - 1 WHERE id = 90;
--> ERROR 25006
[session81] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session81] DELETE FROM wallets WHERE id = 51;
--> ERROR 25006
[session82] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session82] DELETE FROM wallets WHERE id = 52;
--> ERROR 25006
[session83] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session83] DELETE FROM wallets WHERE id = 53;
--> ERROR 25006
[session84] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session84] DELETE FROM wallets WHERE id = 54;
--> ERROR 25006
[session85] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session85] DELETE FROM wallets WHERE id = 55;
--> ERROR 25006
[session86] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session86] DELETE FROM wallets WHERE id = 56;
--> ERROR 25006
[session87] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session87] DELETE FROM wallets WHERE id = 57;
--> ERROR 25006
[session88] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session88] DELETE FROM wallets WHERE id = 58;
--> ERROR 25006
[session89] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session89] DELETE FROM wallets WHERE id = 59;
--> ERROR 25006
[session90] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session90] DELETE FROM wallets WHERE id = 60;
--> ERROR 25006
[session91] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session91] DELETE FROM wallets WHERE id = 61;
--> ERROR 25006
[session92] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session92] DELETE FROM wallets WHERE id = 62;
--> ERROR 25006
[session93] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session93] DELETE FROM wallets WHERE id = 63;
--> ERROR 25006
[session94] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session94] DELETE FROM wallets WHERE id = 64;
--> ERROR 25006
[session95] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session95] DELETE FROM wallets WHERE id = 65;
--> ERROR 25006
[session96] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session96] DELETE FROM wallets WHERE id = 66;
--> ERROR 25006
[session97] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session97] DELETE FROM wallets WHERE id = 67;
--> ERROR 25006
[session98] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session98] DELETE FROM wallets WHERE id = 68;
--> ERROR 25006
[session99] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session99] DELETE FROM wallets WHERE id = 69;
--> ERROR 25006
[session100] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session100] DELETE FROM wallets WHERE id = 70;
--> ERROR 25006
[session101] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session101] DELETE FROM wallets WHERE id = 71;
--> ERROR 25006
[session102] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session102] DELETE FROM wallets WHERE id = 72;
--> ERROR 25006
[session103] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session103] DELETE FROM wallets WHERE id = 73;
--> ERROR 25006
[session104] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session104] DELETE FROM wallets WHERE id = 74;
--> ERROR 25006
[session105] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session105] DELETE FROM wallets WHERE id = 75;
--> ERROR 25006
[session106] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session106] DELETE FROM wallets WHERE id = 76;
--> ERROR 25006
[session107] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session107] DELETE FROM wallets WHERE id = 77;
--> ERROR 25006
[session108] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session108] DELETE FROM wallets WHERE id = 78;
--> ERROR 25006
[session109] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session109] DELETE FROM wallets WHERE id = 79;
--> ERROR 25006
[session110] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session110] DELETE FROM wallets WHERE id = 80;
--> ERROR 25006
[session111] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session111] DELETE FROM wallets WHERE id = 81;
--> ERROR 25006
[session112] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session112] DELETE FROM wallets WHERE id = 82;
--> ERROR 25006
[session113] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session113] DELETE FROM wallets WHERE id = 83;
--> ERROR 25006
[session114] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session114] DELETE FROM wallets WHERE id = 84;
--> ERROR 25006
[session115] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session115] DELETE FROM wallets WHERE id = 85;
--> ERROR 25006
[session116] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session116] DELETE FROM wallets WHERE id = 86;
--> ERROR 25006
[session117] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session117] DELETE FROM wallets WHERE id = 87;
--> ERROR 25006
[session118] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session118] DELETE FROM wallets WHERE id = 88;
--> ERROR 25006
[session119] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session119] DELETE FROM wallets WHERE id = 89;
--> ERROR 25006
[session120] SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY;
--> SET
[session120] DELETE FROM wallets WHERE id = 90;
--> ERROR 25006
[admin] SELECT count(*), sum(balance) FROM wallets;
--> count:int8 | sum:int8
--> 99 | 9900

=== a_read_only_transaction_may_write_its_temporary_tables
-- Fixed (S5): a READ ONLY transaction gets 25006 for a write to its session's temporary table, which PostgreSQL allows.
CREATE TEMP TABLE wanted (id serial, note text);
--> CREATE TABLE
INSERT INTO wanted DEFAULT VALUES;
--> INSERT 0 1
SET default_transaction_read_only = on;
--> SET
UPDATE wanted SET note = 'x';
--> UPDATE 1
DELETE FROM wanted;
--> DELETE 1
INSERT INTO wanted DEFAULT VALUES;
--> INSERT 0 1

=== a_temporary_table_hides_its_namesake_after_a_discard_is_rolled_back
-- Fixed (S1): After `DISCARD TEMP` is rolled back to a savepoint, a DELETE or TRUNCATE of a temporary table empties the permanent table of that name.
[a] DROP TABLE IF EXISTS orders;
--> DROP TABLE
[a] CREATE TABLE orders AS SELECT generate_series(1, 3) AS id;
--> SELECT 3
[a] CREATE TEMP TABLE orders AS SELECT 9 AS id;
--> SELECT 1
[a] BEGIN;
--> BEGIN
[a] SELECT 1;
--> ?column?:int4
--> 1
[a] SAVEPOINT s;
--> SAVEPOINT
[a] DISCARD TEMP;
--> DISCARD TEMP
[a] SELECT 1;
--> ?column?:int4
--> 1
[a] ROLLBACK TO s;
--> ROLLBACK
[a] DELETE FROM orders;
--> DELETE 1
[a] COMMIT;
--> COMMIT
[a] SELECT count(*) FROM public.orders;
--> count:int8
--> 3
[a] SELECT count(*) FROM pg_temp.orders;
--> count:int8
--> 0
[a] \disconnect
[a2] DROP TABLE IF EXISTS orders;
--> DROP TABLE
[a2] CREATE TABLE orders AS SELECT generate_series(1, 3) AS id;
--> SELECT 3
[a2] CREATE TEMP TABLE orders AS SELECT 9 AS id;
--> SELECT 1
[a2] BEGIN;
--> BEGIN
[a2] SAVEPOINT s;
--> SAVEPOINT
[a2] DISCARD TEMP;
--> DISCARD TEMP
[a2] SELECT 1;
--> ?column?:int4
--> 1
[a2] ROLLBACK TO s;
--> ROLLBACK
[a2] DELETE FROM orders;
--> DELETE 1
[a2] COMMIT;
--> COMMIT
[a2] SELECT count(*) FROM public.orders;
--> count:int8
--> 3
[a2] SELECT count(*) FROM pg_temp.orders;
--> count:int8
--> 0
[a2] \disconnect
[a3] DROP TABLE IF EXISTS orders;
--> DROP TABLE
[a3] CREATE TABLE orders AS SELECT generate_series(1, 3) AS id;
--> SELECT 3
[a3] CREATE TEMP TABLE orders AS SELECT 9 AS id;
--> SELECT 1
[a3] BEGIN;
--> BEGIN
[a3] SAVEPOINT s;
--> SAVEPOINT
[a3] DISCARD TEMP;
--> DISCARD TEMP
[a3] SELECT 1 / 0;
--> ERROR 22012
[a3] ROLLBACK TO s;
--> ROLLBACK
[a3] TRUNCATE orders;
--> TRUNCATE TABLE
[a3] COMMIT;
--> COMMIT
[a3] SELECT count(*) FROM public.orders;
--> count:int8
--> 3
[a3] SELECT count(*) FROM pg_temp.orders;
--> count:int8
--> 0

=== set_transaction_in_a_savepoint_does_not_outlast_it
-- Fixed (S2): SET TRANSACTION ISOLATION LEVEL is accepted inside a savepoint and outlasts ROLLBACK TO, so two SERIALIZABLE transactions commit a write skew.
[doctor] \connect
[doctor2] \connect
[look] CREATE TABLE duty (id int PRIMARY KEY, on_call bool);
--> CREATE TABLE
[look] INSERT INTO duty VALUES (0, true), (1, true);
--> INSERT 0 2
[doctor] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[doctor] SAVEPOINT s;
--> SAVEPOINT
[doctor] SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
--> ERROR 25001
[doctor] ROLLBACK TO s;
--> ROLLBACK
[doctor] SELECT count(*) FROM duty WHERE on_call;
--> count:int8
--> 2
[doctor2] BEGIN ISOLATION LEVEL SERIALIZABLE;
--> BEGIN
[doctor2] SAVEPOINT s;
--> SAVEPOINT
[doctor2] SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
--> ERROR 25001
[doctor2] ROLLBACK TO s;
--> ROLLBACK
[doctor2] SELECT count(*) FROM duty WHERE on_call;
--> count:int8
--> 2
[doctor] SHOW transaction_isolation;
--> transaction_isolation:text
--> serializable
[doctor] UPDATE duty SET on_call = false WHERE id = 0;
--> UPDATE 1
[doctor] COMMIT;
--> COMMIT
[doctor2] UPDATE duty SET on_call = false WHERE id = 1;
--> UPDATE 1
--[postgres]> ERROR 40001
[doctor2] COMMIT;
--> ERROR 40001
--[postgres]> ROLLBACK
[look] BEGIN READ ONLY;
--> BEGIN
[look] SAVEPOINT s;
--> SAVEPOINT
[look] SET TRANSACTION READ WRITE;
--> ERROR 25001
[look] INSERT INTO duty VALUES (2, false);
--> ERROR 25P02
[look] COMMIT;
--> ROLLBACK
[look] SELECT count(*) FROM duty WHERE on_call;
--> count:int8
--> 1
[look] SELECT count(*) FROM duty WHERE id = 2;
--> count:int8
--> 0
