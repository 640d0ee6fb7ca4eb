//! AES-128-GCM for the records of TLS 1.3 (RFC 8446, section 5.2), with keys that are expanded only when they are used.
//!
//! A browser's connection has four keys, each for a record or two, and two of them are made a round trip early. The
//! library's would each fill a kilobyte of tables, which would have left the cache by the time that the client answers.

use crypto::{
    gcm::{Context, TAG_BYTES},
    simd::Backend,
};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion,
    crypto::cipher::{
        AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter, Nonce,
        OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
        UnsupportedOperationError, make_tls13_aad,
    },
};

const KEY_BYTES: usize = 16;

pub(super) struct Aes128Gcm;

/// The key of one direction. It is wiped when it is dropped.
struct RecordKey {
    key: AeadKey,
    iv: Iv,
}

impl Tls13AeadAlgorithm for Aes128Gcm {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(RecordKey { key, iv })
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(RecordKey { key, iv })
    }

    fn key_len(&self) -> usize {
        KEY_BYTES
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Ok(ConnectionTrafficSecrets::Aes128Gcm { key, iv })
    }
}

impl RecordKey {
    fn context<'a>(&'a self, sequence: u64, header: &'a [u8]) -> Context<'a> {
        let key = self.key.as_ref().try_into().expect("rustls makes keys of the stated length");
        Context { backend: Backend::best(), key, nonce: Nonce::new(&self.iv, sequence).0, aad: header }
    }
}

impl MessageEncrypter for RecordKey {
    fn encrypt(
        &mut self,
        plain: OutboundPlainMessage<'_>,
        sequence: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let len = self.encrypted_payload_len(plain.payload.len());
        let mut record = PrefixedPayload::with_capacity(len);
        record.extend_from_chunks(&plain.payload);
        record.extend_from_slice(&[plain.typ.into()]);
        let tag = self.context(sequence, &make_tls13_aad(len)).seal(record.as_mut());
        record.extend_from_slice(&tag);
        Ok(OutboundOpaqueMessage::new(ContentType::ApplicationData, ProtocolVersion::TLSv1_2, record))
    }

    /// The content type and the tag follow the plaintext.
    fn encrypted_payload_len(&self, plain_len: usize) -> usize {
        plain_len + 1 + TAG_BYTES
    }
}

impl MessageDecrypter for RecordKey {
    fn decrypt<'a>(
        &mut self,
        mut record: InboundOpaqueMessage<'a>,
        sequence: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let header = make_tls13_aad(record.payload.len());
        let (body, tag) = record.payload.split_last_chunk_mut::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        self.context(sequence, &header).open_in_place(body, tag).map_err(|_| Error::DecryptError)?;
        let len = body.len();
        record.payload.truncate(len);
        record.into_tls13_unpadded_message()
    }
}
