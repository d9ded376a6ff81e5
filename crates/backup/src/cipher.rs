//! Encryption of a backup's objects, with AES-256-GCM.
//!
//! | bytes | |
//! |---|---|
//! | | the encrypted content |
//! | 16 | the authentication tag |
//! | 16 | a random salt |
//!
//! Each object has its own key, which HKDF-SHA256 derives from the key file, the backup's id, the salt
//! and the object's name. So the nonce can be zero, and an object fails authentication under another
//! name or in another backup.

use bytes::Bytes;
use ledgerline_runtime::Runtime;
use ring::{
    aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Prk, Salt},
};

use crate::{Error, Result, manifest::BackupId};

const KEY_BYTES_MIN: usize = 32;
const SALT_BYTES: usize = 16;

#[derive(Clone)]
pub(crate) struct Cipher {
    secret: Prk,
    backup: BackupId,
    runtime: Runtime,
}

impl Cipher {
    /// White space at the end of the `key` does not count, since editors add and remove it.
    pub fn new(key: &[u8], backup: BackupId, runtime: &Runtime) -> Result<Self> {
        if key.len() < KEY_BYTES_MIN || key.trim_ascii_end().len() < KEY_BYTES_MIN / 2 {
            return Err(Error::KeyFile(format!("it needs {KEY_BYTES_MIN} random bytes or more")));
        }
        let secret = Salt::new(HKDF_SHA256, b"ledgerline backup").extract(key.trim_ascii_end());
        Ok(Self { secret, backup, runtime: runtime.clone() })
    }

    /// For a backup whose label has this `key_check`.
    pub fn fitting(
        key: &[u8],
        backup: BackupId,
        key_check: Option<Bytes>,
        runtime: &Runtime,
    ) -> Result<Self> {
        let fits = |key: &[u8]| {
            Self::new(key, backup, runtime).is_ok_and(|it| Some(it.key_check()) == key_check)
        };
        Self::new(&as_begun(key, fits), backup, runtime)
    }

    pub fn for_backup(&self, backup: BackupId) -> Self {
        Self { backup, ..self.clone() }
    }

    /// A value that tells a wrong key from damage, and reveals nothing of the right one.
    pub fn key_check(&self) -> Bytes {
        let tag = self.key(&[0; SALT_BYTES], "").seal_in_place_separate_tag(
            nonce(),
            Aad::empty(),
            &mut [],
        );
        Bytes::copy_from_slice(tag.expect("it is empty").as_ref())
    }

    pub fn encrypt(&self, name: &str, content: Bytes) -> Bytes {
        let salt = [self.runtime.random(), self.runtime.random()].map(u64::to_le_bytes).concat();
        let mut bytes = Vec::from(content);
        bytes.reserve_exact(AES_256_GCM.tag_len() + SALT_BYTES);
        let sealed =
            self.key(&salt, name).seal_in_place_append_tag(nonce(), Aad::empty(), &mut bytes);
        sealed.expect("an object is under 64 GiB");
        bytes.extend(salt);
        bytes.into()
    }

    pub fn decrypt(&self, name: &str, mut bytes: Bytes) -> Result<Bytes> {
        let key = self.key(&bytes.split_off(bytes.len().saturating_sub(SALT_BYTES)), name);
        let mut bytes = Vec::from(bytes);
        let fault = "fails authentication: it was changed, or is another object";
        let content = key.open_in_place(nonce(), Aad::empty(), &mut bytes);
        let length = content.map_err(|_| Error::damaged(name, fault))?.len();
        bytes.truncate(length);
        Ok(bytes.into())
    }

    fn key(&self, salt: &[u8], name: &str) -> LessSafeKey {
        let info = [&self.backup.0.to_le_bytes(), salt, name.as_bytes()];
        LessSafeKey::new(self.secret.expand(&info, &AES_256_GCM).expect("a key is short").into())
    }
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

/// Editors add and remove a byte order mark, but a backup that was begun with one needs it. So the
/// key is also tried the other way.
fn as_begun(key: &[u8], fits: impl Fn(&[u8]) -> bool) -> Vec<u8> {
    let mark = "\u{feff}".as_bytes();
    let other = key.strip_prefix(mark).map_or_else(|| [mark, key].concat(), Vec::from);
    if fits(&other) { other } else { key.to_vec() }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_key_fits_its_backup_with_or_without_a_byte_order_mark() {
        let used = |first: &[u8], now| super::as_begun(now, |key| key == first);
        let keys = ["key", "\u{feff}key"].map(str::as_bytes);
        for now in keys {
            assert_eq!(keys.map(|first| used(first, now)), keys);
            assert_eq!(used(b"another", now), now);
        }
    }
}
