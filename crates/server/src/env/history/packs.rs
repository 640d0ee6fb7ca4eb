//! Packs: the files in which control keeps the bodies of results at format 5. Its first checkpoint at format 6 turns them
//! into [volumes](super::volume).
//!
//! A pack is nothing but bodies. Each is encrypted by itself, under a key that follows from the cluster's secret. Control's
//! checkpoint has each body's [`Place`] and hash, and every read checks that, so a pack from another time or another node gives
//! the right body or none.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use state::{
    archive::Key,
    control::{Control, ResultKey},
};

use super::{Rows, Source, damage};

/// Bodies stay in memory until they come to this much, so that packs are few and need no merging.
const PACK_BYTES: usize = 8 << 20;

/// What a checkpoint's state says of its packs.
pub(super) type Places = Vec<(ResultKey, Place)>;

/// The packs in one folder, each named by its number.
#[derive(Clone)]
pub(super) struct Packs {
    dir: PathBuf,
    key: Arc<LessSafeKey>,
    places: BTreeMap<Key, (ResultKey, Place)>,
    count: u32,
}

/// Where a body lies, and what it is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    pack: u32,
    offset: u64,
    len: u32,
    /// The SHA-256 of the body.
    hash: [u8; 32],
}

fn path(dir: &Path, pack: u32) -> PathBuf {
    dir.join(format!("{pack}.results"))
}

impl Source for Packs {
    fn read(&self, keys: RangeInclusive<Key>) -> Rows<'_> {
        Box::new(self.places.range(keys).map(|(&key, (_, place))| {
            Ok((key, self.read_in(&File::open(path(&self.dir, place.pack))?, place)?))
        }))
    }
}

impl Packs {
    pub(super) fn new(dir: &Path, control: &Control) -> Self {
        let (secret, mut key) =
            (control.secret().map_or(&[][..], |it| it.expose()), zeroize::Zeroizing::new([0; 32]));
        hkdf::Hkdf::<Sha256>::new(None, secret).expand(b"packs of results", &mut *key).expect("32 bytes");
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("32 bytes")).into();
        Self { dir: dir.into(), key, places: BTreeMap::new(), count: 0 }
    }

    /// Takes over these bodies from `control`.
    pub(super) fn with(mut self, places: Places, control: &mut Control) -> Self {
        for (result, place) in places {
            let key = Key::of_undated_body(result);
            control.archive().and_then(|archive| archive.loose.remove(&key));
            self.places.insert(key, (result, place));
            self.count = self.count.max(place.pack + 1);
        }
        self
    }

    /// These packs and another, if the bodies in `control`'s memory fill one.
    pub(super) fn with_next(&self, control: &mut Control) -> io::Result<Option<Self>> {
        let released = Vec::from_iter(control.released());
        let Some(archive) = control.archive() else { return Ok(None) };
        let loose = |result| Some((result, archive.loose.get(&Key::of_undated_body(result))?.clone()));
        let (results, bodies): (Vec<_>, Vec<_>) = released.into_iter().filter_map(loose).unzip();
        if bodies.iter().map(Bytes::len).sum::<usize>() < PACK_BYTES {
            return Ok(None);
        }
        let places = results.into_iter().zip(self.write(self.count, &bodies)?).collect();
        Ok(Some(self.clone().with(places, control)))
    }

    pub(super) fn places(&self) -> Places {
        self.places.values().copied().collect()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.places.values().map(|(_, place)| u64::from(place.len)).sum()
    }

    pub(super) fn paths<'a>(&self, dir: &'a Path) -> impl Iterator<Item = PathBuf> + use<'a> {
        (0..self.count).map(|pack| path(dir, pack))
    }

    /// Reads the bodies of one in so many `turns`.
    pub(super) fn check_turn(&self, turn: usize, turns: usize) -> io::Result<()> {
        let each = self.places.len().div_ceil(turns);
        self.check(self.places.values().map(|(_, place)| place).skip(turn % turns * each).take(each))
    }

    pub(super) fn check_all(&self) -> io::Result<()> {
        self.check(self.places.values().map(|(_, place)| place))
    }

    /// Writes a new pack, syncs it, and reads it back. Returns each body's place.
    fn write(&self, pack: u32, bodies: &[Bytes]) -> io::Result<Vec<Place>> {
        let mut file = io::BufWriter::new(File::create_new(path(&self.dir, pack))?);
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

    /// Reads bodies from the device, and not from memory, which would hide damage until the next reboot.
    fn check<'p>(&self, places: impl IntoIterator<Item = &'p Place>) -> io::Result<()> {
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        places.chunk_by(|one, next| one.pack == next.pack).try_for_each(|places| {
            let file = File::open(path(&self.dir, places[0].pack))?;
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
