//! Secrets, in each form in which a program is likely to write them.

use std::{collections::BTreeSet, path::Path};

use aho_corasick::AhoCorasick;
use anyhow::Result;
use base64::{
    Engine,
    engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD},
};
use dap::Role;
use rustls::pki_types::{PrivateKeyDer, pem::PemObject};

/// Enough of a secret that it cannot turn up by chance, and one element of Prio3's larger field.
const PIECE_BYTES: usize = 16;
/// Where the private scalar starts in a PKCS #8 file of an elliptic-curve key, at the latest.
const PKCS8_HEAD_BYTES: usize = 36;

#[derive(Default)]
pub struct Needles {
    patterns: Vec<Vec<u8>>,
    /// For each pattern: what it is, and the operators that may hold it under their storage keys.
    meanings: Vec<(String, Vec<Role>)>,
}

pub struct Searcher {
    automaton: AhoCorasick,
    meanings: Vec<(String, Vec<Role>)>,
}

#[derive(Debug, Default)]
pub struct Findings {
    pub leaks: BTreeSet<String>,
    pub bytes: u64,
    /// What was found where it belongs. Without any, the search is blind.
    pub in_place: BTreeSet<String>,
}

impl Needles {
    /// Adds the start and the end of a secret. `keepers` may store it under their storage keys.
    pub fn add(&mut self, what: String, secret: &[u8], keepers: &[Role]) {
        let pieces = secret.first_chunk::<PIECE_BYTES>().into_iter().chain(secret.last_chunk());
        for pattern in pieces.flat_map(encodings) {
            self.add_exactly(what.clone(), pattern, keepers);
        }
    }

    pub fn add_exactly(&mut self, what: String, pattern: Vec<u8>, keepers: &[Role]) {
        self.patterns.push(pattern);
        self.meanings.push((what, keepers.into()));
    }

    pub fn add_pem(&mut self, what: String, path: &Path) -> Result<()> {
        let key = PrivateKeyDer::from_pem_file(path)?;
        let scalar = key.secret_der().iter().skip(PKCS8_HEAD_BYTES).take(PIECE_BYTES).copied();
        self.add(what, &Vec::from_iter(scalar), &[]);
        Ok(())
    }

    /// Adds a vector of bytes as numbers of each width, and as the bits that Prio3 proves things about.
    pub fn add_measurement(&mut self, values: &[u8; PIECE_BYTES]) {
        let what = "a measurement";
        self.add(what.into(), values, &[]);
        let bits: Vec<_> =
            values[..8].iter().flat_map(|value| (0..8).map(move |bit| value >> bit & 1)).collect();
        for (digits, widths) in [(&values[..8], &[2, 4, 8, 16][..]), (&bits, &[1, 16])] {
            for &width in widths {
                let widened =
                    digits.iter().flat_map(|&digit| u128::from(digit).to_le_bytes().into_iter().take(width));
                // Without the last zeros, it matches big-endian numbers too.
                self.add_exactly(what.into(), widened.take((digits.len() - 1) * width + 1).collect(), &[]);
            }
        }
    }

    pub fn searcher(&self) -> Result<Searcher> {
        Ok(Searcher { automaton: AhoCorasick::new(&self.patterns)?, meanings: self.meanings.clone() })
    }
}

fn encodings(piece: &[u8; PIECE_BYTES]) -> Vec<Vec<u8>> {
    let listed = format!("{piece:?}");
    let listed = listed.trim_matches(['[', ']']);
    let escaped = format!("{:?}", bytes::Bytes::copy_from_slice(piece));
    let mut texts = vec![
        hex::encode(piece),
        hex::encode_upper(piece),
        listed.into(),
        listed.replace(' ', ""),
        format!("{piece:02x?}").trim_matches(['[', ']']).into(),
        escaped["b\"".len()..escaped.len() - 1].into(),
        u128::from_le_bytes(*piece).to_string(),
    ];
    // Base64 depends on where in a group of three a piece starts.
    for start in 0..3 {
        let whole_groups = &piece[start..start + 12];
        texts.extend([STANDARD_NO_PAD.encode(whole_groups), URL_SAFE_NO_PAD.encode(whole_groups)]);
    }
    texts.into_iter().map(String::into_bytes).chain([piece.to_vec()]).collect()
}

impl Searcher {
    /// `unsealed_by` is the operator whose storage key it took to read `bytes`, if it took one.
    pub fn search(&self, bytes: &[u8], unsealed_by: Option<Role>, place: &str, findings: &mut Findings) {
        findings.bytes += bytes.len() as u64;
        let hits: BTreeSet<_> =
            self.automaton.find_overlapping_iter(bytes).map(|hit| hit.pattern()).collect();
        for (what, keepers) in hits.into_iter().map(|pattern| &self.meanings[pattern]) {
            match unsealed_by {
                Some(role) if keepers.contains(&role) => findings.in_place.insert(what.clone()),
                Some(role) => findings.leaks.insert(format!("{place} holds {what}, under the {role}'s key")),
                None => findings.leaks.insert(format!("{place} holds {what}, in the clear")),
            };
        }
    }
}

impl Findings {
    pub fn add(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.leaks.extend(other.leaks);
        self.in_place.extend(other.in_place);
    }
}
