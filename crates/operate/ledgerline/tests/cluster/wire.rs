//! PostgreSQL's protocol, spoken byte by byte. Answers are written as their messages' types, with an
//! error's SQLSTATE, a row's text and the transaction's status.

use crate::harness::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

struct Client {
    socket: TcpStream,
    cancel_key: Vec<u8>,
}

fn framed(tag: &[u8], body: &[u8]) -> Vec<u8> {
    [tag, &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn simple(sql: &str) -> Vec<u8> {
    framed(b"Q", format!("{sql}\0").as_bytes())
}

/// Parse and Bind, of the unnamed statement and portal.
fn bind(sql: &str) -> Vec<u8> {
    [framed(b"P", format!("\0{sql}\0\0\0").as_bytes()), framed(b"B", &[0; 8])].concat()
}

fn execute(max_rows: u8) -> Vec<u8> {
    framed(b"E", &[0, 0, 0, 0, max_rows])
}

fn sync() -> Vec<u8> {
    framed(b"S", b"")
}

impl Client {
    fn dial(url: &str) -> Client {
        let address = url.split(['@', '/']).nth(3).unwrap();
        Client { socket: TcpStream::connect(address).unwrap(), cancel_key: Vec::new() }
    }

    fn connect(url: &str) -> Client {
        let mut client = Client::dial(url);
        assert_eq!(client.says(&[framed(b"", b"\0\x03\0\0user\0ledgerline\0\0")]), "R K Z:I");
        client
    }

    fn send(&mut self, messages: &[Vec<u8>]) {
        self.socket.write_all(&messages.concat()).unwrap();
    }

    fn says(&mut self, messages: &[Vec<u8>]) -> String {
        self.send(messages);
        self.answer()
    }

    /// Up to ReadyForQuery, a request for COPY's data, or the end of the connection.
    fn answer(&mut self) -> String {
        let (mut words, mut header) = (Vec::new(), [0; 5]);
        while self.socket.read_exact(&mut header).is_ok() {
            let mut body = vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
            self.socket.read_exact(&mut body).unwrap();
            let text = String::from_utf8_lossy(&body).into_owned();
            match header[0] {
                b'S' => continue,
                b'E' => words.push(format!("E:{}", &text.split_once("\0C").unwrap().1[..5])),
                b'D' => words.push(format!("D:{}", String::from_utf8_lossy(&body[6..]))),
                b'Z' => words.push(format!("Z:{text}")),
                tag => words.push(char::from(tag).into()),
            }
            match header[0] {
                b'K' => self.cancel_key = body,
                b'Z' | b'G' => return words.join(" "),
                _ => {}
            }
        }
        words.join(" ") + " closed"
    }
}

fn one_gateway(story: impl FnOnce(&str)) {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), "--journals 1 --subscribers 3");
    query(&cluster.urls[0], "CREATE TABLE t (n int PRIMARY KEY)");
    story(&cluster.urls[0]);
}

#[test]
fn exchanges_end_as_in_postgresql() {
    one_gateway(|url| {
        let mut client = Client::connect(url);
        assert_eq!(client.says(&[simple("")]), "I Z:I");
        assert_eq!(client.says(&[bind(""), execute(0), sync()]), "1 2 I Z:I");
        assert_eq!(
            client.says(&[simple("SELECT 1; SELECT 1 / 0; SELECT 3")]).replace("T E", "E"),
            "T D:1 C E:22012 Z:I"
        );

        let in_pieces = [bind("SELECT generate_series(1, 3)"), execute(2), execute(2), sync()];
        assert_eq!(client.says(&in_pieces), "1 2 D:1 D:2 s D:3 C Z:I");

        // After an error, the rest of a pipeline is skipped up to its Sync, and the next one runs.
        client.send(&[bind("SELEC"), execute(0), bind("SELECT 1"), execute(0), sync()]);
        assert_eq!(client.says(&[bind("SELECT 2"), execute(0), sync()]), "E:42601 Z:I");
        assert_eq!(client.answer(), "1 2 D:2 C Z:I");

        assert_eq!(client.says(&[simple("BEGIN")]), "C Z:T");
        assert_eq!(client.says(&[simple("COPY t FROM STDIN")]), "G");
        assert_eq!(client.says(&[framed(b"d", b"1\n"), framed(b"f", b"no\0")]), "E:57014 Z:E");
        assert_eq!(client.says(&[framed(b"d", b"2\n"), framed(b"c", b""), simple("ROLLBACK")]), "C Z:I");

        let mut dawdler = Client::connect(url);
        assert_eq!(dawdler.says(&[simple("SET idle_in_transaction_session_timeout = 1; BEGIN")]), "C C Z:T");
        assert_eq!(dawdler.answer(), "E:25P03 closed");

        client.socket.set_nodelay(true).unwrap();
        simple("SELECT 'slow'").into_iter().for_each(|byte| client.send(&[vec![byte]]));
        assert_eq!(client.answer(), "T D:slow C Z:I");
    });
}

#[test]
fn malformed_messages_get_an_error_and_harm_nobody() {
    one_gateway(|url| {
        let mut client = Client::connect(url);
        assert_eq!(client.says(&[framed(b"Q", b"no end")]), "E:08P01 Z:I");
        assert_eq!(client.says(&[framed(b"Q", b"SELECT '\xff'\0")]), "E:22021 Z:I");
        assert_eq!(client.says(&[framed(b"B", b"\0\0\0\0\0\x01\x7f\xff\xff\xff"), sync()]), "E:08P01 Z:I");
        assert_eq!(client.says(&[framed(b"E", b"nowhere\0\0\0\0\0"), sync()]), "E:34000 Z:I");
        assert_eq!(Client::connect(url).says(&[framed(b"?", b"")]), "E:08P01 closed");
        assert_eq!(Client::connect(url).says(&[b"Q\x7f\xff\xff\xff".to_vec()]), "E:08P01 closed");
        assert_eq!(Client::dial(url).says(&[b"GET / HTTP/1.1\r\n\r\n".to_vec()]), "E:08P01 closed");
        assert_eq!(Client::dial(url).says(&[framed(b"", b"\0\x02\0\0\0")]), "E:0A000 closed");
        assert_eq!(Client::dial(url).says(&[framed(b"", b"\0\x03\0\x02user\0ledgerline\0\0")]), "v R K Z:I");
        assert_eq!(client.says(&[simple("SELECT 1")]), "T D:1 C Z:I");
    });
}

#[test]
fn only_the_right_key_cancels() {
    one_gateway(|url| {
        let mut client = Client::connect(url);
        let cancel =
            |key: &[u8]| Client::dial(url).says(&[framed(b"", &[b"\x04\xd2\x16\x2e", key].concat())]);
        let right = client.cancel_key.clone();
        let wrong = [&right[..7], &[!right[7]]].concat();
        for (key, seconds, expected) in [(wrong, 1, "C Z:I"), (right, 3600, "E:57014 Z:I")] {
            std::thread::scope(|scope| {
                let sleeper = scope.spawn(|| client.says(&[simple(&format!("SELECT pg_sleep({seconds})"))]));
                eventually("the statement to end", || {
                    cancel(&key);
                    sleeper.is_finished().then_some(())
                });
                assert!(sleeper.join().unwrap().ends_with(expected));
            });
        }
    });
}

#[test]
fn a_client_that_vanishes_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), "--journals 1 --subscribers 3");
    query(&cluster.urls[0], "CREATE TABLE t (n int PRIMARY KEY)");
    // Idle, busy, and with an endless result unread.
    for sql in ["", "SELECT pg_sleep(3600)", "SELECT generate_series(1, 1e18::bigint)"] {
        let mut client = Client::connect(&cluster.urls[0]);
        client.says(&[simple("BEGIN; INSERT INTO t VALUES (1)")]);
        client.send(&[simple(sql)]);
    }
    let gateway = || cluster.processes().into_iter().find(|process| process["role"] == "gateway").unwrap();
    eventually("the sessions to end", || (gateway()["metrics"]["gateway_connections"] == 0).then_some(()));
    assert_eq!(query(&cluster.urls[0], "SELECT count(*) FROM t"), "0");
}

/// A panic ends the gateway's process, and the bystander's session with it.
#[test]
fn garbled_conversations_harm_nobody() {
    let conversations = std::env::var("FUZZ_CONVERSATIONS").map_or(1_000, |count| count.parse().unwrap());
    one_gateway(|url| {
        let mut bystander = Client::connect(url);
        for seed in 0..conversations {
            let mut client = Client::dial(url);
            let bytes = garbled_conversation(&mut SmallRng::seed_from_u64(seed));
            // It may be hung up on, or be waited for in vain because a length has grown.
            _ = client.socket.write_all(&bytes);
            client.socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
            _ = client.socket.read_to_end(&mut Vec::new());
            assert_eq!(bystander.says(&[simple("")]), "I Z:I", "after seed {seed}: {}", bytes.escape_ascii());
        }
    });
}

fn garbled_conversation(random: &mut SmallRng) -> Vec<u8> {
    const STARTUP: &[u8] = b"\0\x03\0\0user\0ledgerline\0options\0-c lock_timeout=5\0TimeZone\0UTC\0\0";
    const MESSAGES: &[(&[u8], &[u8])] = &[
        (b"P", b"s\0SELECT $1::int[], $2::numeric, generate_series(1, 3)\0\0\x01\0\0\x03\xef"),
        (b"P", b"s\0SELECT $1::text, $2::numeric\0\0\0"),
        (b"B", b"p\0s\0\0\0\0\x02\0\0\0\x03{1}\xff\xff\xff\xff\0\x01\0\x01"),
        (b"B", b"p\0s\0\0\x02\0\0\0\x01\0\x02\0\0\0\x02{}\0\0\0\x0a\0\x01\0\0\0\0\0\x02\0\x07\0\0"),
        (b"D", b"Ss\0"),
        (b"D", b"Pp\0"),
        (b"E", b"p\0\0\0\0\x01"),
        (b"C", b"Ss\0"),
        (b"C", b"Pp\0"),
        (b"H", b""),
        (b"S", b""),
        (b"P", b"\0SELECT * FROM t WHERE n = $1\0\0\0"),
        (b"B", b"\0\0\0\0\0\x01\0\0\0\x017\0\0"),
        (b"E", b"\0\0\0\0\0"),
        (b"S", b""),
        (b"F", b"\0\0\0\x01\0\0\0\0\0\0"),
        (b"Q", b"BEGIN\0"),
        (b"Q", b"COPY t FROM STDIN\0"),
        (b"Q", b"COPY t FROM STDIN (FORMAT binary)\0"),
        (b"d", b"7\n"),
        (b"d", b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04\0\0\0\x07\xff\xff"),
        (b"c", b""),
        (b"f", b"no\0"),
    ];
    let garble = |bytes: &[u8], chance, random: &mut SmallRng| {
        let mut bytes = bytes.to_vec();
        while random.random_bool(chance) {
            let start = random.random_range(0..=bytes.len());
            let end = bytes.len().min(start + random.random_range(0..=2));
            let count = if random.random() { end - start } else { random.random_range(0..=2) };
            bytes
                .splice(start..end, (0..count).map(|_| *[0, 1, 2, 0x7f, 0x80, 0xff].choose(random).unwrap()));
        }
        bytes
    };
    let mut conversation = framed(b"", &garble(STARTUP, 0.1, random));
    // Mostly in the order listed, which is an order that makes sense.
    for _ in 0..3 {
        for (tag, body) in MESSAGES {
            if random.random_bool(0.4) {
                conversation.extend(framed(tag, &garble(body, 0.15, random)));
            }
        }
    }
    conversation.extend(framed(b"X", b""));
    garble(&conversation, 0.1, random)
}
