//! The wire format. A frame is:
//!
//! | bytes | field |
//! |---|---|
//! | 4 | the length of all that follows the checksum |
//! | 4 | checksum: the low half of the xxh3 of the same |
//! | 1 | [`Kind`] |
//! | 1 | the request's tag, or zero |
//! | 8 | the call's id, chosen by the caller, or zero |
//! | … | body |
//!
//! Numbers are little-endian. The caller's first frame is a [`Hello`], which names the protocol
//! versions that it speaks. In each direction, bodies are in the oldest of those until a
//! [`Kind::Version`] frame names another. So no request waits for a handshake.
//!
//! A checksum can be checked only once its frame is whole. A length that has grown on the way would
//! swallow all later frames for hours, and their bytes would pass for signs of life. So each write is
//! *announced*, by a frame of fixed size whose id is the number of bytes that follow, and no length may
//! reach beyond those. A caller begins that after its greeting, and a callee once its caller has.

use std::{future::poll_fn, io, pin::pin, task::Poll, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
use ledgerline_protocol::{ClusterId, ProtocolVersion, codec};
use ledgerline_runtime::Runtime;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::lease::Lease;

const PREFIX_BYTES: usize = 8;
const HEADER_BYTES: usize = 10;
const ANNOUNCEMENT_BYTES: usize = PREFIX_BYTES + HEADER_BYTES;
/// A callee names its version before it announces anything.
const VERSION_BYTES_MAX: usize = HEADER_BYTES + 8;
/// Room for the largest transaction, even if it is all tiny keys and their framing.
pub(crate) const FRAME_BYTES_MAX: usize = 64 << 20;
const READ_BYTES_MIN: usize = 4 << 10;
const READ_BYTES_MAX: usize = 256 << 10;
/// Receiving this much into fresh memory takes a few milliseconds.
const PAUSE_EVERY_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Hello,
    Ping,
    Call,
    OpenStream,
    /// The caller has consumed this many more bytes of a stream. Under id zero, it has read this many in
    /// all from the connection: see [`crate::pacing`].
    Credit,
    /// The caller wants no more of a stream.
    Cancel,
    Pong,
    Reply,
    /// There will be no reply, or no more.
    End,
    /// A refusal, with its reason. Under id zero, it is for the whole connection.
    Refuse,
    /// The caller's founding, for all frames from here on.
    Founding,
    /// A request with no reply.
    Notice,
    /// The protocol version of the sender's frames from here on. A callee sends it first, and once,
    /// to a caller that speaks several.
    Version,
    /// A refusal of one request for want of a tenant's rights, with its reason.
    Deny,
    /// The callee is not the [addressee](crate::addressee), and has this address. Under id zero, it ends
    /// the connection.
    Misdial,
}

impl Kind {
    fn from_byte(byte: u8) -> Option<Self> {
        use Kind::*;
        let all = [
            Hello, Ping, Call, OpenStream, Credit, Cancel, Pong, Reply, End, Refuse, Founding,
            Notice, Version, Deny, Misdial,
        ];
        all.get(usize::from(byte)).copied()
    }
}

/// The first frame of a connection. Its layout must never change, or old and new builds could not
/// tell each other why they differ.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The oldest version that the caller speaks. The frame's id is how many newer ones it does.
    pub protocol: ProtocolVersion,
    pub cluster: ClusterId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: Kind,
    pub tag: u8,
    pub id: u64,
}

impl Header {
    pub fn new(kind: Kind, id: u64) -> Self {
        Self { kind, tag: 0, id }
    }

    /// No request has its tag. Lower ids name [addressees](crate::addressee).
    fn is_announcement(self) -> bool {
        (self.kind, self.tag) == (Kind::Notice, 0) && self.id >= ANNOUNCEMENT_BYTES as u64
    }

    fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let kind = Kind::from_byte(bytes.get_u8()).ok_or_else(|| invalid("an unknown frame"))?;
        Ok(Self { kind, tag: bytes.get_u8(), id: bytes.get_u64_le() })
    }
}

/// Appends a frame to `out`, and returns the size of its body.
pub(crate) fn encode(header: Header, body: &impl Serialize, out: &mut Vec<u8>) -> usize {
    let start = out.len();
    out.extend([0; PREFIX_BYTES]);
    out.extend([header.kind as u8, header.tag]);
    out.extend(header.id.to_le_bytes());
    codec::encode_into(body, out);
    seal(&mut out[start..])
}

/// Appends an announcement, for [`complete_announcement`].
pub(crate) fn begin_announcement(out: &mut Vec<u8>) {
    encode(Header::new(Kind::Notice, 0), &(), out);
}

/// `write` begins with the announcement, which its `bytes` include.
pub(crate) fn complete_announcement(write: &mut [u8], bytes: usize) {
    let frame = &mut write[..ANNOUNCEMENT_BYTES];
    let id = frame.last_chunk_mut().expect("a header ends with its id");
    *id = ((bytes - ANNOUNCEMENT_BYTES) as u64).to_le_bytes();
    seal(frame);
}

/// Fills in the length and the checksum, and returns the size of the body.
fn seal(frame: &mut [u8]) -> usize {
    let (prefix, content) = frame.split_at_mut(PREFIX_BYTES);
    prefix[..4].copy_from_slice(&(content.len() as u32).to_le_bytes());
    prefix[4..].copy_from_slice(&(codec::checksum(content) as u32).to_le_bytes());
    content.len() - HEADER_BYTES
}

/// The size of the whole frame that has this body.
pub(crate) fn encoded_len(body: &impl Serialize) -> usize {
    PREFIX_BYTES + HEADER_BYTES + codec::encoded_len(body)
}

/// Takes a frame off the front of `buffer`, if a whole one is there.
fn decode(buffer: &mut BytesMut, bytes_max: usize) -> io::Result<Option<(Header, Bytes)>> {
    let Some(mut prefix) = buffer.get(..PREFIX_BYTES) else { return Ok(None) };
    let (len, checksum) = (prefix.get_u32_le() as usize, prefix.get_u32_le());
    if !(HEADER_BYTES..=bytes_max).contains(&len) {
        return Err(invalid("a frame of impossible length"));
    }
    let Some(content) = buffer.get(PREFIX_BYTES..PREFIX_BYTES + len) else { return Ok(None) };
    if codec::checksum(content) as u32 != checksum {
        return Err(invalid("a frame with a bad checksum"));
    }
    let header = Header::decode(content)?;
    buffer.advance(PREFIX_BYTES + HEADER_BYTES);
    Ok(Some((header, buffer.split_to(len - HEADER_BYTES).freeze())))
}

/// How many good frames `bytes` begins with. For fuzzing.
pub fn count_frames(bytes: &[u8]) -> usize {
    let mut buffer = BytesMut::from(bytes);
    std::iter::from_fn(|| decode(&mut buffer, FRAME_BYTES_MAX).ok()?).count()
}

pub(crate) fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

pub(crate) struct FrameReader<R> {
    socket: R,
    buffer: BytesMut,
    /// How much to read at once. It follows the traffic, so that a quiet connection holds little
    /// memory.
    read_bytes: usize,
    /// Read since it last had to wait.
    bytes_in_a_row: usize,
    total_bytes: u64,
    /// What `total_bytes` is at the end of the last write that was announced.
    announced_end: Option<u64>,
    lease: Lease,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(socket: R, lease: Lease) -> Self {
        Self {
            socket,
            buffer: BytesMut::new(),
            read_bytes: READ_BYTES_MIN,
            bytes_in_a_row: 0,
            total_bytes: 0,
            announced_end: None,
            lease,
        }
    }

    /// The next frame, if it has arrived.
    pub fn next(&mut self, bytes_max: usize) -> io::Result<Option<(Header, Bytes)>> {
        self.pass_announcement()?;
        let possible_bytes = match self.announced_bytes_left() {
            Some(0) => HEADER_BYTES,
            Some(left) => (left as usize).saturating_sub(PREFIX_BYTES),
            None => match self.next_header()? {
                Some(Header { kind: Kind::Version, .. }) => VERSION_BYTES_MAX,
                _ => bytes_max,
            },
        };
        decode(&mut self.buffer, bytes_max.min(possible_bytes))
    }

    /// Takes in the next frame if it is an announcement, and says whether it was.
    pub fn pass_announcement(&mut self) -> io::Result<bool> {
        if self.announced_bytes_left() > Some(0) {
            return Ok(false);
        }
        let Some(header) = self.next_header()?.filter(|it| it.is_announcement()) else {
            return Ok(false);
        };
        decode(&mut self.buffer, HEADER_BYTES)?;
        self.announced_end = Some(self.taken_bytes().saturating_add(header.id));
        Ok(true)
    }

    fn announced_bytes_left(&self) -> Option<u64> {
        Some(self.announced_end?.saturating_sub(self.taken_bytes()))
    }

    fn taken_bytes(&self) -> u64 {
        self.total_bytes - self.buffer.len() as u64
    }

    /// How much of the next frame has arrived, and its size, once [`Self::next`] has found none.
    pub fn unfinished(&self) -> (usize, usize) {
        let announced = self.buffer.get(..PREFIX_BYTES).map_or(0, |mut prefix| prefix.get_u32_le());
        (self.buffer.len(), PREFIX_BYTES + announced as usize)
    }

    /// All that has been read, ever.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The next frame's tag, if that much has arrived. Its checksum is not checked yet.
    pub fn next_tag(&self) -> Option<u8> {
        self.buffer.get(PREFIX_BYTES + 1).copied()
    }

    /// The next frame's header, if that much has arrived. Its checksum is not checked yet.
    pub fn next_header(&self) -> io::Result<Option<Header>> {
        self.buffer.get(PREFIX_BYTES..PREFIX_BYTES + HEADER_BYTES).map(Header::decode).transpose()
    }

    /// Drops up to `bytes` of what has arrived, and returns how many.
    pub fn discard(&mut self, bytes: usize) -> usize {
        let bytes = bytes.min(self.buffer.len());
        self.buffer.advance(bytes);
        bytes
    }

    /// Waits for more bytes. Memory is taken only as they arrive, whatever a frame claims.
    pub async fn fill(&mut self, runtime: &Runtime) -> io::Result<()> {
        if self.buffer.is_empty() && self.buffer.try_reclaim(4 * READ_BYTES_MAX) {
            self.buffer = BytesMut::new();
        }
        let (arrived, size) = self.unfinished();
        if arrived >= PAUSE_EVERY_BYTES {
            // Doubling the buffer would copy megabytes at once. Untouched room takes no memory.
            self.buffer.reserve(size.saturating_sub(arrived) + READ_BYTES_MAX);
        }
        if self.bytes_in_a_row >= PAUSE_EVERY_BYTES {
            self.bytes_in_a_row = 0;
            // Unlike a yield, this lets in every other task, such as those that the frames are for.
            runtime.sleep(Duration::ZERO).await;
        }
        self.buffer.reserve(self.read_bytes);
        self.lease.cover(runtime, self.buffer.capacity());
        let read = {
            let mut reading = pin!(self.lease.during(self.socket.read_buf(&mut self.buffer)));
            poll_fn(|cx| {
                let poll = reading.as_mut().poll(cx);
                if !matches!(poll, Poll::Ready(Some(_))) {
                    self.bytes_in_a_row = 0;
                }
                poll
            })
            .await
        };
        let read = match read {
            Some(read) => read,
            None => {
                if self.buffer.len() < READ_BYTES_MIN {
                    self.read_bytes = READ_BYTES_MIN;
                    let begun = std::mem::take(&mut self.buffer);
                    self.buffer.reserve(begun.len() + READ_BYTES_MIN);
                    self.buffer.extend_from_slice(&begun);
                }
                self.socket.read_buf(&mut self.buffer).await
            }
        };
        match read? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            read => {
                self.bytes_in_a_row += read;
                self.total_bytes += read as u64;
                let wanted = (read * 2).max(self.read_bytes - self.read_bytes / 8);
                self.read_bytes = wanted.clamp(READ_BYTES_MIN, READ_BYTES_MAX);
                Ok(())
            }
        }
    }
}
