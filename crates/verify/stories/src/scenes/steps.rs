//! Puts steps together, by setting statements in a frame: `WITH`, a routine, a loop, a savepoint, a cursor.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::scene::{COUNTERS, ENTRIES, EXTRA, ITEMS, JOBS, Line, Step, Table, Traits, either};
use super::statements::{Author, Piece, Verb};

#[derive(Clone, Copy, PartialEq)]
pub enum Frame {
    Bare,
    With,
    Routine,
    Loop,
    Savepoint,
    Cursor,
    SkipLocked,
    Copy,
    Function,
    Aside,
    Unchecked,
}

pub const FRAMES: [Frame; 14] = {
    use Frame::*;
    [
        With, With, Routine, Routine, Loop, Loop, Savepoint, Savepoint, Cursor, SkipLocked, SkipLocked, Copy,
        Function, Aside,
    ]
};

/// The reference cannot know which rows were locked. These settings tell it the ids that a search got, and those that it may have skipped.
pub const CHOSEN: &str = "scene.chosen";
pub const BUSY: &str = "scene.busy";

/// It is named by its text, so that steps of one form share it.
fn name_for(kind: &str, text: &str) -> String {
    let mut hasher = DefaultHasher::new();
    text.hash(&mut hasher);
    format!("{kind}_{:05x}", hasher.finish() % (1 << 20))
}

/// Asks who may still fill a gap in the entries' ids, as a reader that follows them does.
pub fn look_at_locks(mark: i32) -> Step {
    let query =
        format!("SELECT count(DISTINCT pid) FROM pg_locks WHERE relation = '{ENTRIES}_id_seq'::regclass");
    let traits = Traits { parts: vec!["pg_locks"], counts_drawers: true, ..Traits::default() };
    Step {
        mark,
        lines: vec![Line { text: either(&query, ""), ..Line::default() }],
        traits,
        ..Step::default()
    }
}

impl Author<'_> {
    pub fn lines(&mut self, frame: Frame) -> Vec<Line> {
        let texts = match frame {
            Frame::Bare => vec![self.statement().text],
            Frame::With => vec![self.with()],
            Frame::Routine => vec![self.routine()],
            Frame::Loop => vec![self.routine_with_loop()],
            Frame::Savepoint => self.savepoint(),
            Frame::Cursor => self.cursor(),
            Frame::SkipLocked => vec![self.skip_locked()],
            Frame::Copy => return vec![self.copy()],
            Frame::Function => vec![self.function()],
            Frame::Aside => self.aside(),
            Frame::Unchecked => self.unchecked(),
        };
        texts.into_iter().map(|text| Line { text, ..Line::default() }).collect()
    }

    fn with(&mut self) -> String {
        self.note("with");
        let (table, mark) = (self.table(), self.mark.clone());
        let verb =
            self.form.pick(&[Verb::Delta, Verb::Delta, Verb::Update, Verb::Delete, Verb::Lock, Verb::Upsert]);
        if self.form.percent(40) {
            return self.after_a_draw(verb, table);
        }
        let Piece { text, returns_rows } = self.statement_of(verb, table);
        let first = format!("WITH w AS ({text}{})", if returns_rows { "" } else { " RETURNING t.id" });
        let locks = std::mem::take(&mut self.traits.locks);
        let written = self.traits.reach.first().map_or(table, |it| it.0);
        match self.form.between(0..=3) {
            0 => format!("{first} SELECT count(*) FROM w"),
            1 => {
                let (other, amount) = (self.table_but(written), self.small());
                self.traits.reach.push((other, None));
                self.traits.looks.push(other);
                format!(
                    "{first} UPDATE {other} SET amount = amount + {amount} WHERE id IN (SELECT id FROM w)"
                )
            }
            _ => {
                self.note("draw");
                self.traits.draws_last = true;
                self.traits.locks = locks;
                self.traits.locks.iter_mut().for_each(|it| it.proof = "INSERT 0 1".into());
                format!("{first} INSERT INTO {ENTRIES} (mark) SELECT {mark} FROM w")
            }
        }
    }

    /// The draw may come between the statement's reading a row and its writing it.
    fn after_a_draw(&mut self, verb: Verb, table: Table) -> String {
        self.note("draw");
        let first = format!("WITH w AS (INSERT INTO {ENTRIES} (mark) VALUES ({}) RETURNING mark)", self.mark);
        let text = self.statement_of(if verb == Verb::Upsert { Verb::Update } else { verb }, table).text;
        let (head, test) = text.split_once(" WHERE ").expect("these verbs have a condition");
        let is_plain = !head.contains('(') && !head.contains(" j ") && !head.ends_with(" j");
        match head.split(' ').next() {
            Some("UPDATE") if is_plain => format!("{first} {head} FROM w WHERE {test}"),
            Some("DELETE") if is_plain => format!("{first} {head} USING w WHERE {test}"),
            _ if is_plain => format!("{first} {head} WHERE EXISTS (SELECT FROM w) AND {test}"),
            _ => format!("{first} {text}"),
        }
    }

    /// As a routine's statements, which return its rows and their count.
    fn told(&mut self, place: usize, write: impl FnOnce(&mut Self) -> Piece) -> String {
        let earlier_locks = self.traits.locks.len();
        let Piece { text, returns_rows } = write(self);
        for lock in &mut self.traits.locks[earlier_locks..] {
            lock.proof = format!("#{place} {}", lock.proof.rsplit(' ').next().unwrap_or_default());
        }
        let count = match returns_rows {
            true => format!("n = 0; FOR r IN {text} LOOP n = n + 1; RETURN NEXT '#' || r::text; END LOOP;"),
            false => format!("{text}; GET DIAGNOSTICS n = ROW_COUNT;"),
        };
        format!("\n    {count} RETURN NEXT '#{place} ' || n;")
    }

    fn call(&mut self, write_body: impl FnOnce(&mut Self) -> String) -> String {
        self.note("routine");
        self.traits.outruns_snapshot = true;
        let mark = std::mem::replace(&mut self.mark, "step".into());
        // A routine that is always the same can be learned.
        let values = self.form.percent(50).then(|| std::mem::replace(&mut self.values, self.form.fork()));
        let body = write_body(self);
        values.into_iter().for_each(|it| self.values = it);
        self.traits.proof_of_draw = None;
        let name = name_for("routine", &body);
        self.definitions.push(format!(
            "CREATE FUNCTION {name}(step int) RETURNS SETOF text LANGUAGE plpgsql AS $$ \
             DECLARE r record; job record; n int; done int = 0; BEGIN{body}\nEND $$"
        ));
        if self.traits.parts.contains(&"branch") && mark.ends_with(['0', '5']) {
            self.traits.reach.clear();
            self.traits.new_keys.clear();
        }
        self.mark = mark;
        format!("SELECT * FROM {name}({})", self.mark)
    }

    fn routine(&mut self) -> String {
        self.call(|author| {
            let mut body = String::new();
            for place in 0..author.form.between(1..=3) {
                let earlier_locks = author.traits.locks.len();
                let mut statement = author.told(place, Author::statement);
                if author.form.percent(25) {
                    author.note("caught error");
                    author.traits.locks.truncate(earlier_locks);
                    let raise = author.form.pick(&["", " RAISE check_violation;"]);
                    // Its output is kept even if it fails, and would depend on the order of its rows.
                    statement = statement.replace(" RETURN NEXT '#' || r::text;", "");
                    statement = format!(
                        "\n    BEGIN{statement}{raise}\n    EXCEPTION WHEN check_violation OR unique_violation OR exclusion_violation OR foreign_key_violation THEN \
                         IF SQLERRM LIKE '%{EXTRA}%' THEN RAISE; END IF; RETURN NEXT '#caught'; END;"
                    );
                }
                body += &statement;
            }
            if author.form.percent(25) {
                author.note("branch");
                body = format!("\n    IF step % 5 = 0 THEN PERFORM pg_sleep({}); RETURN; END IF;{body}", either("0.05", "0"));
            }
            let parts = &author.traits.parts;
            author.traits.draws_last = parts.iter().position(|it| *it == "draw") == Some(parts.len() - 1);
            body
        })
    }

    /// A query of `id` and `amount`, which may lock its rows or skip the locked ones.
    fn source(&mut self, table: Table, must_skip: bool, limit: &str) -> String {
        let test = self.search(table);
        let limit = format!("{}{limit}", self.values.pick(&["", "", " DESC"]));
        let select = format!("SELECT t.id, t.amount FROM {table} t WHERE {test}");
        if !must_skip && self.form.percent(20) {
            return format!("{select} ORDER BY t.id{limit}");
        }
        let (clause, _) = self.locking_clause();
        self.traits.reach.push((table, None));
        self.traits.outruns_snapshot = true;
        if !must_skip && self.form.percent(40) {
            self.note("exclusive lock");
            return format!("{select} ORDER BY t.id{limit} {clause}");
        }
        self.note("skip locked");
        self.traits.skips = Some(table);
        let among = |setting| format!("t.id = ANY (current_setting('{setting}')::int[])");
        let (chosen, busy) = (among(CHOSEN), among(BUSY));
        let rest = either(
            &format!("ORDER BY t.id{limit} {clause} SKIP LOCKED"),
            &format!("AND ({chosen} OR NOT {busy}) ORDER BY {chosen} DESC, t.id{limit}"),
        );
        format!("{select} {rest}")
    }

    /// A statement that returns no rows, and writes none that a [source](Self::source) could read.
    fn bystander(&mut self) -> Piece {
        let text = match self.form.percent(50) {
            true => {
                self.note("draw");
                format!("INSERT INTO {ENTRIES} (mark) VALUES ({})", self.mark)
            }
            false => {
                self.note("delta");
                let key = self.key(COUNTERS);
                self.traits.reach.push((COUNTERS, Some(key)));
                self.traits.looks.push(COUNTERS);
                format!("UPDATE {COUNTERS} SET amount = amount + {} WHERE id = {key}", self.small())
            }
        };
        self.traits.outruns_snapshot = true;
        Piece { text, returns_rows: false }
    }

    fn routine_with_loop(&mut self) -> String {
        self.note("loop");
        self.call(|author| {
            let table = author.table_but(COUNTERS);
            let source = author.source(table, false, "");
            let mut body = String::from_iter(
                (0..author.form.between(0..=4)).map(|_| format!("\n    {};", author.bystander().text)),
            );
            if author.form.percent(75) {
                author.traits.reach.push((table, None));
                author.traits.looks.push(table);
                author.involves_relatives(table);
                let assignment = author.form.pick(&[
                    "kind = 3 - kind % 2",
                    "amount = amount + 1",
                    "amount = job.amount + 1",
                ]);
                body += &format!("\n    UPDATE {table} SET {assignment} WHERE id = job.id;");
            }
            let most = author.values.pick(&[1, 2, 100, 100]);
            format!(
                "\n  FOR job IN {source} LOOP{body}\n    RETURN NEXT concat(job.id, ' | ', job.amount); \
                 done = done + 1; EXIT WHEN done = {most};\n  END LOOP;"
            )
        })
    }

    fn savepoint(&mut self) -> Vec<String> {
        self.note("savepoint");
        let frame =
            self.form.pick(&[Frame::Bare, Frame::Bare, Frame::Bare, Frame::Routine, Frame::SkipLocked]);
        let mut texts = vec!["SAVEPOINT s".into(), self.lines(frame).remove(0).text];
        if self.form.percent(70) {
            if frame == Frame::Bare && self.form.percent(30) {
                let proof = self.traits.proof_of_draw.take();
                texts.push(self.statement().text);
                self.traits.outruns_snapshot = true;
                self.traits.proof_of_draw = proof.filter(|_| !texts[2].starts_with("INSERT"));
            }
            self.note("rollback to");
            self.traits.locks.clear();
            texts.push("ROLLBACK TO s".into());
        } else {
            texts.push("RELEASE s".into());
        }
        self.traits.needs_block = true;
        texts
    }

    fn cursor(&mut self) -> Vec<String> {
        self.note("cursor");
        self.traits.needs_block = true;
        let table = self.table_but(COUNTERS);
        let mut texts = vec![format!("DECLARE c CURSOR FOR {}", self.source(table, false, ""))];
        texts.push(format!("FETCH {} FROM c", self.form.between(1..=2)));
        texts.extend((0..self.form.between(0..=2)).map(|_| self.bystander().text));
        texts.extend([format!("FETCH {} FROM c", self.form.pick(&["1", "ALL"])), "CLOSE c".into()]);
        texts
    }

    fn skip_locked(&mut self) -> String {
        let (table, limit) =
            (self.table_but(COUNTERS), self.form.pick(&[" LIMIT 1", " LIMIT 1", " LIMIT 2", ""]));
        let source = self.source(table, true, limit);
        let way = self.form.between(0..=4);
        if way >= 2 {
            self.traits.looks.push(table);
            self.involves_relatives(table);
        }
        match way {
            0 | 1 => source,
            2 => {
                format!("DELETE FROM {table} WHERE id IN (SELECT id FROM ({source}) s) RETURNING id, amount")
            }
            _ => format!(
                "WITH s AS ({source}) UPDATE {table} u SET kind = 3 - kind % 2 FROM s WHERE u.id = s.id RETURNING u.id, u.amount"
            ),
        }
    }

    fn copy(&mut self) -> Line {
        self.note("copy");
        let table = self.table_but(COUNTERS);
        self.traits.outruns_snapshot = true;
        self.traits.looks.push(table);
        self.traits.reach.push((table, None));
        if table == ITEMS {
            self.involves_relatives(table);
        }
        let (first, count) =
            (self.new_key(table) + self.values.pick(&[0, 100, 200]), self.form.pick(&[1, 2, 12]));
        let rows = (first..first + count).map(|id| format!("{id}\t{}\t1\t{}\n", self.key(table), self.mark));
        let copy_data = Some(rows.collect());
        Line {
            text: format!("COPY {table} (id, kind, amount, mark) FROM STDIN"),
            copy_data,
            ..Line::default()
        }
    }

    /// A call of an immutable function, which in the plain reading is volatile and so is really called.
    fn function(&mut self) -> String {
        const TEXTS: [&str; 6] =
            ["word", "upper(word)", "'none'", "current_schema()::text", "to_regclass(word)::text", "NULL"];
        const NUMBERS: [&str; 6] =
            ["length(word)", "word::int", "10 / (length(word) - 3)", "99999", "1.5", "0"];
        self.note("immutable function");
        let result = self.form.pick(&["text", "text", "smallint", "smallint", "int", "numeric"]);
        let [first, second, third] = [(); 3].map(|()| match (result == "text") == self.form.percent(85) {
            true => self.form.pick(&TEXTS).to_owned(),
            false => format!("({})::{result}", self.form.pick(&NUMBERS)),
        });
        let first = if self.form.percent(40) { self.form.pick(&NUMBERS).to_owned() } else { first };
        let options = self.form.pick(&["", "", " STRICT", " SET search_path = pg_catalog"]);
        let handler = match self.form.pick(&["", "others", "data_exception", "division_by_zero"]) {
            "" => String::new(),
            errors => format!(" EXCEPTION WHEN {errors} THEN RETURN {third};"),
        };
        let rest = format!(
            "(word text) RETURNS {result} LANGUAGE plpgsql {}{options} AS $$ \
             BEGIN IF length(word) = 3 THEN RETURN {first}; END IF; RETURN {second};{handler} END $$",
            either("IMMUTABLE", "VOLATILE")
        );
        let (name, table) = (name_for("function", &rest), self.table());
        self.definitions.push(format!("CREATE FUNCTION {name}{rest}"));
        self.traits.looks.push(table);
        match self.form.percent(30) {
            true => format!("SELECT {name}('{}')", self.label()),
            false => {
                format!("SELECT {name}(label::text) FROM {table} WHERE id = {}", self.values.between(1..=4))
            }
        }
    }

    /// Adds a job of an account that does not exist, with foreign keys turned off.
    fn unchecked(&mut self) -> Vec<String> {
        self.note("unchecked");
        let key = self.new_key(JOBS);
        self.traits.new_keys.push((JOBS, key));
        (self.traits.needs_block, self.traits.outruns_snapshot) = (true, true);
        let role = |name| format!("SET LOCAL session_replication_role = {name}");
        let insert =
            format!("INSERT INTO {JOBS} (id, kind, amount, mark) VALUES ({key}, 77, 1, {})", self.mark);
        vec![role("replica"), insert, role("origin")]
    }

    /// What an application sends between its queries and writes.
    fn aside(&mut self) -> Vec<String> {
        let (part, text) = match self.form.between(0..=6) {
            0 => ("setting", "SET LOCAL application_name = 'scene'".into()),
            1 => ("notify", "NOTIFY news".into()),
            2 => ("transaction id", "SELECT pg_current_xact_id() IS NULL".into()),
            3 => ("sleep", format!("SELECT pg_sleep({})", either("0.004", "0"))),
            4 => {
                let table = self.table();
                self.traits.reach.push((table, None));
                self.traits.needs_block = true;
                let mode = self.form.pick(&["ACCESS SHARE", "ROW EXCLUSIVE", "SHARE", "EXCLUSIVE"]);
                ("table lock", either(&format!("LOCK TABLE {table} IN {mode} MODE"), ""))
            }
            5 => {
                self.note("prepare");
                let name = format!("prepared_{}", self.mark);
                return [format!("PREPARE {name} AS SELECT 1"), format!("DEALLOCATE {name}")]
                    .map(|it| either(&it, ""))
                    .into();
            }
            _ => ("constraints", either("SET CONSTRAINTS ALL IMMEDIATE", "")),
        };
        self.note(part);
        vec![text]
    }
}
