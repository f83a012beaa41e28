//! The messages that we send, written straight into the socket's buffer.

use protocol::limits;
use std::task::{Context, Poll};

use bytes::{BufMut, Bytes};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use session::{CancelKey, Client, Completion, Duplex, Formats, Incoming, OutputColumn, Session, Status};
use types::{Environment, Error, Result, Type, Value, code};

use crate::frontend::{self, MAX_MESSAGE_BYTES, Reader};
use crate::socket::Socket;

/// The consumer of a replication stream sends only short messages.
const MAX_FEEDBACK_BYTES: usize = limits::SHORT_MESSAGE_BYTES;

/// The messages that have no body.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Signal {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    NoData = b'n',
    EmptyQuery = b'I',
    PortalSuspended = b's',
    CopyDone = b'c',
}

#[derive(Clone, Copy)]
pub enum Authentication {
    Ok = 0,
    Mechanisms = 10,
    Challenge = 11,
    Signature = 12,
}

/// A zero byte would end the string early, and the rest would be read as more of the message.
fn put_text(out: &mut Vec<u8>, text: &str) {
    text.as_bytes().split(|&byte| byte == 0).for_each(|piece| out.extend_from_slice(piece));
    out.push(0);
}

/// If `body` unwinds, nothing of the message remains, so an error can follow.
#[inline]
fn put_message<T>(out: &mut Vec<u8>, tag: u8, body: impl FnOnce(&mut Vec<u8>) -> T) -> T {
    struct Unfinished<'a> {
        out: &'a mut Vec<u8>,
        whole_bytes: usize,
    }
    impl Drop for Unfinished<'_> {
        fn drop(&mut self) {
            self.out.truncate(self.whole_bytes);
        }
    }
    let start = out.len() + 1;
    let mut message = Unfinished { whole_bytes: out.len(), out };
    message.out.extend_from_slice(&[tag, 0, 0, 0, 0]);
    let result = body(message.out);
    let length = (message.out.len() - start) as u32;
    message.out[start..start + 4].copy_from_slice(&length.to_be_bytes());
    message.whole_bytes = message.out.len();
    result
}

impl Socket {
    #[inline]
    fn message<T>(&mut self, tag: u8, body: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        put_message(&mut self.output, tag, body)
    }

    pub fn signal(&mut self, signal: Signal) {
        self.message(signal as u8, |_| {});
    }

    pub fn authentication(&mut self, step: Authentication, data: &[u8]) {
        self.message(b'R', |out| {
            out.put_u32(step as u32);
            out.put_slice(data);
        });
    }

    /// Tells a newer client what it has to do without.
    pub fn negotiate(&mut self, version: u32, unknown_options: &[String]) {
        self.message(b'v', |out| {
            out.put_u32(version);
            out.put_u32(unknown_options.len() as u32);
            unknown_options.iter().for_each(|option| put_text(out, option));
        });
    }

    pub fn cancel_key(&mut self, key: CancelKey) {
        self.message(b'K', |out| [key.process_id, key.secret].map(|word| out.put_i32(word)));
    }

    pub fn notification(&mut self, notification: &session::Notification) {
        self.message(b'A', |out| {
            out.put_i32(notification.sender);
            put_text(out, &notification.channel);
            put_text(out, &notification.payload);
        });
    }
    pub fn ready(&mut self, session: &mut Session) {
        session.count_kept();
        for (name, value) in session.parameter_changes() {
            self.message(b'S', |out| [name, &value].map(|text| put_text(out, text)));
        }
        let status = match session.status() {
            Status::Idle => b'I',
            Status::InTransaction => b'T',
            Status::Failed => b'E',
        };
        self.message(b'Z', |out| out.push(status));
        self.is_copying.set(false);
    }

    pub fn parameter_types(&mut self, types: &[Type]) {
        self.message(b't', |out| {
            out.put_u16(types.len() as u16);
            types.iter().for_each(|ty| out.put_u32(ty.oid()));
        });
    }

    /// `severity` is `ERROR`, or `FATAL` if the connection ends.
    pub fn error(&mut self, severity: &str, error: &Error) {
        self.report(b'E', severity, error);
    }

    fn report(&mut self, tag: u8, severity: &str, error: &Error) {
        let position = error.position.map(|position| position.to_string());
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(error.code.as_str())),
            (b'M', Some(&error.message)),
            (b'D', error.detail.as_deref()),
            (b'H', error.hint.as_deref()),
            (b'P', position.as_deref()),
            (b'W', error.context.as_deref()),
            (b's', error.schema.as_deref()),
            (b't', error.table.as_deref()),
            (b'c', error.column.as_deref()),
            (b'n', error.constraint.as_deref()),
            (b'R', error.routine.as_deref()),
        ];
        self.message(tag, |out| {
            for (field, text) in fields.into_iter().filter_map(|(field, text)| Some((field, text?))) {
                out.push(field);
                put_text(out, text);
            }
            out.push(0);
        });
    }

    fn begin_copy(&mut self, tag: u8, columns: usize, binary: bool) {
        self.message(tag, |out| {
            out.push(binary.into());
            out.put_u16(columns as u16);
            (0..columns).for_each(|_| out.put_u16(binary.into()));
        });
    }

    async fn copy_data(&mut self) -> Result<Option<Bytes>> {
        // Once the request for data is sent, a failure cannot take it back, even if the data came unasked.
        self.flush().await?;
        loop {
            let (tag, body) = self.receive_or_refuse(MAX_MESSAGE_BYTES).await?;
            match (tag, body?) {
                (frontend::COPY_DATA, data) => return Ok(Some(self.with_arrived_data(data).await)),
                (frontend::COPY_DONE, _) => return Ok(None),
                (frontend::COPY_FAIL, body) => {
                    let reason = Reader(&body).text()?;
                    return Err(Error::new(
                        code::QUERY_CANCELED,
                        format!("COPY from stdin failed: {reason}"),
                    ));
                }
                // Sent before the client knew that its statement was a COPY.
                (frontend::FLUSH | frontend::SYNC, _) => {}
                (tag, _) => {
                    return Err(frontend::violation(format!(
                        "unexpected message type 0x{tag:02X} during COPY"
                    )));
                }
            }
        }
    }
}

impl Client for Socket {
    fn bound(&mut self) {
        self.signal(Signal::BindComplete);
    }

    fn describe(&mut self, result: Option<(&[OutputColumn], &Formats)>) {
        match result {
            Some((columns, formats)) => self.columns(columns, formats),
            None => self.signal(Signal::NoData),
        }
    }

    fn columns(&mut self, columns: &[OutputColumn], formats: &Formats) {
        self.message(b'T', |out| {
            out.put_u16(columns.len() as u16);
            for (place, column) in columns.iter().enumerate() {
                put_text(out, &column.name);
                out.put_u32(column.table);
                out.put_i16(column.attribute);
                out.put_u32(column.ty.oid());
                out.put_i16(column.ty.length());
                out.put_i32(column.modifier);
                out.put_u16(formats.is_binary(place).into());
            }
        });
    }

    fn row(
        &mut self,
        values: &[Value],
        columns: &[OutputColumn],
        formats: &Formats,
        environment: &dyn Environment,
    ) -> Result<()> {
        let start = self.output.len();
        let write_row = |out: &mut Vec<u8>| {
            out.extend_from_slice(&(columns.len() as u16).to_be_bytes());
            for (place, (value, column)) in values.iter().zip(columns).enumerate() {
                types::write_framed(value, out, |out| match formats.is_binary(place) {
                    is_binary if column.counts_from_zero => {
                        write_from_zero(value, column.ty, is_binary, environment, out)
                    }
                    true => types::write_binary(value, column.ty, environment, out),
                    false => types::write_text(value, column.ty, environment, out),
                })?;
                if out.len() - start > i32::MAX as usize / 2 {
                    return Err(Error::new(
                        code::PROGRAM_LIMIT_EXCEEDED,
                        "a row of the result is larger than 1 GiB",
                    ));
                }
            }
            Ok(())
        };
        // Half a message must not stay in the buffer, even if the statement is stopped while writing it.
        let written = governor::stoppable(|| self.message(b'D', write_row));
        written.map_err(types::stopped).flatten().inspect_err(|_| self.output.truncate(start))
    }

    fn complete(&mut self, Completion { tag, rows }: Completion) {
        self.row_count = rows.unwrap_or(0);
        self.message(b'C', |out| {
            out.put_slice(tag.as_bytes());
            if let Some(rows) = rows {
                out.push(b' ');
                out.put_slice(itoa::Buffer::new().format(rows).as_bytes());
            }
            out.push(0);
        });
    }

    fn empty(&mut self) {
        self.signal(Signal::EmptyQuery);
    }

    fn suspended(&mut self) {
        self.signal(Signal::PortalSuspended);
    }

    fn notice(&mut self, severity: &'static str, notice: &Error) {
        self.report(b'N', severity, notice);
    }

    fn position(&self) -> u64 {
        Socket::position(self)
    }

    fn sent_position(&self) -> u64 {
        Socket::sent_position(self)
    }

    fn rewind(&mut self, position: u64) -> bool {
        Socket::rewind(self, position)
    }

    fn take_back(&mut self, position: u64) -> Option<Vec<u8>> {
        Socket::take_back(self, position)
    }

    fn put_back(&mut self, messages: &[u8]) {
        self.output.extend_from_slice(messages);
    }

    fn is_full(&self) -> bool {
        Socket::is_full(self)
    }

    fn flush(&mut self) -> LocalBoxFuture<'_, Result<()>> {
        Socket::flush(self).boxed_local()
    }

    fn begin_copy_in(&mut self, columns: usize, binary: bool) {
        self.begin_copy(b'G', columns, binary);
        self.is_copying.set(true);
    }

    fn read_copy_data(&mut self) -> LocalBoxFuture<'_, Result<Option<Bytes>>> {
        self.copy_data().boxed_local()
    }

    fn begin_copy_out(&mut self, columns: usize, binary: bool) {
        self.begin_copy(b'H', columns, binary);
    }

    fn write_copy_data(&mut self, data: &[u8]) {
        self.message(frontend::COPY_DATA, |out| out.put_slice(data));
    }

    fn end_copy_out(&mut self) {
        self.signal(Signal::CopyDone);
    }
}

impl Duplex for Socket {
    fn begin_copy_both(&mut self) {
        self.begin_copy(b'W', 0, false);
    }

    fn write(&mut self, data: &[u8]) {
        self.write_copy_data(data);
    }

    fn is_backed_up(&self) -> bool {
        self.is_full()
    }

    fn poll_exchange(&mut self, task: &mut Context) -> Poll<Result<Incoming>> {
        self.poll_receive_while_sending(MAX_FEEDBACK_BYTES, task).map(|received| match received? {
            (frontend::COPY_DATA, data) => Ok(Incoming::Data(data)),
            (frontend::COPY_DONE, _) => Ok(Incoming::Done),
            (frontend::TERMINATE, _) => Err(Error::new(code::CONNECTION_FAILURE, "the consumer has left")),
            (tag, _) => {
                Err(frontend::violation(format!("unexpected message type 0x{tag:02X} during replication")))
            }
        })
    }

    fn warn(&mut self, severity: &'static str, notice: &Error) {
        self.notice(severity, notice);
    }

    fn end_copy_both(&mut self) {
        self.end_copy_out();
    }
}

/// Writes an array of one dimension, with 0 as its first subscript.
#[cold]
fn write_from_zero(
    array: &types::Value,
    ty: types::Type,
    is_binary: bool,
    environment: &dyn types::Environment,
    out: &mut Vec<u8>,
) -> types::Result<()> {
    /// After the number of dimensions, the flags, the type of the elements and the length.
    const LOWER_BOUND: std::ops::Range<usize> = 16..20;
    let (start, last) = (out.len(), array.elements().len().checked_sub(1));
    if !is_binary {
        out.extend(last.map(|last| format!("[0:{last}]=")).unwrap_or_default().bytes());
        return types::write_text(array, ty, environment, out);
    }
    types::write_binary(array, ty, environment, out)?;
    last.into_iter().for_each(|_| out[start..][LOWER_BOUND].fill(0));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_leaves_no_part_of_its_message() {
        let mut out = Vec::new();
        put_message(&mut out, b'C', |out| out.push(0));
        let torn = |out: &mut Vec<u8>| {
            out.push(1);
            panic!("a bug in writing a value")
        };
        let ended =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| put_message(&mut out, b'D', torn)));
        assert!(ended.is_err());
        assert_eq!(out, b"C\0\0\0\x05\0");
    }
}
