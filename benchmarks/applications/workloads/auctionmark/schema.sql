CREATE TABLE region (r_id int PRIMARY KEY, r_name text NOT NULL);
CREATE TABLE category (c_id int PRIMARY KEY, c_name text NOT NULL, c_parent_id int);
CREATE TABLE useracct (u_id bigint PRIMARY KEY, u_r_id int NOT NULL REFERENCES region, u_rating int NOT NULL DEFAULT 0,
  u_balance bigint NOT NULL DEFAULT 0, u_comments int NOT NULL DEFAULT 0, u_profile text NOT NULL);
CREATE TABLE item (i_id bigint PRIMARY KEY, i_u_id bigint NOT NULL REFERENCES useracct, i_c_id int NOT NULL REFERENCES category,
  i_name text NOT NULL, i_description text NOT NULL, i_current_price int NOT NULL DEFAULT 100, i_num_bids int NOT NULL DEFAULT 0,
  i_num_comments int NOT NULL DEFAULT 0, i_end_date timestamptz NOT NULL, i_status text NOT NULL DEFAULT 'open');
CREATE INDEX ON item (i_u_id);
CREATE INDEX ON item (i_status, i_end_date);
CREATE TABLE item_image (ii_i_id bigint REFERENCES item, ii_id int, ii_path text NOT NULL, PRIMARY KEY (ii_i_id, ii_id));
CREATE TABLE item_comment (ic_i_id bigint REFERENCES item, ic_id int, ic_buyer_id bigint NOT NULL REFERENCES useracct,
  ic_question text NOT NULL, PRIMARY KEY (ic_i_id, ic_id));
CREATE TABLE item_bid (ib_i_id bigint REFERENCES item, ib_id int, ib_buyer_id bigint NOT NULL REFERENCES useracct,
  ib_bid int NOT NULL, ib_created timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (ib_i_id, ib_id));
CREATE TABLE item_max_bid (imb_i_id bigint PRIMARY KEY, imb_ib_id int NOT NULL, FOREIGN KEY (imb_i_id, imb_ib_id) REFERENCES item_bid);
CREATE TABLE item_purchase (ip_i_id bigint PRIMARY KEY REFERENCES item, ip_buyer_id bigint NOT NULL REFERENCES useracct, ip_price int NOT NULL);
CREATE INDEX ON item_purchase (ip_buyer_id);
CREATE TABLE useracct_feedback (uf_u_id bigint REFERENCES useracct, uf_i_id bigint REFERENCES item,
  uf_from_id bigint NOT NULL REFERENCES useracct, uf_rating int NOT NULL, uf_date timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (uf_u_id, uf_i_id));

INSERT INTO region SELECT n, 'Region ' || n FROM generate_series(1, 75) n;
INSERT INTO category SELECT n, 'Category ' || n, 1 + n / 20 FROM generate_series(1, 500) n;
INSERT INTO useracct (u_id, u_r_id, u_profile) SELECT n, 1 + n % 75, repeat(md5(n::text), 4) FROM generate_series(1, 20000) n;
-- Items above 20,000 have been won, and wait for their buyers.
INSERT INTO item (i_id, i_u_id, i_c_id, i_name, i_description, i_num_bids, i_end_date, i_status)
  SELECT n, 1 + n % 2000, 1 + n % 500, 'Item ' || n, repeat(md5(n::text), 8), 1, now() + interval '7 days',
         CASE WHEN n <= 20000 THEN 'open' ELSE 'won' END FROM generate_series(1, 40000) n;
INSERT INTO item_bid SELECT n, 1, 2001 + n % 18000, 100 FROM generate_series(1, 40000) n;
INSERT INTO item_max_bid SELECT n, 1 FROM generate_series(1, 40000) n;
