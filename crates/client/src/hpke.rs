//! HPKE (RFC 9180) from the `hpke` crate, in base mode and with the suite that DAP requires: X25519, HKDF-SHA256 and
//! AES-128-GCM.

use dap::{Ciphertext, HpkeConfig, Secret};
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::AesGcm128, kdf::HkdfSha256,
    kem::X25519HkdfSha256 as X25519,
};

/// An aggregator's public key, which has been checked.
pub(crate) struct PublicKey {
    config_id: u8,
    key: <X25519 as Kem>::PublicKey,
}

impl PublicKey {
    /// Refuses other cipher suites, and keys of low order, under which everybody knows the shared secret.
    pub(crate) fn new(config: &HpkeConfig) -> Option<Self> {
        let key = Deserializable::from_bytes(&config.x25519_key()?).ok()?;
        // The crate finds a key of low order only when it encrypts to one.
        hpke::single_shot_seal::<AesGcm128, HkdfSha256, X25519>(&OpModeS::Base, &key, &[], &[], &[]).ok()?;
        Some(Self { config_id: config.id, key })
    }

    /// Encrypts under a fresh ephemeral key, and appends the encoded `HpkeCiphertext` to `out`.
    pub(crate) fn encrypt(&self, info: &[u8], aad: &[u8], plaintext: &[u8], out: &mut Vec<u8>) {
        let seal = hpke::single_shot_seal::<AesGcm128, HkdfSha256, X25519>;
        let (enc, payload) =
            seal(&OpModeS::Base, &self.key, info, plaintext, aad).expect("the key is not of low order");
        Ciphertext { config_id: self.config_id, enc: &enc.to_bytes(), payload: &payload }.encode(out);
    }
}

/// A collector's private key.
pub(crate) struct PrivateKey(<X25519 as Kem>::PrivateKey);

impl PrivateKey {
    /// Takes any 32 bytes.
    pub(crate) fn new(secret: &Secret) -> Option<Self> {
        Deserializable::from_bytes(secret.expose()).ok().map(Self)
    }

    /// Decrypts a message, whatever configuration ID it names.
    pub(crate) fn decrypt(&self, info: &[u8], aad: &[u8], ciphertext: &Ciphertext<'_>) -> Option<Vec<u8>> {
        let enc = Deserializable::from_bytes(ciphertext.enc).ok()?;
        let open = hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519>;
        open(&OpModeR::Base, &self.0, &enc, info, ciphertext.payload, aad).ok()
    }
}
