//! PostgreSQL's protocol, spoken byte by byte. Answers are written as their messages' types, with an
//! error's SQLSTATE, a row's text and the transaction's status.

use crate::harness::*;
use std::io::{Read, Write};
use std::net::TcpStream;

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
        assert_eq!(client.says(&[framed(b"", b"\0\x03\0\0user\0anyone\0\0")]), "R K Z:I");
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
        assert_eq!(Client::dial(url).says(&[framed(b"", b"\0\x03\0\x02user\0new\0\0")]), "v R K Z:I");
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
