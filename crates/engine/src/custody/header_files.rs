//! A store's [`Header`], as two files in its folder.
//!
//! Both have the same bytes, and they are overwritten in place, one after the other. So neither a bad sector
//! nor a torn write costs the header, and a full disk does not keep it from changing.
//!
//! | bytes | field |
//! |---|---|
//! | … | the name of the header's place, and a line feed |
//! | … | the owner |
//! | 8 | XXH3 of both, little-endian |

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

use rustix::io::Errno;
use twox_hash::XxHash3_64;

use super::{Header, Place};

pub const NAMES: [&str; 2] = ["HEADER.0", "HEADER.1"];
const BYTES_MAX: u64 = 4096;

/// Fails only if no copy is intact, and the disk does not give one of them: it may do so later.
pub fn read(store: &Path) -> io::Result<Option<Header>> {
    let [first, second] = NAMES.map(|name| read_copy(&store.join(name)));
    match (first, second) {
        (Ok(Some(header)), _) | (_, Ok(Some(header))) => Ok(Some(header)),
        (first, second) => first.and(second),
    }
}

pub fn write(store: &Path, header: &Header) -> io::Result<()> {
    let mut copies = NAMES.map(|name| store.join(name)).map(|path| (read_copy(&path), path));
    // The only intact copy is overwritten last.
    copies.sort_by_key(|(old, _)| matches!(old, Ok(Some(_))));
    for (old, path) in copies {
        match old {
            Ok(Some(old)) if old == *header => continue,
            Ok(_) => {}
            Err(error) if is_shortage(&error) => return Err(error),
            // To write a part of a bad sector, the system would have to read it.
            Err(_) => fs::remove_file(&path)?,
        }
        let bytes = encode(header);
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all(&bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
    }
    File::open(store)?.sync_all()
}

/// See [`Custody::mend_header`](super::Custody::mend_header).
pub fn mend(store: &Path, header: Option<&Header>) -> io::Result<()> {
    let [first, second] = NAMES.map(|name| match read_copy(&store.join(name)) {
        Err(error) if !is_shortage(&error) => Ok(None),
        copy => copy,
    });
    let copies = [first?, second?];
    match &copies {
        [Some(_), Some(_)] => Ok(()),
        // The engine reports the loss of its whole folder.
        _ if !store.try_exists()? => Ok(()),
        _ => match copies.iter().flatten().next().or(header) {
            Some(header) => write(store, header),
            None => Err(io::Error::other("a folder without a header has taken the store's place")),
        },
    }
}

/// Such an error says nothing about the file.
fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

fn read_copy(path: &Path) -> io::Result<Option<Header>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    // It is the disk's copy that a restart depends on.
    crate::files::File::drop_cache(&file);
    let mut bytes = Vec::new();
    file.take(BYTES_MAX).read_to_end(&mut bytes).map(|_| decode(&bytes))
}

fn encode(Header { place, owner }: &Header) -> Vec<u8> {
    let content = [format!("{place}\n").as_bytes(), owner].concat();
    [&content[..], &XxHash3_64::oneshot(&content).to_le_bytes()].concat()
}

fn decode(bytes: &[u8]) -> Option<Header> {
    let (content, checksum) = bytes.split_last_chunk()?;
    (XxHash3_64::oneshot(content).to_le_bytes() == *checksum).then_some(())?;
    let mut fields = content.splitn(2, |byte| *byte == b'\n');
    let place = Place::parse(str::from_utf8(fields.next()?).ok()?)?;
    Some(Header { place, owner: fields.next()?.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_layout_stays_as_it_is() {
        let header = Header { place: Place::Quarantine(2), owner: b"a\nb".into() };
        assert_eq!(encode(&header), b"quarantine.2\na\nb\x6c\x57\x01\x17\xcc\xf6\xb6\x4f");
        assert_eq!(decode(&encode(&header)), Some(header));
    }

    /// Runs again in a process of its own, since the limit would fail other tests.
    #[test]
    fn a_lack_of_descriptors_costs_no_copy() {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        const ALONE: &str = "LEDGERLINE_TEST_IS_ALONE";
        if std::env::var_os(ALONE).is_none() {
            let mut again = std::process::Command::new(std::env::current_exe().unwrap());
            let ended = again.arg("a_lack_of_descriptors").env(ALONE, "1").output().unwrap();
            return assert!(ended.status.success(), "{ended:?}");
        }
        let folder = tempfile::tempdir().unwrap();
        let (store, header) = (folder.path(), Header { place: Place::Live, owner: vec![1, 2] });
        write(store, &header).unwrap();
        let usual = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
        let outcomes = [mend(store, Some(&header)), write(store, &header)];
        setrlimit(Resource::Nofile, usual).unwrap();
        assert!(outcomes.iter().all(Result::is_err));
        assert!(NAMES.iter().all(|name| store.join(name).exists()), "a copy was deleted");
    }

    #[test]
    fn one_copy_is_enough_and_a_write_mends_the_other() {
        let folder = tempfile::tempdir().unwrap();
        let (store, header) = (folder.path(), Header { place: Place::Live, owner: vec![1, 2] });
        let bytes = encode(&header);
        let flipped = (0..bytes.len()).map(|at| {
            let mut bytes = bytes.clone();
            bytes[at] ^= 1;
            bytes
        });
        for damaged in flipped.chain((0..bytes.len()).map(|len| bytes[..len].into())) {
            for name in NAMES {
                write(store, &header).unwrap();
                fs::write(store.join(name), &damaged).unwrap();
                assert_eq!(read(store).unwrap().as_ref(), Some(&header));
            }
            fs::write(store.join(NAMES[0]), &damaged).unwrap();
            assert_eq!(read(store).unwrap(), None);
        }
    }
}
