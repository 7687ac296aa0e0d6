//! Authenticated encryption (AES-128-GCM), for what nodes keep in a DEST and later trust.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::Sha256;

/// Encrypts messages in place. Each has a name, a pair of numbers that no other message of the same
/// key may have, and decrypts only under that name.
pub struct Cipher(LessSafeKey);

impl Cipher {
    /// The length of the authentication tag at the end of each message.
    pub const TAG_BYTES: usize = 16;

    /// The cipher whose key is the hash of `identity`.
    pub fn new(identity: &[u8]) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &Sha256::of(identity).to_le_bytes());
        Self(LessSafeKey::new(key.expect("the key has 128 bits")))
    }

    /// Encrypts `message`, whose last [`Self::TAG_BYTES`] are room for its tag.
    pub fn encrypt(&self, name: (u64, u32), message: &mut [u8]) {
        let (body, room) = message.split_at_mut(message.len() - Self::TAG_BYTES);
        let tag = self.0.seal_in_place_separate_tag(nonce(name), Aad::empty(), body);
        room.copy_from_slice(tag.expect("a message is shorter than 64 GiB").as_ref());
    }

    /// The body of `message`. `None` if any bit has changed, or it has another key or name.
    pub fn decrypt<'a>(&self, name: (u64, u32), message: &'a mut [u8]) -> Option<&'a [u8]> {
        self.0.open_in_place(nonce(name), Aad::empty(), message).ok().map(|body| &*body)
    }
}

fn nonce((first, second): (u64, u32)) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&first.to_le_bytes());
    bytes[8..].copy_from_slice(&second.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_decrypts_only_unchanged_under_its_key_and_name() {
        let (cipher, mut message) = (Cipher::new(b"key"), [7; 8 + Cipher::TAG_BYTES]);
        cipher.encrypt((1, 2), &mut message);
        assert_ne!(message[..8], [7; 8]);
        assert_eq!(cipher.decrypt((1, 2), &mut message.clone()), Some(&[7; 8][..]));
        assert_eq!(cipher.decrypt((1, 3), &mut message.clone()), None);
        assert_eq!(Cipher::new(b"other").decrypt((1, 2), &mut message.clone()), None);
        for byte in 0..message.len() {
            assert_eq!(cipher.decrypt((1, 2), &mut message[..byte].to_vec()), None);
            let mut damaged = message;
            damaged[byte] ^= 1;
            assert_eq!(cipher.decrypt((1, 2), &mut damaged), None);
        }
    }
}
