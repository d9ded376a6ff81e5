//! The log's files.
//!
//! A segment is named `log-v1-SEQUENCE-SALT`, and holds frames. Each write is padded to whole
//! blocks, so that a torn one cannot harm an earlier one. A frame is:
//!
//! | bytes | field |
//! |---|---|
//! | 4 | `LLog` |
//! | 4 | the length of the body |
//! | 4 | checksum of the length |
//! | 8 | checksum of the body |
//! | … | body: a [`Frame`] |
//!
//! Numbers are little-endian. Checksums are salted with the segment's salt and the frame's offset,
//! so that neither a user's value nor what a reused file held before can pass for a frame.
//!
//! A reader skips whatever does not check out, and carries on at the next frame that does. It need
//! not tell a torn write from later damage: a log that restarts is never believed alone, and never
//! writes to an old segment.

use std::{io, rc::Rc, sync::Arc};

use bytes::{Buf, Bytes};
use ledgerline_protocol::{
    Mark, codec,
    messages::log::{Batch, Stripe},
};
use ledgerline_runtime::File;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "log-";
const FORMAT: &str = "v1";
const MAGIC: &[u8; 4] = b"LLog";
const HEADER_BYTES: usize = 20;
const SCAN_READ_BYTES: usize = 4 << 20;

/// Says all that a restarted log needs, so that no frame depends on another.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    pub stripe: Stripe,
    pub watermark: Mark,
    /// `None` in the frame that opens a stripe.
    pub batch: Option<Rc<Batch>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub sequence: u64,
    pub salt: u64,
}

impl SegmentName {
    /// `None` for a file that is not the log's.
    pub fn parse(name: &str) -> Option<io::Result<Self>> {
        let parts: Vec<_> = name.strip_prefix(PREFIX)?.split('-').collect();
        let parsed = || match parts[..] {
            [FORMAT, sequence, salt] => {
                let salt = u64::from_str_radix(salt, 16).ok()?;
                Some(Self { sequence: sequence.parse().ok()?, salt })
            }
            _ => None,
        };
        Some(parsed().ok_or_else(|| io::Error::other(format!("{name} is in an unknown format"))))
    }

    pub fn file_name(self) -> String {
        format!("{PREFIX}{FORMAT}-{:010}-{:016x}", self.sequence, self.salt)
    }
}

pub struct Segment {
    pub name: SegmentName,
    pub file: Arc<dyn File>,
}

/// Where one frame is, or a run of them.
#[derive(Clone)]
pub struct Location {
    pub segment: Rc<Segment>,
    pub offset: u64,
    pub len: usize,
}

impl Location {
    /// Leaves out frames that are damaged, which all are if the file has been reused.
    pub async fn read(&self) -> io::Result<Vec<Frame>> {
        let bytes = self.segment.file.read(self.offset, self.len).await?;
        Ok(frames_from(self.offset, &bytes, self.segment.name.salt).map(|found| found.0).collect())
    }

    /// The run that covers both, if they are that close.
    pub fn joined(&self, other: &Self, bytes_max: u64) -> Option<Self> {
        let offset = self.offset.min(other.offset);
        let len = (self.offset + self.len as u64).max(other.offset + other.len as u64) - offset;
        let are_close = Rc::ptr_eq(&self.segment, &other.segment) && len <= bytes_max;
        are_close.then(|| Self { segment: self.segment.clone(), offset, len: len as usize })
    }
}

impl Segment {
    /// Appends `frame` to `out`, whose first byte will be written at `start`.
    pub fn encode(self: &Rc<Self>, frame: &Frame, start: u64, out: &mut Vec<u8>) -> Location {
        let at = out.len();
        let offset = start + at as u64;
        let salt = self.name.salt ^ offset;
        out.extend([0; HEADER_BYTES]);
        codec::encode_into(frame, out);
        let (space, body) = out[at..].split_at_mut(HEADER_BYTES);
        space.copy_from_slice(&header(body, salt));
        Location { segment: self.clone(), offset, len: out.len() - at }
    }

    /// Hands every intact frame to `visit`.
    pub async fn scan(self: &Rc<Self>, mut visit: impl FnMut(Frame, Location)) -> io::Result<()> {
        let mut content = Vec::new();
        loop {
            let chunk: Bytes = self.file.read(content.len() as u64, SCAN_READ_BYTES).await?;
            content.extend_from_slice(&chunk);
            if chunk.len() < SCAN_READ_BYTES {
                break;
            }
        }
        for (frame, offset, len) in frames(&content, self.name.salt) {
            visit(frame, Location { segment: self.clone(), offset, len });
        }
        Ok(())
    }
}

/// The intact frames in a segment's content, each with its offset and length.
pub fn frames(content: &[u8], salt: u64) -> impl Iterator<Item = (Frame, u64, usize)> {
    frames_from(0, content, salt)
}

/// Likewise, for the part of a segment that begins at `start`.
fn frames_from(start: u64, content: &[u8], salt: u64) -> impl Iterator<Item = (Frame, u64, usize)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            let offset = at + memchr::memmem::find(content.get(at..)?, MAGIC)?;
            match decode(&content[offset..], salt ^ (start + offset as u64)) {
                Some((frame, len)) => {
                    at = offset + len;
                    return Some((frame, start + offset as u64, len));
                }
                None => at = offset + 1,
            }
        }
    })
}

pub fn header(body: &[u8], salt: u64) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    let len = (body.len() as u32).to_le_bytes();
    header[..4].copy_from_slice(MAGIC);
    header[4..8].copy_from_slice(&len);
    header[8..12].copy_from_slice(&(codec::salted_checksum(salt, &len) as u32).to_le_bytes());
    header[12..].copy_from_slice(&codec::salted_checksum(salt, body).to_le_bytes());
    header
}

fn decode(bytes: &[u8], salt: u64) -> Option<(Frame, usize)> {
    let mut header = bytes.get(MAGIC.len()..HEADER_BYTES)?;
    let (len, len_checksum) = (header.get_u32_le(), header.get_u32_le());
    if codec::salted_checksum(salt, &len.to_le_bytes()) as u32 != len_checksum {
        return None;
    }
    let body = bytes.get(HEADER_BYTES..HEADER_BYTES + len as usize)?;
    if codec::salted_checksum(salt, body) != header.get_u64_le() {
        return None;
    }
    Some((codec::decode(body).ok()?, HEADER_BYTES + body.len()))
}
