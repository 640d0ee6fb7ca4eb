//! Decodes HPACK's Huffman code (RFC 7541, section 5.2).
//!
//! The table is a library's. Its decoder is not used, since that takes zeros for padding, and is slow.

use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;

#[derive(Clone, Copy)]
struct Symbol {
    /// Its code, in the highest bits.
    code: u32,
    bits: u8,
    /// It is `None` for the end of the string, which must not be sent.
    byte: Option<u8>,
}

struct Symbols {
    /// In the order of their codes.
    all: Vec<Symbol>,
    /// The first whose code can begin with each byte. For all usual characters it is the only one.
    by_first_byte: [Symbol; 256],
}

static SYMBOLS: LazyLock<Symbols> = LazyLock::new(|| {
    let symbol = |(value, &(bits, code)): (usize, &(u8, u32))| Symbol {
        code: code << (32 - bits),
        bits,
        byte: value.try_into().ok(),
    };
    let mut all = Vec::from_iter(ENCODE_TABLE.iter().enumerate().map(symbol));
    all.sort_by_key(|symbol| symbol.code);
    Symbols { by_first_byte: std::array::from_fn(|byte| search(&all, (byte as u32) << 24)), all }
});

/// The symbol whose code begins `next`. The code is complete, so there is one.
fn search(all: &[Symbol], next: u32) -> Symbol {
    all[all.partition_point(|symbol| symbol.code <= next) - 1]
}

/// It is `None` unless `text` is symbols, and then fewer than eight ones.
pub(super) fn decode(mut text: &[u8]) -> Option<Vec<u8>> {
    let symbols = &*SYMBOLS;
    // The shortest code has five bits.
    let mut out = Vec::with_capacity(text.len() * 8 / 5);
    // The unread bits are the highest, and zeros follow them.
    let (mut unread, mut count) = (0u64, 0u8);
    loop {
        while count < 32
            && let Some(&byte) = text.split_off_first()
        {
            unread |= u64::from(byte) << (56 - count);
            count += 8;
        }
        let mut symbol = symbols.by_first_byte[(unread >> 56) as usize];
        if symbol.bits > 8 {
            symbol = search(&symbols.all, (unread >> 32) as u32);
        }
        if symbol.bits > count {
            return (count < 8 && unread.leading_ones() == u32::from(count)).then_some(out);
        }
        out.push(symbol.byte?);
        (unread, count) = (unread << symbol.bits, count - symbol.bits);
    }
}

#[cfg(test)]
mod tests {
    use super::decode;

    #[test]
    fn every_pair_of_bytes_is_decoded_and_bad_padding_is_refused() {
        for pair in (0..=u16::MAX).map(u16::to_be_bytes) {
            let (text, mut coded) = (pair.repeat(3), Vec::new());
            httlib_huffman::encode(&text, &mut coded).unwrap();
            assert_eq!(decode(&coded), Some(text));
        }
        assert_eq!(decode(&[0x1f]).unwrap(), b"a");
        for bad in [&[0x18][..], &[0x1e], &[0x1f, 0xff], &[0xff], &[0xff; 4]] {
            assert_eq!(decode(bad), None, "{bad:x?}");
        }
    }
}
