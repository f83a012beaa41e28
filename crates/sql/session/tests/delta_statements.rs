//! Deltas in statements of several parts, and refusals that take no lock.

use crate::support::story::tell;

const SHOP: &str = "
    CREATE TABLE tiers (id int PRIMARY KEY, price int, unsold int CHECK (unsold >= 0));
    CREATE TABLE wallets (id int PRIMARY KEY, funds int CHECK (funds >= 0));
    CREATE TABLE sales (tier int REFERENCES tiers, amount int);
    CREATE TABLE entries (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, who text);
    CREATE TABLE lines (tier int);
    CREATE TABLE watched (id int PRIMARY KEY, n int);
    CREATE SEQUENCE numbers; CREATE SEQUENCE cached CACHE 10;
    INSERT INTO tiers VALUES (0, 5, 0), (1, 5, 10); INSERT INTO wallets VALUES (1, 100), (2, 100);
    CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN UPDATE tiers SET unsold = unsold - 1 WHERE id = NEW.tier; RETURN NEW; END $$;
    CREATE TRIGGER take AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION take();
    CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
    CREATE TRIGGER nothing AFTER UPDATE ON watched FOR EACH ROW EXECUTE FUNCTION nothing();
    CREATE FUNCTION number() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('numbers'); END $$;
    CREATE FUNCTION sell(tier int) RETURNS text LANGUAGE plpgsql AS $$
      BEGIN UPDATE tiers SET unsold = unsold - 1 WHERE id = tier; RETURN 'sold';
      EXCEPTION WHEN check_violation THEN RETURN 'sold out'; END $$";

const TAKE: &str = "UPDATE tiers SET unsold = unsold - 1 WHERE id = 1";
const TAKE_NONE: &str = "UPDATE tiers SET unsold = unsold - 1 WHERE id = 0";
const RESTOCK: &str = "UPDATE tiers SET unsold = 3 WHERE id = 0";

#[test]
fn buyers_pass_each_other_however_their_checkout_is_spelled() {
    let whole = format!(
        "WITH taken AS ({TAKE} AND unsold >= 1 RETURNING *),
         sold AS (INSERT INTO sales SELECT id, price FROM taken RETURNING amount)
         UPDATE wallets SET funds = funds - amount FROM sold WHERE id = 1"
    )
    .replace('\n', " ");
    for checkout in [
        format!("DO $$ begin {whole}; end $$"),
        whole,
        format!("WITH taken AS ({TAKE} RETURNING price) SELECT price FROM taken"),
        format!("WITH taken AS ({TAKE}) INSERT INTO entries (who) VALUES ('first')"),
        format!("WITH e AS (INSERT INTO entries DEFAULT VALUES RETURNING id) {TAKE} AND EXISTS (TABLE e)"),
        format!("WITH taken AS ({TAKE} RETURNING id) SELECT nextval('cached') FROM taken"),
        format!("WITH back AS (UPDATE tiers SET unsold = unsold + 1 WHERE id = 0) {TAKE}"),
        format!("WITH w AS (UPDATE watched SET n = n + 1) {TAKE}"),
        "UPDATE tiers SET unsold = unsold - n FROM (VALUES (1, 1)) v (tier, n) WHERE id = tier".into(),
        "INSERT INTO lines VALUES (1)".into(),
    ] {
        tell(
            SHOP,
            &format!(
                "
                a BEGIN; {checkout}
                b BEGIN; {checkout}
                b COMMIT                                    => COMMIT
                a COMMIT                                    => COMMIT
                a SELECT unsold FROM tiers WHERE id = 1     => 8"
            ),
        );
    }
}

#[test]
fn buyers_take_turns_if_their_statement_could_tell() {
    for checkout in [
        format!("WITH taken AS ({TAKE} RETURNING *) SELECT unsold FROM taken"),
        format!("WITH taken AS ({TAKE} RETURNING *) SELECT to_json(taken) FROM taken"),
        format!("WITH taken AS ({TAKE} RETURNING id, 100 / unsold) SELECT id FROM taken"),
        format!("WITH taken AS ({TAKE}) SELECT unsold FROM tiers WHERE id = 1"),
        format!("WITH taken AS ({TAKE} RETURNING id) INSERT INTO entries (who) SELECT id FROM taken"),
        format!("WITH e AS (INSERT INTO entries DEFAULT VALUES) {TAKE}"),
        format!("WITH taken AS ({TAKE} RETURNING id) SELECT number() FROM taken"),
        // The update reads this query, but only once it has changed its row.
        format!("WITH n AS (SELECT nextval('numbers')) {TAKE} RETURNING (TABLE n)"),
        format!(
            "WITH taken AS ({TAKE} RETURNING id) SELECT (SELECT last_value + id FROM numbers) FROM taken"
        ),
    ] {
        tell(
            SHOP,
            &format!(
                "
                a BEGIN; {checkout}
                b BEGIN; {checkout}                         => …
                a COMMIT                                    => COMMIT
                b …
                b COMMIT                                    => COMMIT
                a SELECT unsold FROM tiers WHERE id = 1     => 8"
            ),
        );
    }
}

#[test]
fn the_last_place_is_sold_once_by_whole_statements() {
    let checkout =
        format!("WITH taken AS ({TAKE} AND unsold >= 10 RETURNING *) INSERT INTO sales SELECT id FROM taken");
    tell(
        SHOP,
        &format!(
            "
            a BEGIN; {checkout}
            b {checkout}                    => INSERT 0 1
            a COMMIT                        => ERROR 40001
            a {checkout}                    => INSERT 0 0
            a SELECT count(*) FROM sales    => 1"
        ),
    );
}

#[test]
fn sold_out_waits_for_nobody() {
    tell(
        SHOP,
        &format!(
            "
            a BEGIN; SELECT FROM tiers WHERE id = 0 FOR UPDATE
            b {TAKE_NONE}                                               => ERROR 23514
            b WITH s AS (INSERT INTO lines VALUES (1)) {TAKE_NONE}      => ERROR 23514
            b INSERT INTO lines VALUES (0)                              => ERROR 23514
            b SELECT sell(0)                                            => sold out"
        ),
    );
}

#[test]
fn sold_out_is_never_said_while_stock_is_left() {
    for restock in [RESTOCK, "UPDATE tiers SET unsold = unsold + 3 WHERE id = 0"] {
        tell(
            SHOP,
            &format!(
                "
                a BEGIN; SELECT FROM wallets
                b {restock}
                a SELECT sell(0)                            => sold
                a COMMIT                                    => COMMIT
                b SELECT unsold FROM tiers WHERE id = 0     => 2"
            ),
        );
    }
}

#[test]
fn sold_out_is_not_said_of_a_row_that_only_looks_unchanged() {
    // The transaction's own delta and the other's add the same amount.
    tell(
        SHOP,
        "
        a BEGIN; UPDATE tiers SET unsold = unsold + 2 WHERE id = 0
        b UPDATE tiers SET unsold = unsold + 2 WHERE id = 0
        a UPDATE tiers SET unsold = unsold - 3 WHERE id = 0     => UPDATE 1",
    );
}

#[test]
fn sold_out_is_not_said_under_an_old_schema() {
    tell(
        SHOP,
        &format!(
            "
            a BEGIN; SELECT FROM wallets
            b ALTER TABLE tiers ALTER unsold TYPE bigint USING 3
            a {TAKE_NONE}       => ERROR 40001"
        ),
    );
}

#[test]
fn a_refusal_does_not_rest_on_another_writes_old_row() {
    tell(
        &format!("{SHOP}; UPDATE tiers SET price = 500"),
        &format!(
            "
            a BEGIN; SELECT FROM lines
            b UPDATE tiers SET price = 5
            a WITH taken AS ({TAKE} RETURNING price) UPDATE wallets SET funds = funds - price FROM taken WHERE id = 1 => UPDATE 1"
        ),
    );
}

#[test]
fn an_upsert_waits_for_new_stock() {
    tell(
        SHOP,
        &format!(
            "
            a BEGIN; {RESTOCK}
            b INSERT INTO tiers VALUES (0) ON CONFLICT (id) DO UPDATE SET unsold = tiers.unsold - 1     => …
            a COMMIT
            b …     => INSERT 0 1"
        ),
    );
}

#[test]
fn a_refusal_that_was_caught_counts_as_a_read() {
    tell(
        SHOP,
        "
        a BEGIN; SELECT sell(0); INSERT INTO sales VALUES (NULL)
        b BEGIN; SELECT FROM sales; UPDATE tiers SET unsold = unsold + 3 WHERE id = 0; COMMIT
        a COMMIT    => COMMIT / ERROR 40001",
    );
}

/// As in PostgreSQL, which locks no row that its own statement has changed.
#[test]
fn a_lock_beside_an_update_of_a_counter_passes_over_its_row() {
    tell(
        SHOP,
        &format!(
            "
            a WITH taken AS ({TAKE} RETURNING id), held AS (SELECT unsold FROM taken JOIN tiers USING (id) FOR UPDATE OF tiers) SELECT count(*) FROM held => 0
            a SELECT unsold FROM tiers WHERE id = 1     => 9"
        ),
    );
}
