//! Certificate compression (RFC 8879), with the one algorithm that all browsers offer. `rustls` caches the result.

use brotli::enc::BrotliEncoderParams;
use rustls::{
    CertificateCompressionAlgorithm,
    compress::{CertCompressor, CompressionFailed, CompressionLevel},
};

/// The logarithm of the window, which only has to span a certificate chain.
const WINDOW_BITS: i32 = 16;

/// It stands in for the feature of `rustls`, which would also change every client in the build.
#[derive(Debug)]
pub(super) struct Brotli;

impl CertCompressor for Brotli {
    fn compress(&self, chain: Vec<u8>, _: CompressionLevel) -> Result<Vec<u8>, CompressionFailed> {
        let mut compressed = Vec::new();
        let parameters = BrotliEncoderParams { lgwin: WINDOW_BITS, ..Default::default() };
        brotli::BrotliCompress(&mut &chain[..], &mut compressed, &parameters)
            .map_err(|_| CompressionFailed)?;
        Ok(compressed)
    }

    fn algorithm(&self) -> CertificateCompressionAlgorithm {
        CertificateCompressionAlgorithm::Brotli
    }
}
