//! The messages of Oblivious HTTP (RFC 9458), without their encryption.

mod binary;

use dap::{HpkeConfig, Malformed};

pub use self::binary::{
    RequestParts, decode_request, decode_response, encode_request, encode_response, read_request,
};

/// Where a gateway takes requests and publishes its keys (RFC 9540).
pub const GATEWAY_PATH: &str = "/.well-known/ohttp-gateway";
/// The media type of a gateway's list of keys.
pub const KEYS_TYPE: &str = "application/ohttp-keys";
/// The media type of an encapsulated request.
pub const REQUEST_TYPE: &str = "message/ohttp-req";
/// The media type of an encapsulated response.
pub const RESPONSE_TYPE: &str = "message/ohttp-res";
/// The problem type for a request that the gateway's keys do not open.
pub const KEY_PROBLEM: &str = "https://iana.org/assignments/http-problem-types#ohttp-key";

/// Encodes one key configuration.
pub fn encode_key(key: &HpkeConfig) -> Vec<u8> {
    let algorithms = [4, key.kdf_id, key.aead_id].map(u16::to_be_bytes);
    [&[key.id], &key.kem_id.to_be_bytes()[..], &key.public_key, algorithms.as_flattened()].concat()
}

/// Encodes a list of one key, as [`KEYS_TYPE`].
pub fn encode_keys(key: &HpkeConfig) -> Vec<u8> {
    let key = encode_key(key);
    [&(key.len() as u16).to_be_bytes()[..], &key].concat()
}

/// The first key in a list that allows X25519, HKDF-SHA256 and AES-128-GCM. A list with any fault is refused whole,
/// since a gateway could tell clients apart by what they make of it.
pub fn decode_keys(mut list: &[u8]) -> Result<HpkeConfig, Malformed> {
    const FAULTY: Malformed = Malformed("the gateway's list of keys is malformed");
    let mut usable = None;
    while !list.is_empty() {
        let (length, rest) = list.split_first_chunk().ok_or(FAULTY)?;
        let key;
        (key, list) = rest.split_at_checked(u16::from_be_bytes(*length).into()).ok_or(FAULTY)?;
        let (&[id, kem @ ..], key) = key.split_first_chunk::<3>().ok_or(FAULTY)?;
        let ours = HpkeConfig::x25519(id, [0; 32]);
        if kem != ours.kem_id.to_be_bytes() {
            continue;
        }
        let (public, key) = key.split_first_chunk().ok_or(FAULTY)?;
        let (length, algorithms) = key.split_first_chunk().ok_or(FAULTY)?;
        let (pairs @ [_, ..], []) = algorithms.as_chunks::<4>() else { return Err(FAULTY) };
        if usize::from(u16::from_be_bytes(*length)) != algorithms.len() {
            return Err(FAULTY);
        }
        if pairs.iter().any(|pair| pair == [ours.kdf_id, ours.aead_id].map(u16::to_be_bytes).as_flattened()) {
            usable.get_or_insert(HpkeConfig::x25519(id, *public));
        }
    }
    usable.ok_or(Malformed("none of the gateway's keys is for X25519, HKDF-SHA256 and AES-128-GCM"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_usable_key_is_taken_and_only_from_a_sound_list() {
        let key = HpkeConfig::x25519(7, [1; 32]);
        let chacha = HpkeConfig { aead_id: 3, ..HpkeConfig::x25519(5, [2; 32]) };
        let p256 = HpkeConfig { kem_id: 0x10, public_key: vec![4; 65], ..key.clone() };
        let list = [&chacha, &p256, &key, &HpkeConfig::x25519(8, [3; 32])].map(encode_keys).concat();
        assert_eq!(decode_keys(&list), Ok(key));
        assert!(decode_keys(&list[..list.len() - 1]).is_err());
        assert!(decode_keys(&encode_keys(&chacha)).is_err());
    }
}
