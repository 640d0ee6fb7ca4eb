//! Packs: immutable files that hold the bodies of collected results, so that control need not keep those in memory.
//!
//! A pack is nothing but bodies. Each is encrypted by itself, under a key that follows from the cluster's secret. So every
//! replica can read it, and a stolen disk cannot. Control's checkpoint has each body's [`Place`] and hash, and every read
//! checks that, so a pack from another time or another node gives the right body or none.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The packs in one folder, each named by its number.
pub(super) struct Packs<'a> {
    dir: &'a Path,
    key: LessSafeKey,
}

/// Where a body lies, and what it is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    pub pack: u32,
    pub offset: u64,
    len: u32,
    /// The SHA-256 of the body.
    pub hash: [u8; 32],
}

pub(super) fn damage(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("a pack of results {what}"))
}

fn path(dir: &Path, pack: u32) -> PathBuf {
    dir.join(format!("{pack}.results"))
}

/// Gives the first `count` packs a name in another folder too.
pub(super) fn link(count: u32, from: &Path, to: &Path) -> io::Result<()> {
    (0..count).try_for_each(|pack| fs::hard_link(path(from, pack), path(to, pack)))
}

impl<'a> Packs<'a> {
    pub(super) fn new(dir: &'a Path, secret: &[u8]) -> Self {
        let mut key = zeroize::Zeroizing::new([0; 32]);
        hkdf::Hkdf::<Sha256>::new(None, secret).expand(b"packs of results", &mut *key).expect("32 bytes");
        Self { dir, key: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("32 bytes")) }
    }

    /// Writes a new pack, syncs it, and reads it back. Returns each body's place.
    pub(super) fn write(&self, pack: u32, bodies: &[Bytes]) -> io::Result<Vec<Place>> {
        let mut file = io::BufWriter::new(File::create_new(path(self.dir, pack))?);
        let (mut places, mut offset) = (Vec::new(), 0);
        for body in bodies {
            let encrypted = self.encrypt(body.to_vec());
            file.write_all(&encrypted)?;
            places.push(Place {
                pack,
                offset,
                len: encrypted.len() as u32,
                hash: Sha256::digest(body).into(),
            });
            offset += encrypted.len() as u64;
        }
        file.into_inner()?.sync_all()?;
        self.check(&places).map(|()| places)
    }

    pub(super) fn read(&self, place: &Place) -> io::Result<Bytes> {
        self.read_in(&File::open(path(self.dir, place.pack))?, place)
    }

    /// Reads bodies from the device, and not from memory, which would hide damage until the next reboot.
    pub(super) fn check<'p>(&self, places: impl IntoIterator<Item = &'p Place>) -> io::Result<()> {
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        places.chunk_by(|one, next| one.pack == next.pack).try_for_each(|places| {
            let file = File::open(path(self.dir, places[0].pack))?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            places.iter().try_for_each(|place| self.read_in(&file, place).map(drop))
        })
    }

    fn encrypt(&self, mut message: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        self.key
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut message)
            .expect("far below GCM's limit");
        message.extend(nonce);
        message
    }

    fn read_in(&self, file: &File, place: &Place) -> io::Result<Bytes> {
        let mut bytes = vec![0; place.len as usize];
        file.read_exact_at(&mut bytes, place.offset)?;
        let (message, nonce) = bytes.split_last_chunk_mut().ok_or_else(|| damage("is cut short"))?;
        let opened = self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), message);
        let len = opened.map_err(|_| damage("is damaged"))?.len();
        bytes.truncate(len);
        if Sha256::digest(&bytes)[..] == place.hash {
            Ok(bytes.into())
        } else {
            Err(damage("holds another body"))
        }
    }
}
