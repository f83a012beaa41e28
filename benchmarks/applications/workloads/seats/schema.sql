CREATE TABLE airport (ap_id int PRIMARY KEY, ap_code varchar(3) NOT NULL, ap_name text NOT NULL, ap_city text NOT NULL);
CREATE TABLE airport_distance (d_ap_id0 int REFERENCES airport, d_ap_id1 int REFERENCES airport, d_distance float NOT NULL,
  PRIMARY KEY (d_ap_id0, d_ap_id1));
CREATE TABLE airline (al_id int PRIMARY KEY, al_name text NOT NULL);
CREATE TABLE customer (c_id bigint PRIMARY KEY, c_id_str varchar(64) NOT NULL UNIQUE, c_base_ap_id int REFERENCES airport,
  c_balance bigint NOT NULL, c_changes int NOT NULL, c_profile text NOT NULL);
CREATE TABLE frequent_flyer (ff_c_id bigint REFERENCES customer, ff_al_id int REFERENCES airline, ff_flights int NOT NULL,
  ff_changes int NOT NULL, PRIMARY KEY (ff_c_id, ff_al_id));
CREATE TABLE flight (f_id bigint PRIMARY KEY, f_al_id int NOT NULL REFERENCES airline,
  f_depart_ap_id int NOT NULL REFERENCES airport, f_depart_time timestamp NOT NULL,
  f_arrive_ap_id int NOT NULL REFERENCES airport, f_base_price int NOT NULL, f_seats_left int NOT NULL);
CREATE INDEX ON flight (f_depart_ap_id, f_depart_time);
CREATE TABLE reservation (r_id bigint PRIMARY KEY, r_c_id bigint NOT NULL REFERENCES customer,
  r_f_id bigint NOT NULL REFERENCES flight, r_seat int NOT NULL, r_price int NOT NULL);
-- Not unique: only serializability keeps a seat from being sold twice.
CREATE INDEX ON reservation (r_f_id, r_seat);
CREATE INDEX ON reservation (r_c_id, r_f_id);

INSERT INTO airport SELECT n, n::text, 'Airport ' || n, 'City ' || n FROM generate_series(1, 50) n;
INSERT INTO airport_distance SELECT a, b, abs(a - b) * 40 FROM generate_series(1, 50) a, generate_series(1, 50) b WHERE a <> b;
INSERT INTO airline SELECT n, 'Airline ' || n FROM generate_series(1, 20) n;
INSERT INTO customer SELECT n, n::text, 1 + n % 50, -500, 0, repeat(md5(n::text), 8) FROM generate_series(1, 20000) n;
INSERT INTO frequent_flyer SELECT c, 1 + (c + 7 * k) % 20, 0, 0 FROM generate_series(1, 20000) c, generate_series(1, 2) k;
INSERT INTO flight SELECT n, 1 + n % 20, 1 + n % 50, timestamp '2030-01-01' + n * interval '10 minutes', 1 + (n + 1 + n / 50) % 50, 100, 100
  FROM generate_series(1, 2000) n;
INSERT INTO reservation SELECT n, 1 + n % 20000, 1 + n / 50, 1 + n % 50 * 3, 100 FROM generate_series(0, 99999) n;
